# Testing where spills, locks, indexes and the memtable meet

## Problem

Spilling, row lock modes, foreign keys, index builds and the B+ tree memtable each had their own
tests, but few tests combined them.

## Methods and findings

| Method | Result |
|---|---|
| The SQL, DDL, isolation and decoding suites with `transaction_spill_threshold = 1kB` | All 321 tests passed. This is weak: a spill precedes a write, so a transaction of one row never spills. |
| Isolation schedules with a forced spill after each statement | They matched PostgreSQL at both levels. CI keeps `READ COMMITTED`. A schedule derived from the code failed: the holder of a spilled lock queued behind the waiters for its own row, even with `NOWAIT`. |
| Random transactions with savepoints, cursors and DDL, compared with PostgreSQL | No difference in 40 seeds. |
| The same statements in five sessions, with index and foreign key invariants on a standby | 8 of 40 seeds failed. A referential action held only `ROW SHARE` on the child table, so it could run beside `CREATE INDEX` and leave stale entries. The bug needed no spill. With `ROW EXCLUSIVE`, all 40 pass. |
| Scans of 48-entry memtable trees during inserts | 3 to 15 unordered scans per 20,000 trees. Between the two stores that publish a split, a reader scanned the replaced leaf and then its right half again. The cursor now continues after the last entry that it returned. |
| Random faults on a build that commits every third transaction in chunks | The standbys stayed about 80 MB behind after a restart. See below. |

## Overlays accumulated during catch-up

The replayer drained one slice per pass over the committed WAL, and one pass covers any backlog.
Each overlay costs a lookup for every later mutation of its tables, so a node that was behind became
slower the more it replayed.

A hard limit on the number of overlays would stall all commits while the oldest one drains, and
that can be of any size, so it was not built. Instead, above four overlays, each chunk of at most 512
entries also drains two slices of up to 320 keys. A slice now continues across tables and indexes,
so a small overlay needs only one. The failing seed then passed its 25 faults and the history check.
