# Equally full disks blocked a switchover

- **Found by:** an independent tester of the recovery fixes (a model).
- **Symptom:** a switchover and `remove-node` were refused, `cluster restart` stopped halfway, and a failover
  took 0.52-0.62 s. Release 0.2.0 did not have this bug.
- **Cause:** the rules against a full successor ignored that replicas fill together, and each full voter waited
  one more lease before it stood.
- **Fix:** heartbeats tell whether the primary's disk is full, and a full standby then accepts a promotion. A
  removal may depend on full voters if full disks already stop all writes. A full voter stands only 10 ms per
  member later.
- **Test:** `test_equally_full_disks_permit_maintenance` in `tests/integration/test_exhausted_resources.py`, and
  `MemberFaultTest.EquallyFullDisksDelayNeitherFailoverNorRemoval`.
- **Limits:** a primary of 0.2.0 does not report its disk, so a full standby still refuses to succeed it on
  request.

`test_full_standby_succeeds_an_equally_full_primary` in `tests/known_issues/test_open_mixed_cluster_bugs.py`
shows that.
