# Bug: gateway ignores a new authority

**Found by** an independent tester of the operator's tools (a model). Release 0.2.0 has it too.

**Symptom.** After the second pass of the documented key replacement, a gateway had no link ("certificate verify
failed"). Its sessions ended after 30 s, and no login succeeded until it was restarted.

**Cause.** It read `--ca-file` only at its start, and `--cert-file` and `--key-file` too. The procedure restarts
nodes, but a gateway's restart ends its sessions.

**Fix.** The gateway compares the files' contents every 250 ms, and builds a new context when they differ. An
invalid file leaves the previous context in use. The other commands read `ca.crt` for each request.

**Cost.** Up to two threads, which read the files four times a second.

**Tests.** `test_cluster_key_is_replaced_without_downtime` in `tests/integration/test_documented_behavior.py`, and
`test_gateway_follows_its_certificate_files` in `tests/integration/test_tls.py`.
