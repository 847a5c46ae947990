# A standby with a long replay backlog became the primary

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** a standby had stored the WAL of 1.5 million inserts, but not applied it. After a failover, a
  switchover or the primary's removal it led, and writes stopped for 36 to 50 s on an overloaded machine, although
  another standby was current.
- **Cause:** elections and transfers compared only stored WAL, and a primary gave up only if its replay stood still.
- **Fix:** a promotion asks for leadership only while the node's replay lags by less than 1 s. A standby with a
  backlog of over 4 MiB stands for election last, and a primary that resigns prefers a successor without one. If
  such a node wins nevertheless, as with the longest log, it transfers leadership 1.2 s after a standby has applied
  the start of its term. That standby has no backlog, so leadership does not return.
- **Tests:** `test_standby_with_a_replay_backlog_does_not_lead` in `tests/integration/test_stalled_primary.py`, and
  `ScenarioTest.NewPrimaryWithAReplayBacklogTransfersOnce`.
- **Cost:** a switchover under load starts 50 ms later, while writes continue. One to a standby that stays over 1 s
  behind times out.
- **Limits:** if every standby has the backlog, a failover still waits for it.

`test_failover_does_not_wait_for_the_replay_backlog` in `tests/known_issues/test_open_recovery_bugs.py` shows
that, with an injection point in place of a long replay.
