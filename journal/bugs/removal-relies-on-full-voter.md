# A removal left the cluster depending on a voter with a full disk

- **Found by:** an independent tester of durability (a model).
- **Symptom:** the removal ended with 08007, and nothing committed.
- **Cause:** a voter counted as available if it answered heartbeats.
- **Fix:** the commit quorums during and after a change must not lag, and the one after it must have disk
  space.
- **Test:** `MemberFaultTest.RemovalMustNotDependOnAVoterThatCannotWrite` in
  `tests/unit/consensus/member_fault_test.cc`.
