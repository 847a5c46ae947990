# Open bugs without a test

The [known issues](../docs/known-issues.md) state what a user can meet. This file has the evidence for the entries that no test
shows, and the figures that the list had during the development of 0.4.0.

| Entry | Why it has no test |
|---|---|
| A standby that commits need stores all WAL that a new primary does not yet know to be committed, even if that fills its disk. | it has not been reproduced |
| A compaction whose inputs exceed the free space and all removable WAL can fill the disk until it has failed. A standby slows its replay to prevent that, but still applies one batch a second. | it has not been reproduced since |
| A standby that stores and replays nothing for 30 s while it waits for compactions can lose its WAL during a load. | it needs minutes of `bench.full_disks` |
| A quota that the kernel does not report, as on NFS, is noticed only when a write of WAL gets EDQUOT. The slots then yield, but a checkpoint may no longer fit. | the simulated quota applies only to the WAL |
| The [shares](../docs/sizing.md#memory) add up to more than the budget, so a node can use 1.5 times as much. | the memory tests check that bound |
| Long primary keys with a common prefix in wide rows can keep a sixteenth of their table in memory. | it needs gigabytes of rows |
| A request that exhausts a node's memory within 50 ms, or together with other processes, is repeated by a gateway and can end a second node. | the same repetition is correct after any other kill |
| A hung read ignores cancellation. With a node down, a failover after hung syncs waits up to 9.6 s for its demotion. A RocksDB write stall can persist. | it has never been observed |
| A slot can exist although its client got no result, if its node or gateway is killed in the instant in which it sends that result, if that node never returns or returns with an outdated disk, or if a gateway that has lost the result reaches no primary for 30 s. It retains WAL and rich mode until it is dropped. | the same slot must stay if the result was sent |
| Polling right after a switchover can fail with 55006. | it has not been reproduced |
| Before Linux 6.15, a client that has stopped reading and whose host then dies can keep its locks for up to four minutes. | it needs such a kernel |
| If so many standbys need a reseed in place that commits stall, none deletes its row store. Stop one and empty its directory. Two that use different sources in the same instant can both delete theirs. | it needs four nodes, whose other two then still commit |
| A repair from a non-voter that has given up a slot omits the rows of a dropped table which that slot's backfill has yet to send. | found by reading the code |
| A reseed has one source, and if that is lost for good, it keeps only the files that the next one has too. | it only takes longer |
| No alert fires for `stale_configuration`. | only `cluster status` sees the operator's files |

Thirteen queries with a division in `ON` and a guard in a subquery or a `NOT MATERIALIZED` query gave PostgreSQL's result.
The entry stays, because [a guard in a later step](bugs/condition-runs-before-guard.md) is still not consulted. An index
lookup whose key fails before its guard was removed from the list: PostgreSQL fails on the same query.

## Work that one thread or each stream does

- Each stream decodes a large transaction itself, and one with external values unless another stream has the same
  options. Each shard of a backfill reads all rows (no tests: the results are right, and only slower).
- Replay is limited to about 2.5 million random keys/s, and one thread's compaction of level 0 to half of that.
- A read by key from the disk takes about as much CPU time as the rest of a short transaction, mostly in RocksDB's lookup.
- Commits that are in flight together and exceed a memtable can still make RocksDB delay replay briefly.
- A random lookup of a row that its own [large transaction](../docs/large-transactions.md) has written reads a temporary file.
  Loading 200,000 parent rows and then their children takes 10 s, against 3 s in PostgreSQL. Commit the parents first
  (no test: it is only slower).
- `ANALYZE` of 3,000 small partitions takes 9 s, against 1 s in PostgreSQL (no test: it is only slower).
- One thread merges the sorted entries of an index build or a [bulk insert](../docs/large-transactions.md#bulk-inserts). A new
  primary continues builds one at a time, and only then empties those that have failed.
- A bulk insert enters the WAL only at its commit, so the two phases do not overlap. If a snapshot precedes that commit,
  such as another load's, a compaction rewrites the new files once. Transactions that do not spill, and `COPY` into a
  partitioned table, parse on one thread and write through the memtable.
- After an aborted commit of a bulk insert, replay reads the whole key range between its first and last key to erase
  them. A node sends no rows for a peer's repair while a bulk insert commits (no tests).
- `DROP` and `TRUNCATE` read the whole table before its space returns below cluster version 4.
- Assigning to an array's element or appending one copies the array, so filling 200,000 elements takes over 10 s
  (no test: the result is right, and only slower).

## Missed time bounds

- During mode switches, commits have taken 249 ms, and 473 ms on IOPS-limited disks (measured before a fix of
  the sync probe). The bound is 200 ms.
- With four nodes on one disk, 20,000 transactions/s have fallen behind by up to 4.3 s beside [loads](../docs/benchmarks.md#loads), and by
  2.4 s beside an [index build](../docs/benchmarks.md#index-builds). The bound is 200 ms.
- A switchover from 5,000 sessions has taken 211-262 ms at 45,000-60,000/s. The bound is 200 ms.
- 50 to 200 consumers on the primary have [delayed orders](runs-0.4.0-isolation.md) by 0.4-1.3 s. The bound is 200 ms.
- Switchovers with direct sessions have taken 585 ms, 2 s under CPU steal, and once 10 s. The bound is 200 ms.
- Killing the primary has paused commits for 522 ms, and reconnecting sessions for 777 ms. The bound is 500 ms.
- On 8 cores, standby faults have delayed commits by up to 462 ms. The bound is 200 ms.

## Unexplained failures and gaps in testing

- `BlockRepairTest.ReadsMatchTheModelDespiteRandomDamage` failed once with seed 4, under ASan at a load of 300. Seven sectors of a
  file were restored. Two compactions, 0.1 s and 1.7 s later, got the same checksum error at its offset 0, and no repair restored a
  sector, so the store refused writes. Over 600 further runs on two overloaded cores passed. `BlockRepair` repeats an operation once
  for each message, and `ParityListener` never forgets a message; that does not explain why the second read was still damaged.
- `bench.outages report` waits forever if the kernel kills its worker for lack of memory.
- In one run with large transactions, two standbys exited without a known cause. No test shows it, because it
  has not been reproduced.
- Two failures of the stream checker are unexplained, and their data was not saved.
- A ThreadSanitizer suppression hides races in the memtable. For 6 s after an election or a stall of 0.5 s, the
  fault checker excuses failover errors.
- The two-hour soak has never passed. In its longest run, a consumer missed the 10 s limit for catching up after
  105 minutes.
- Under each sanitizer, only about 100 integration tests and a few fault tests have run with this release's
  threads. Long random runs miss their time limits there.
- Disk quotas are tested only with a simulated kernel, and memory exhaustion without a real out-of-memory
  killer. A backup's retry after a RocksDB manifest rollover is untested.
