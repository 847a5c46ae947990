# A cascading standby never returned to its upstream

- **Found by:** an independent tester of durability (a model).
- **Symptom:** it streamed from the primary and reported the upstream.
- **Cause:** the fallback stream ended only with an error or an election.
- **Fix:** it ends once it has caught up, after at least 2.4 s, and the upstream is tried again. The status
  names the real source.
- **Test:** `test_cascading_standby_returns_to_an_upstream_that_lacked_wal` in
  `tests/integration/test_member_faults.py`.
