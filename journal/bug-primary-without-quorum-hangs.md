# Bug: a primary without a quorum hangs its queries and health checks

Found by an independent tester of the operator's tools (a model). Two of four nodes were down, and the last standby
restarted. The primary kept its role without a lease, so queries and `/primary` hung, and no problem was shown. After
256 checks by a load balancer, its HTTP server had no free connection. `cluster up` never returned.

Cause: a standby that cannot vote yet counts as contact, and the wait for the lease ended only with the role.

Fix: after 4.8 s without a lease, the primary reports `no_quorum`. Each wait for the lease then ends with 57P03,
`/primary` and `/read-only` answer 503, and `cluster up` says that more nodes are needed.

Rejected: stepping down. A standby with an empty or rebooted disk needs that primary to regain its vote, so the
return of one more member would no longer end the outage.

Test: `test_primary_whose_standby_cannot_vote_refuses_queries` in `tests/integration/test_degraded_operations.py`.

Cost: while the only standby of a two-node cluster copies its data, queries fail instead of waiting. A commit that
was already logged still waits for the quorum, because its outcome is unknown.

`tests/known_issues/test_open_health_bugs.py` shows what remains.
