# One paused standby stopped commits for 0.9 s

- **Found by:** an independent tester of durability (a model).
- **Symptom:** after the removal of node2, a pause of node3 exceeded the bound of 200 ms.
- **Cause:** node4 still cascaded from node3, so both standbys depended on it.
- **Fix:** a voter cascades only if the connected voters that do not depend on its upstream are a commit quorum.
  The first fix also counted a node that was down, and a pause then still cost 0.9 s.
- **Test:** `MemberFaultTest.PausedStandbyDoesNotStopCommitsAfterARemoval` and
  `PausedUpstreamDoesNotStopCommitsWhileANodeIsDown` in `tests/unit/consensus/member_fault_test.cc`.
- **Cost:** with three voters, or four with one down, a configured upstream has no effect.
