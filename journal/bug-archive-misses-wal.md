# Bug: an archive misses WAL

Both cases have an expected-failure test in `tests/known_issues/test_open_disk_bugs.py`.

**A backlog that commits need.** A standby that catches up waits for its archive only while the other nodes can commit
without it. Otherwise it takes WAL at full speed, and a small disk retains only part of that for a slow private archive.
The gap is logged and counted. Waiting would stop all commits for the archive's sake. A fix would have the archiver read
the missing WAL from a peer, which already retains it.

**An archive that is a mount point.** While the volume is unmounted, the writer finds an empty directory, as it does on a
new volume, and starts a new archive on the underlying disk. Refusing an empty directory would stop the archive after
each replacement of its volume, and would not help a node that starts without the volume. A fix needs a marker that an
operator's command creates.
