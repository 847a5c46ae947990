# Bug: shared decoding moves restart_lsn past the last transaction

Found on the release build of 0.2.0 by independent testers of the slots and the connectors (models).
Debezium's startup check needs `restart_lsn` to stay there.

Cause: a shared entry without output counted as a delivered transaction. Fix: it no longer does. No cost.

Test: `test_shared_output_keeps_restart_lsn_at_the_last_transaction` in
`tests/integration/test_pgoutput_streams.py`.
