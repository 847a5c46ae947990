# Bug: chained rollback drops transaction modes

After a failover, `ROLLBACK AND CHAIN` resets the isolation level and read-only mode, which permits lost
updates.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/transaction_block.cc`.

The bug is open. The case `chained-rollback-drops-transaction-modes` in `tests/known_issues` shows it.
