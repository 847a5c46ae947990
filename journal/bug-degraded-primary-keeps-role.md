# A degraded primary kept its role

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Packet loss:** fixed. Late acknowledgments look like overload, so nothing acted on them. Nodes now sample
  TCP's retransmissions on the control connections, less those reported as duplicates. A primary whose every
  commit needs a link with 1% loss transfers to a standby that has lost nothing to the other standbys for 60 s.
  In the first seconds of loss on all links, one needless transfer is possible. Tests:
  `DegradationTest.PrimaryWithLossyLinksTransfersOnce`, `EquallyLossyLinksCauseNoTransfer` and
  `LossEstimatorTest`.
  With the first version, a tester (a model) caused a transfer by one outage of 0.3 s, so the losses must now
  come in three separate bursts. In one run with three real nodes and 5% loss on the primary's peer port, the
  transfer came after 7.1 s; without the fix, none came in 40 s.
- **Very slow table writes:** fixed. While RocksDB held replay, each write of a flush counted as progress,
  however rare. Now only each 4 MiB does, so a primary below about 0.8 MiB/s transfers to a standby that is
  ahead. Test: `test_very_slow_table_writes_move_the_primary` in
  `tests/integration/test_exhausted_resources.py`.
- **Hung syncs with one of four nodes down:** no safe failover exists. An election needs three durable votes,
  and only two disks work; a vote from memory could be cast again after a power loss. The two standbys remain a
  commit quorum. Once the absent node is demoted, they also elect: in one run, the transfer came after 9.7 s.
- **Still open:** a hung read ignores cancellation, because the RocksDB call on the I/O thread uses the
  session's stack, snapshot and iterator (`test_hung_read_is_cancelled` in `tests/known_issues`). The permanent
  write stall of RocksDB before 8.7 has never been observed here, so it has no test and no fix; by the rule for
  stalled replay, such a primary transfers leadership.
- **Why the hung read has no small fix:** no signal ends a read that waits for a disk, so the session must abandon
  it. Two designs were examined by reading, and neither was built. Abandoning the RocksDB call needs point reads,
  scans and readahead jobs to keep their snapshot and database alive, including a session's temporary store.
  Abandoning only the system call needs a second thread and a copy for every uncached block, and makes the read
  fail inside RocksDB, which ignores some such failures when it opens a table. Either way each retry leaves
  another blocked thread. A primary with a hung read already transfers leadership.

The detection of packet loss was ported from the [withdrawn work](withdrawn-work.md).

`test_hung_syncs_move_the_primary_while_a_node_is_down` in `tests/known_issues` shows the hung syncs.
