# The last check of the promises for 0.4.0

**Problem.** Partitions, notifications, temporary tables, GIN indexes and bulk loads were new, the switch races had never run
at the peak rate, in zones or with backfills, and the last history check had failed. The author of this check wrote none of
that code. The 32 cores were shared, at a load average of 40 to 415, so the random runs checked no time bound.

## Promises and their checks

[The guarantees](../docs/guarantees.md) keep the checks of [inventory-fault-workload.md](inventory-fault-workload.md) and
[bulk-load-check.md](bulk-load-check.md). The other promises of the newer features got scripts that were not kept:

| Promise | Check | Result |
|---|---|---|
| A backfill's consumer, or the union of its shards, ends equal to the tables | 42 seeds of random transactions with savepoints, spills, rewrites, new columns, GIN indexes, temporary tables and reattached partitions, compared with PostgreSQL 18, a standby and strict consumers | One failure, below |
| A listener gets each notification once, and a temporary table never gives way to a permanent one | 24 sessions through 35 switchovers, kills and pauses | 423,660 notifications in order |
| A writer skips no row that a change of the partitions moves | 44,306 updates of six kinds beside 2,666 such changes | None lost |
| A temporary table hides only its own session's names; a GIN index or a bulk insert changes no result | About 350 chosen statements, compared with PostgreSQL 18 | No wrong answer |

The failure: a transaction detached a partition, reused its keys in another one, and attached it again. The consumer got
the Insert of a key that it had, and only then the Truncate. The manual already forbade that reuse, and now names this case.

Reading found nothing this time, in the io_uring reads, parallel backups, range repair, shards, or the diff from 03c5dee7 to
32f4a33a. All three bugs came from random faults, and one needed a run of mostly full disks.

## Bugs

Each has a test that failed first.

| Seed | Bug | Fix |
|---|---|---|
| 9101 | A listener that moved from a former primary got a notification twice | [notifications.md](notifications.md) |
| 9303 | The primary aborted when a transaction that had built an index or rewritten a table ended on a full disk. The record that discards its files got 53100, inside a destructor. | That record needs no free space, like the abort of a large transaction. Catching the error would have kept the files until the next term. |
| 9505 | RocksDB aborted when the write of a compaction's empty output got ENOSPC. Such a file stays among the outputs without a smallest key. | A write within a file's first 4 KiB waits for space, like a flush. It can still fail while the node stops. |

Two failures were the tests' own:

- **Seed 9303, the first run.** `pg_promote()` returned false. The abandoned request of an interrupted switchover had waited 14 s
  for its node's caches, and then took the role from the next target. It is now cancelled after the recovery was timed.
- **Seed 4431.** A session on a former primary got XX001 through its relay, from a new primary with damaged WAL. The checker
  knew only a gateway's sessions as relayed. The same history passes with that rule added.

## Random faults

All runs used `--zones --extended --inventory --bulk-loads --max-seconds 4 --recovery-timeout 180 --sessions 4 --rate 200`
and one cluster each, with the testing build.

| Server | Seed | Faults | Result |
|---|---|---|---|
| 03c5dee7 | 9101 | 70 | **Failed:** the repeated notification |
| 03c5dee7 | 9202 | 24 of up to 12 s: `hung_disk`, `flip_store_and_outage`, `flip_extent`, `kill` | Passed |
| With the first fix | 4431 | 70 | **Failed** by the checker's rule |
| | 9303, twice | Stopped early | **Failed** by the abandoned request, and then by the first abort |
| | 9404 | 70 | Passed |
| With the second | 9505 | Stopped early, among full disks and failed syncs | **Failed:** the second abort |
| With the third | 9505, 9606, 9707 | 32, 70, 70 | Passed |
| 32f4a33a | 4431, 10202 | 70, 60 | Passed |
| 32f4a33a | 10101 | 70 | **Failed,** see below |
| 32f4a33a | 10303 | 20: `hung_disk`, full disks, damaged table files | Passed |

Seed 10101 lost no commit and gave no wrong answer, but had a `wal_removed` and a 53100 that no fault explained. At a load
average of 415 the median commit took 0.5 s. The test's consumers leave a stream after at most 1.5 s once it has delivered
anything, so they got one transaction from each, and the invalidated slot was 546 MB behind on disks of 1 GiB. The disks
were therefore probably filling, which the checker accepts only from an injected fault; their free space was not recorded.
The test is unchanged. One repetition, at a load of about 130, passed in half the time.

## Races of the switch, on 32f4a33a

| Part | Result |
|---|---|
| `races`, in zones and with backfills | All 44 tests passed with 20 rounds. The 100 would have taken hours here. |
| `latency` | **Failed** at a load of about 120. Both scopes decoded correctly. The slowest commit took 192 ms in 1,146 switches with cluster slots, and 236 ms in 1,094 with local ones, against 200 ms. One repetition with local slots, at a load of about 30, passed with 69 ms in 1,108 switches. |
| `simulation` | Passed: 1,000,000 seeds and the exhaustive searches |
| `peak` | Passed with the release build on 24 shared cores: 60,000/s and 4,471,098 checked commits. The slowest took 40 ms in 5 rounds of cancellations, 23 ms in 22 rounds of switches, and 57 ms in 8 rounds on standbys. Only one creation met a promotion in flight, and the barrier caught two commits, so `races` and `latency` remain the tests of those windows. [A second run](runs-0.4.0-releases.md#slot-races-at-the-peak-days-rate), on another VM with a busy host, also passed, with maxima of 54, 52 and 418 ms; the last includes promotions. |

On the loaded machine and 03c5dee7, `peak` was correct at 2,000/s and 15,000/s. The slowest commit took 124 ms and 13 s.

## Sanitizers, on b8b1d4d8

Neither reported anything.

| | TSan | ASan and UBSan |
|---|---|---|
| Integration tests of the newer features | 273 passed, 5 failed | 644 passed, 2 failed |
| `test_faults.py` | 18 passed, 1 failed | 17 passed, 2 failed |
| The scripts above | not run | 11 passed |

- Three cases of `test_load_of_an_aborted_transaction_is_erased` got 54001 under TSan too. Their expression is now shallower,
  and they run under both. `test_endless_nesting_is_refused[waiting]` gets 54001 too early only under ASan, and is skipped there.
- `test_creation_without_a_quorum_is_undone_after_a_restart` failed under both, and in 1 of 10 ordinary runs. It needed the
  lease after it had killed the only standby, which now holds its sync instead.
- Under TSan, one pgbench test had transactions that outlasted a switchover's hold.
- The upgrade failed under both. Repeated under TSan, the clients did not resume within 120 s after the first standby was
  upgraded, probably because it cannot keep up with an optimized primary. The error under ASan was not saved.
- The zone losses failed under ASan at the highest load, where a reseeded node needed 90 s to vote again. Their error was not
  saved either, and one repetition passed.
