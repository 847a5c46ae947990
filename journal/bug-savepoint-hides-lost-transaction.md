# Bug: savepoint hides lost transaction

If a driver rolls back to a savepoint after a failover, its `commit()` succeeds although the transaction is lost
(psycopg 3, pgjdbc).

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/transaction_block.cc`, `src/server/utility/transaction_statements.cc`.

The bug is open. The case `savepoint-hides-lost-transaction` in `tests/known_issues` shows it.
