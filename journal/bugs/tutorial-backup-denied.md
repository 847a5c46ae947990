# Bug: the tutorial's backup is denied

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The tutorial's `backup create` got 42501.

**Cause.** Backups came to [need a superuser](replication-role-reads-verifiers.md), but the tutorial still used
the consumer's role.

**Fix.** It connects as `postgres`, as the runbook does.

**Test.** `test_tutorial_backup_has_the_needed_privilege` in `tests/integration/test_documented_behavior.py`.
