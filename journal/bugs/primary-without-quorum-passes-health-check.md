# Bug: a primary without a quorum passes `/health`

**Found by** an earlier check of `no_quorum` (a model), which listed it in the README's known issues.

**Symptom.** A primary that reported `no_quorum` refused every query, but `/health` answered 200.

**Cause.** That check considered only the node's role.

**Fix.** It also fails during `no_quorum`. One of four runs of the test then showed a false `migration_blocked`
beside `no_quorum`. The migration reports any error of its statements, so the node now omits that problem without a
quorum.

**Test.** `test_primary_whose_standby_cannot_vote_refuses_queries` in
`tests/integration/test_degraded_operations.py`.
