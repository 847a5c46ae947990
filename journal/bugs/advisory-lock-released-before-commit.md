# A terminated session released its advisory lock too early

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** Two sessions both ran an insert that the lock should have allowed once.
- **Cause.** The locks of a commit with an unknown outcome were retained, but not the session's own.
- **Fix.** The retained workspace also keeps the session locks of its owner.
- **Test.** `test_session_lock_outlasts_the_commit_of_a_terminated_holder` in
  `tests/integration/test_interrupted_commits.py`.
