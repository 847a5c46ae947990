# Bug: a reseeding standby passes its health checks

Found by an independent tester of the operator's tools (a model). A running standby found its next WAL gone. During the
download it passed `/health` and `/replica`, although its data could be arbitrarily old.

Cause: the role `recovering` covered only a node that had not caught up since its start.

Fix: it covers every reseed. Cost: such a node refuses new logins during the download.

Test: `test_running_standby_fails_its_health_checks_during_a_reseed` in
`tests/integration/test_degraded_operations.py`.

Not changed: the HTTP port is closed for some tens of milliseconds while the node reopens with the seed.

`tests/known_issues/test_open_health_bugs.py` shows what remains.
