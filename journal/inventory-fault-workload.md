# Checking the new features under faults

**Problem.** The history checker had no client for reservations, triggers, backfills or shards. Its only damage to table
files was single bits, which parity now repairs, so it hardly reached the repair by key range. The author of this check
wrote none of the server's code.

## Promises and their checks

The promises of `docs/guarantees.md` on commits, reads, slots (P1, P2, P4) and zones keep their checks
([fault-tests.md](fault-tests.md)). `--inventory` adds these:

| Promise | Page | Check |
|---|---|---|
| An acknowledged reservation is never lost, and a failed one never takes effect | transactions | `check_movements` |
| The bounds hold whichever reservations commit, also in a read that includes the reader's own | transactions | `check_quantities` |
| A counter equals the movements of the same snapshot, on every node | guarantees | `check_quantities` |
| A read beside unconfirmed reservations shows none of them, and all that any client knew | guarantees | `check_visibility` |
| Consumers get exact values | transactions | `check_replicated_stock` |
| A trigger's effects commit once, with their row; a deferred one's appear only at the commit | functions | `check_triggers` |
| Consumers get the rows that a trigger wrote | functions | `check_replica_rows` |
| A backfill never inserts a key that the consumer has, or changes one that it lacks, and ends equal to the tables | backfill | `check_replica_rows` |
| The same holds for a shard, and for a copy that splits a slot during its backfill | shards | `check_replica_rows` |
| A repeated transaction or chunk has the same LSNs and contents on every node, and no stream skips or repeats one | guarantees | `check_replica_streams` |
| The parts of a transaction have the same xid and commit LSN in all shards | shards | `check_replica_streams` |
| A backfill slot is neither lost nor invalidated without a full disk | guarantees | `check_replica_errors` |
| A valid index equals its table on every node, through concurrent builds, `REINDEX` and rewrites | index-builds | `check_indexes` |

Not checked here: time bounds (the machine's load average was 80 to 200 on 32 cores), power loss, DDL messages, origins,
subscriptions, the shard of a row without a primary key, and backfills with `test_decoding`, which cannot omit the other
clients' tables. The `testing` build ran with chunks of 8 rows.

## Design

- **How a read proves its state.** Reservations have no order of versions, so a counter alone does not tell which commits
  it includes. A field for each writer would fail when a commit with an unknown outcome passes its successor. Instead the
  hot item changes twice a second, and one statement returns the counter with all of its movements.
- **Where a replica is checked.** The history would need every row event to replay a consumer. So the strict consumer of
  the integration tests runs in the client, and the history has its mismatches and a checksum of each transaction.
- **Rounds.** Permanent slots would end the mode switches, so the slots live for 2 to 20 s.
- Only a quarter of the movements fire triggers. A function waits for unconfirmed commits, which would hide the reads
  that pass them.

## Planted faults

Each was built into the server, and ran under three faults for about 20 s. `test_inventory_checker.py` also alters
histories for each branch of the checker.

| Fault | Violations |
|---|---|
| The escrow grants every reservation | 654 of the bounds |
| A read passes unconfirmed reservations that its own needs | 5 of the bounds |
| A chunk does not undo later updates | 3 mismatches, 3 repetitions with other contents |
| The key at the backfill's boundary counts as copied | 2 mismatches |
| A key that leaves a shard or the copied range gets no Delete | 2 mismatches or differences |
| Shared decoding has another hash than private decoding | 3 mismatches, 1 gap in a stream |
| `ADD COLUMN` with a default updates no row | **Missed at first**; then 8 differences in 24 faults |
| Writers log nothing during a concurrent index build | 27 wrong index reads |
| A tenth of the deferred triggers do not fire | 824 wrong reads |

The added default was missed because a resync or rewrite replaced the wrong rows before the comparison. Each round now
omits most of those statements at random. A first version of the last fault, with one call in a hundred, passed too; the
unseeded generator first gives that result at its 168th call, which a primary of that short run may not have reached.

## Runs

Each had a recovery timeout of at least 120 s, so it decides only safety. None had a violation.

| Server | `tests.fault random` | Faults | Checked |
|---|---|---|---|
| 447be5b | `--zones --extended`, seeds 4401-4403 | 75 | 98,241 transfers |
| 447be5b | `--zones --inventory`, seeds 4411-4413 | 75 | 52,452 movements, 64,315 reads of them, 2,385 streams, 104 replicas |
| 447be5b | `--extended --inventory`, 12 `flip_extent` and 3 switchovers | 15 | 7,665 movements, 687 streams, 27 replicas |
| 6574799 | `--zones --inventory` with slot splits, seed 4441 | 25 | 16,261 movements, 963 streams, 35 replicas |
| 6574799 | `--inventory` with index builds: kills, wipes, interrupted reseeds, `flip_extent` | 24 | 351 index reads, 36 replicas |
| 34fdb55b | CI's test of `--inventory` with triggers, 12 times | 36 | |
| db14024f | That test 3 times, and CI's six groups, extended workload and two zone tests | 55 | |

**No aged cluster was checked.** Three runs were stopped before their check, to free the machine: one cluster after 54 of
90 faults, seed 4442, and builds on 300,000 rows that resumed after failovers. Until then no node had exited and no client
had stalled. Triggers have met only kills and switchovers. This run covers the first and the last gap:

```sh
python3 -m tests.fault random --zones --extended --inventory --seed 4431 --count 90 --faults-per-cluster 90
```

`flip_extent` inverts an eighth of a table file. In the first dozen, the nodes' logs showed both repairs by key range and
reseeds. CI does not run it, because damage that only an index read finds would end sessions outside any fault.

## What reading found

Random faults found nothing. Both losses came from asking what else can put a node into a state that new code trusts.

**An incremental backup lacked rows.** A repair by key range empties damaged blocks in place, and writes their rows to
newer files. A fingerprint covers only a file's last 16 KiB, so the emptied file passed for its original, which a node
seeded from this one still has. A backup of that node reused the emptied file of the previous backup, and restored 9,500
of 12,000 rows without an error. A resumed reseed uses the same fingerprints. The repair now writes random bytes into the
footer's padding. Hashing whole files would read terabytes for each backup, and a marker file would have to travel with
every copy.

**An older directory dropped an acknowledged slot.** A creation's marker makes startup undo it. A copy that was taken
during the creation has that marker, so a node that started from it dropped the slot, unless a consumer had used it. The
undo now waits until the node has reached a primary, and is skipped if the disk proved outdated. A slot that stays
costs WAL, but a lost one costs changes. A record of each answered creation would also cover a copy that nothing
reveals, at the price of a new command that gateways' undo would have to override.

Read without a finding: parallel memtable insertion, row-lock priorities, shared batches and output, the undo pass of
chunks, concurrent index builds, and the disk policy. One wrong guess: the store can be ahead of the published snapshot,
so a reservation might be tested on a newer row than the next read shows. But each statement waits for the commit LSN,
which the store never passes.
