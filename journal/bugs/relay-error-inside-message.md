# Bug: relay error inside message

**Found by** an independent tester of the sessions (a model), on release 0.2.0, and an independent tester that
checked recorded histories (a model).

**Symptom.** A stopping relay wrote its error into a partly sent message. Clients got corrupt rows, and consumers a
corrupt LSN. A commit in flight got 57P01 although it could take effect.

**Cause.** Only one of the paths that end a relay checked for a partly sent message, and none but that one
considered the pending request.

**Fix.** Every exception that leaves `Relay::run` passes `throw_final_error`. Inside a message it closes the
connection, and with input that a node may have executed it gives 08007. Messages up to 16 KiB are passed on only
whole.

**Test.** `test_stopping_gateway_sends_no_wrong_bytes` in `tests/integration/test_link_failures.py`.

**Cost.** A stopping gateway also gives 08007 for a running read, because it does not parse requests.
