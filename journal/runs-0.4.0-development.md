# Figures from the development of 0.4.0

The manual had these beside each feature. They come from development builds, mostly on a busy machine.
[Benchmarks](../docs/benchmarks.md) has the figures of the release.

## Backfill

`python3 -m bench.backfill --binary FILE --rows 1000000` reads cached rows of about 200 bytes from a standby. With four
nodes and the client on two shared cores, one stream delivered 227-306 MB/s with pgoutput, 239-315 with test_decoding and
181-250 with wal2json, where `COPY` reached 269-304 (four rounds, after the first).

## Fan-out

`python3 -m bench.fan_out --binary FILE --seconds 4 KIND:COUNT...` runs the mix on one node beside consumers that discard
their streams. The node and all clients shared eight cores of a busy machine, which limited the load to 14,000-17,000
commits/s. One run each:

| Consumers | Node's CPU per commit, µs | Slowest commit, ms | Lag at the end, s |
|---|---|---|---|
| 1 of all tables (`same`) | 122 | 156 | 0.01 |
| 10; 500; 1,000 of all tables | 132; 186; 364 | 136; 151; 196 | 0.01; 0.01; 1.35 |
| 1,000 with a publication of one small table each (`small`) | 197 | 173 | 0.01 |
| 200; 1,000 with a row filter each (`filtered`) | 167; 268 | 183; 170 | 0.01; 0.17 |

## Shards

Shards that one node serves at about the same position read and parse the WAL together. Eight of them drained a backlog of
the mix with 3.3-3.6 µs of CPU time per transaction, where one whole stream took 1.6-2.1 µs. A shard that is alone on its
node, or far from the others, takes 0.6 µs. The runs were on eight shared cores, with the streams of `bench.fan_out`
(`shards:8`).

In a backfill, each shard reads all rows. `bench.backfill --shards 1 3 8` took 4.0-4.6, 5.9-8.3 and 9.6-11.5 ns of CPU time
per delivered byte, and reached at most 429 MB/s on three standbys (a testing build, on an overloaded 32-core VM). Shards
therefore speed up a copy that its consumer limits, but hardly one that the server limits.

## Full disks

`python3 -m bench.full_disks` loads four nodes from eight sessions, and fails on any error, problem or reseed. With
`--seconds` it then runs orders beside a slot. `--data-directory` selects a running cluster instead of local tmpfs
volumes. On four 8-core VMs with 24 GB free each (0.4.0, one run), it loaded 77 million rows, or 13.9 GB, in 250 s, and
left at least 6.4 GB free.

## Backup and restore

On eight cores of one machine, with 1.15 GB in the page cache, a backup took 1.2 s, and a restore until three nodes
answered 2.1 to 2.4 s (0.4.0, `-O1`, three runs).

## Workload classes

The mix ran at 20,000/s from 800 sessions, on six cores of a shared machine, over loopback. Each figure is the slowest
transaction of one or two runs of 3-5 s, counted from its scheduled start.

| Beside the mix | Maximum, ms |
|---|---|
| Nothing | 9-28 |
| 4,000 simultaneous TLS logins with an RSA key | 73 |
| Eight sessions that scan `information_schema.columns` of 10,000 tables | 43 |
| 32 sessions that insert batches of 2,000 rows with nine indexes, at 65,000 rows/s | 47 |

## A node for 2 TB at 20,000 transactions/s

The measured column is one node of 0.1.0 that ran the [order mix](../docs/benchmarks.md#method) at that rate for 15
minutes, with uniform keys, so that nearly every parcel update read the disk. Its data was ten times its
memory. The other column is **extrapolated**: nothing above 21.6 GB has been measured. Size every member
alike, since any can become the primary.

| Resource | Measured, 19 GB | Extrapolated, 2 TB | Basis |
|---|---|---|---|
| Memory, with the page cache | 1.85 GB | 200 GB, with the default `memory_budget` | The same ratio |
| Process memory | 251 to 301 MiB of a 441 MiB budget, not growing | Within the budget of 50 GB | Caches have fixed limits |
| Random reads | 12,000/s, 92 MiB/s | The same; provide 25,000 IOPS | One read per uncached row. Standbys read only to stay [warm](../docs/replication.md#warm-standbys). |
| Writes | 7,400/s, mostly WAL syncs | The same | Slower syncs make larger groups |
| WAL, as written to the device | 21 MiB/s for 3 MiB/s of records | The same | Each sync writes whole blocks |
| Flushes and compactions | 7.7 MiB/s, and 9.6 in the last 5 minutes | 20 to 35 MiB/s written; provide 60, and as much for reads | The [scale model](#the-scale-model-of-compaction) |
| Write amplification | Over lean WAL: 6, still rising; 4 during the load | Over keys and values: 13 to 23 | As above |
| Free disk space | A load at full speed briefly needed 3 GB more than its data | 25%, plus retained WAL | Upper levels and [compaction outputs](../docs/disk-space.md) |
| Open files | About one per 32 MiB | 30,000, plus one per session | Files have 64 MiB at this budget |
| WAL retained for a stopped consumer | 235 bytes per transaction | 17 GB per hour, on every node | Linear |
| Standby outage without a reseed | | With 500 GB free, 22 hours in rich mode, 3 days in lean mode | [Retention](../docs/replication.md#streams) |
| Reseed, between two machines | 15.9 GB in 88 s | 3 hours at that rate | Measured with one connection, which the network limited |
| Reseed, on one machine | 3.3 GB from the page cache in 2.3 s | 24 minutes at that rate | The disks, or the cap of 2 GiB/s. It needs [no room for two copies](../docs/replication.md#reseeding). |

## Billions of rows

`python3 -m bench.large_table` loads order lines, of four integers each, into one node with `memory_budget = 4GB`. This is
one run on a 32-core VM whose load average was 80-200, so its times are upper bounds.

| | Measured, 2 billion rows | **Extrapolated**, 8 billion |
|---|---|---|
| Table and parity files | 21.6 GB, or 10.8 bytes per row | 86 GB. Less regular values compress less. |
| Load by five sessions, in transactions of 10 million rows | 24 minutes, with 71 minutes of CPU time | 97 minutes |
| Process memory after the load | 1.4 GiB | Within the budget |
| Creation of the first slot; return to lean mode | 0.15 s; 0.20 s | The same |
| Start after a kill; restart | 0.6 s; 0.5 s | The same |
| `DELETE` of 10 million rows beside orders that saturated the node | 23 minutes | The same |
| `min(order_id)` after that; after a restart | 0.7 s; 0.5 s | The same |
| A scan whose count and three sums were checked | 11 minutes | 43 minutes |

The machine could not serve the 5,000 transactions/s of that run, so it says nothing about their latency.

## The scale model of compaction

| Writer | Bytes written to table files for each byte of keys and values | At 20,000 transactions/s |
|---|---|---|
| At the sustained limit, in the steady state | 13.4 to 13.8 | 21 MiB/s |
| At 20,000 transactions/s, with LZ4 only, in three intervals of 150 s | 16 to 23 | 24 to 35 MiB/s |

The figures come from one run each of a testing build, on tmpfs and six shared cores of a 32-core VM. The model
says nothing about latency or a real disk.

## The runs behind the benchmarks page

[Its results](../docs/benchmarks.md#results) are from 2959646, whose optimizer profile was older than its last changes. A
time limit ended the runs during `T9` and before PostgreSQL's `T15` with 800 sessions, so the verdicts are computed by hand from
the printed figures. `bench.interfaces` did not run. Both Debezium scenarios exited with 0, but an output filter dropped their figures.
