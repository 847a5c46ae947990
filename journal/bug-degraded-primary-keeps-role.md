# Bug: degraded primary keeps role

No failover follows packet loss, very slow table writes, or hung syncs with a node down. A hung read ignores
cancellation, and a RocksDB write stall can persist.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. `test_hung_read_is_cancelled` in `tests/known_issues` shows the hung read. The other cases have
no test.
