# Bug: committed request parsed again

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** The recovery of a committed request failed with 08007 if one of its Parse messages depended on a local
setting.

**Cause.** The next primary repeated the Parse outside its transaction.

**Fix.** A Parse that fails there leaves a statement that is prepared at its first use. That use does not compare
the result columns with the original ones, which only the lost node knew. From cluster version 3, it
[does](recovered-statement-changes-types.md), and no Parse is repeated.

**Test.** `test_recovery_does_not_depend_on_local_settings` in `tests/integration/test_link_failures.py`.
