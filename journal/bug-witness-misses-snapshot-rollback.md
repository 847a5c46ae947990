# The witness cannot see a resumed memory snapshot

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** by reading, such a node can vote for a log without commits that it has acknowledged. No virtual
  machine was available to show it.
- **Cause:** the snapshot rolls back the process, the witness and the disk together. A running node also
  ignored a peer that remembered more of its WAL.
- **Fix:** partial. A running node now recovers like an older copy when its primary, or any
  peer while it has none, remembers more. That needs a
  cluster that was never forced or restored, where the report cannot stem from another history.
- **Test:** `MemberFaultTest.RunningNodeWithLessThanAPeerRemembersRecovers` in
  `tests/unit/consensus/member_fault_test.cc`.
- **What remains:** if the only nodes that saw the later acknowledgments are down, every bit that the
  survivors can read is the same as after a pause of that machine, in which case it must vote. No protocol can
  separate the two; it takes a signal of the hypervisor. The same holds for a block-level rollback of a whole
  run of 0.1.0, which wrote no witness.
