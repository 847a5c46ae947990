# Bug: idle session ends after upgrade

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A session that had been idle since an upgrade from 0.1.0 ended with 57P01 at the next switchover.

**Cause.** Its published `can_move` flag included the cluster version at its last ReadyForQuery.

**Fix.** The flag describes only the session, and the demotion policy reads the current version.

**Test.** `tests/formats/test_idle_session.py`, on three nodes' directories that release 0.1.0 has written.
