# The witness cannot see a resumed memory snapshot

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** by reading, such a node can vote for a log without commits that it has acknowledged. No virtual
  machine was available to show it.
- **Cause:** the snapshot rolls back the process, the witness and the disk together. A running node also
  ignored a peer that remembered more of its WAL.
- **Fix:** partial. A running node now recovers like an older copy when its primary, or any
  peer while it has none, remembers more.
- **Test:** `MemberFaultTest.RunningNodeWithLessThanAPeerRemembersRecovers` in
  `tests/unit/consensus/member_fault_test.cc`.
- **What remains:** if the only nodes that saw the later acknowledgments are down, every bit that the
  survivors can read is the same as after a pause of that machine, in which case it must vote. No protocol can
  separate the two; it takes a signal of the hypervisor. The same holds for a block-level rollback of a whole
  run of 0.1.0, which wrote no witness.
- **Why not:** take nodes A, B and C. In one history B pauses, nothing commits, and A fails: B and C must elect
  a primary. In the other B runs on, commits with A and returns to its snapshot, and A fails: they must not. The
  states of B and C are equal in both. Treating each jump of the wall clock as a reboot would stop the first
  election after every suspend or clock step, and miss a guest whose clock resumes too. Writing each commit to
  C as well would stop commits whenever one node is down.
- **After a force or restore:** the first fix left the check off there, because a report did not say to which
  history it referred, and a false alarm can block an election. It also ignored a standby's reply that came
  before the resumed node had timed out its old primary, and a voter probes only once per connection. Now each
  node also keeps the highest report of the latest epoch, with its term, and sends both from format 3 on. A
  running node accepts a report of its primary's term, or, without a primary, one of its log's epoch or a later
  one. The check at startup still uses the highest report of all epochs, which matters after a force that a
  majority has refused.
- **Tests of that:** `MemberFaultTest.NodeFromAMemorySnapshotElectsNobodyInAnyEpoch` and
  `RunningNodeIgnoresAReportOfAnEarlierEpoch`, in the simulator only. A peer of 0.2.0 gets the earlier rule.
