# Bug: a refused creation ends the session's acquisition

Suspected by an independent tester of the slots (a model), and reproduced by the test. A creation or copy that
failed with 42710 released the existing slot of that name, if the same session held it for a deferred advance.
The advance was then lost, so the changes were repeated.

Cause: every failed creation sent a release. Fix: none is sent after a refusal, which has created nothing. No
cost.

Test: `test_refused_creation_keeps_the_sessions_acquisition` in
`tests/integration/test_late_slot_commands.py`.
