# One paused standby stopped commits for 0.9 s

- **Found by:** an independent tester of durability (a model).
- **Symptom:** after the removal of node2, a pause of node3 exceeded the bound of 200 ms.
- **Cause:** node4 still cascaded from node3, so both standbys depended on it.
- **Fix:** a voter cascades only if the voters that do not depend on its upstream are a commit quorum.
- **Test:** `MemberFaultTest.PausedStandbyDoesNotStopCommitsAfterARemoval` in
  `tests/unit/consensus/member_fault_test.cc`.
- **Cost:** with three voters, a configured upstream has no effect. With four and one down, a pause of the
  upstream is a second fault and still costs 0.9 s.
