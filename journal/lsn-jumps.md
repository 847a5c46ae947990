# LSNs jump after a loss of history

**Problem.** After a restore or a forced election, new commits reused the LSNs of the lost ones. A consumer that kept
its position and passed it to a new slot skipped commits. The [earlier checks](bugs/position-from-lost-history-accepted.md)
caught only an unused slot and a position inside a record. No check on the server could help a client that compares
LSNs itself, as Debezium does to skip what it has seen.

| Option | Result |
|---|---|
| Accept only positions that the slot has sent | Needs a logged bound before each send, whose slack admits lost positions. No help for a client's own comparison. |
| A gap in the WAL | About 80 places take a difference of LSNs for a size: retention, checkpoints, flow control, archive files. |
| A new WAL at a higher LSN, as `pg_resetwal` makes | Every standby would reseed after a forced election, and an archive would end there. |
| An offset between WAL positions and the LSNs of SQL and the replication protocol | Chosen. About 25 places convert. No valid slot spans a loss, so a stream adds one constant. |

None of the others was built. The offset had been rejected once because `wal dump` and the logs then show other
numbers than SQL. That cost remains, but only in a cluster that was restored or forced.

**How far to jump.** The first idea was the history epoch times 2^48. Two restores of one backup have the same epoch,
so the second would reuse the LSNs of the first, and the lost history's end is unknown in general. The clock orders
histories that know nothing of each other: the new LSN is 4,096 for each microsecond since 2026, and no log grows at
4 GB/s for good. If the clock is behind the current LSN, the jump is 2^44. Such LSNs exceed 2^53, so a client must
not keep them in a floating-point number.

The offset is in the term-start record and in the term history, so every node, seed and backup has it. It needs
cluster version 4, to which a restore therefore raises an older backup.

`--target-lsn` at first took WAL positions too. A lost commit's LSN is such a position, so a restore to it silently
gave a state of the new history. It is refused now, with the equivalent LSN in the hint.

The check of record boundaries is gone, with its extra round trip and its second pass over the WAL.

Tests: `tests/integration/test_lsn_jumps.py`, `tests/unit/wal/lsn_jumps_test.cc`.
