# Serving many live consumers

**Problem.** With 80 consumers and 2,000 mix transactions/s, server CPU per delivered row should be a
fifth of PostgreSQL's (T6). One run on a quiet machine gave 32 us against PostgreSQL 18.6's 54 us.
For each published batch of commits, each stream woke, called `recv` without a result, decoded the
batch and called `send`: up to 160,000 rounds/s. On the development machine, `perf` put 28% of the
primary's time in decoding and 29% in `send`.

**Lower bound.** One decode per transaction (under 2 us), 80 copies, and 80 sends per batch. Only
larger batches reduce the sends, and they delay delivery.

## Options

| Option | Commit | Outcome |
|---|---|---|
| Each stream decodes and sends every batch | ca75046 | The baseline. |
| Coalescing: `recv` only when readable, and one send per 25 us times the number of streams (2 ms for 80, at most 10 ms) | 14d3880 | Kept, with 50 us (199ac91). |
| Sharing: the first stream of an event loop decodes, and those with the same format copy its framed bytes | 2ad680f | Replaced when sessions began to move between threads. |
| One cache per node, in blocks that streams read without a lock | dc2c918 | Kept. Streams that miss together each decode, instead of waiting for one of them. |

pgoutput has state: a stream that attached later may not have sent a table's Relation message. An
entry therefore lists its catalog and tables, and a stream without them decodes the transaction
itself. Output with a Relation message, a warning, DDL or an intermediate flush is not cached.

## Measurements on a busy machine

Four nodes, 20,000 parcels, 64 sessions, 5 s at an offered 2,000/s, and 80 connections of a C client
that counts rows. The 8 cores also ran other builds and tests (load average 25 to 49).

Run one after another, the variants could not be ranked: sharing alone gave 4.4 to 9.4 us per row.
The busier the machine, the later a stream wakes, the larger its batch, and the *lower* its CPU time
per row. The table has four rounds in which the three variants ran at the same time.

| Variant | CPU of four nodes per row, us | Transactions of 10,000 offered | Delivery p99, ms |
|---|---|---|---|
| Baseline | 5.85, 4.99, 4.95, 5.05 | 4,982, 7,042, 7,775, 7,182 | 53, 46, 56, 52 |
| Coalescing | 5.78, 4.69, 4.76, 4.91 | 5,146, 7,263, 8,686, 8,138 | 54, 46, 48, 41 |
| Coalescing and sharing | 4.94, 3.83, 4.52, 4.54 | 6,229, 9,064, 9,223, 8,952 | 45, 35, 36, 34 |

Sharing saves 5% to 18% by itself. Coalescing saves only 1% to 6% here, because scheduling delays of
over 10 ms already exceed its interval.

## Measurements on a quiet machine

One 8-core AMD EPYC VM ran four nodes and all clients, with CPU steal mostly under 4% (6% at most).
The mix ran at 7,000/s from 200 sessions, with 80 counting clients, in three alternating rounds. Each
row differs from the first in one respect.

| Variant | CPU of four nodes per row, us | Delivery p99, ms | Commit p99, ms |
|---|---|---|---|
| Shared, 25 us per stream | 3.66, 3.51, 3.52 | 13, 11, 9 | 71, 32, 30 |
| Per-consumer decoding | 3.84, 3.90, 3.82 | 18, 12, 20 | 70, 26, 77 |
| No send interval | 3.50, 3.29, 3.54 | 11, 16, 15 | 31, 169, 143 |
| 50 us per stream | 3.59, 3.48, 3.49 | 8, 9, 13 | 13, 19, 33 |
| 100 us per stream | 3.66, 3.55, 3.68 | 10, 16, 14 | 6, 23, 16 |
| A stream that woke late does not wait for the interval | 3.65, 3.49, 3.43 | 7, 17, 12 | 23, 426, 41 |

- Sharing saves 5% to 10% of all server CPU. At an offered 20,000/s, which saturates the machine, it
  gave 2.69, 2.76 and 1.75 us against 4.03, 2.38 and 3.03, and a delivery p99 of 20-27 ms against
  45-259 ms.
- The guess that the interval saves server CPU was wrong at this rate. At 2,000/s, 25, 50 and 100 us
  gave 11.6, 11.0 and 10.5 us per row, and no interval 10.3 to 11.8. What it does lower is commit
  p99. 50 us was chosen, because with 100 us delivery p99 reached 1.8 times commit p99.
- Making late streams wait too (1ba8672) showed no consistent gain and was removed.

Beside PostgreSQL 18.6 (64 sessions), one run on each of three such VMs, with `--seconds 10`:

| Clients, offered rate | Walshift | CPU per row, us | PostgreSQL | Delivery p99, ms | Commit p99, ms |
|---|---|---|---|---|---|
| pg_recvlogical, 2,000/s | 1ba8672, 800 sessions | 17.5, 17.9, 15.8 | 30.7, 34.9, 26.5 | 18, 8, 6 | 52, 13, 10 |
| pg_recvlogical, 2,000/s | 199ac91, 200 sessions | 13.5, 14.6, 14.2 | 30.5, 25.3, 29.2 | 11, 12, 18 | 11, 11, 25 |
| Counting, 20,000/s | 1ba8672, 800 sessions | 3.8, 5.1, 3.1 | 34.1, 37.9, 31.6 | 26, 36, 25 | 4,816-6,698 |
| Counting, 10,000/s | 199ac91, 200 sessions | 3.4, 3.5, 3.1 | 29.6, 32.6, 31.4 | 21, 21, 20 | 668-877 |

PostgreSQL reached 1,300 to 1,900 commits/s in every run. Walshift reached 8,300 to 13,500 of 20,000,
so the last two rows' commit latency is queueing. In a profile of that load, the counting clients took
38% of the machine and the session threads 28%; the largest server cost was a kernel spinlock release
(7.6%), and no decoding function exceeded 0.3%. Clients on other machines were not tried.

**A fifth of PostgreSQL's CPU is missed at 2,000/s**, because the figure includes the commits. With two
streams instead of 81, the nodes used 87% as much CPU: 11.0 of 12.8 us per row. At that rate, commit
groups are small, and each costs wakeups and an fsync on four nodes.

## Backlog drain (T5)

The client is the limit. One run on each of the three quiet VMs (1ba8672), in transactions/s:

| Client | Walshift | PostgreSQL 18.6 |
|---|---|---|
| pg_recvlogical | 121,121; 158,736; 150,862 | 28,655; 35,888; 34,045 |
| Counting only | 843,243; 854,653; 832,880 | 29,366; 27,254; 27,633 |

Waiting for a full socket to become writable, instead of polling it every millisecond, took
pg_recvlogical from 138, 146 and 135 thousand transactions/s to 167, 159 and 168 thousand. The counting
client gained nothing: 820, 813 and 732 thousand against 711, 809 and 729.

An early profile had 18% in timestamp formatting, 17% in row decoding, 12% in `send` and 4% to 5% in
message framing. Writing timestamp digits directly and each XLogData header with one append took the
CPU time per transaction from 2.10, 2.03 and 1.74 us to 1.70, 1.60 and 1.58 us in alternating runs.
By the profiles, the gain is that of the timestamps (18% to 9%; fc6dedb has an equivalent change).
The header change (774e7b6) showed none by itself. Formatting straight from the encoded row, without
`Value`s, was not tried.

## Plugins and SQL functions

Wall time per row relative to PostgreSQL 18.6 (15 for wal2json), from the medians of three runs of
`bench.interfaces --groups decoding` on a quiet VM (199ac91):

| Plugin | Stream, 1-row commits | Stream, 200,000 rows | Function, 1-row commits | Function, 200,000 rows |
|---|---|---|---|---|
| pgoutput | 0.24 | 0.30 | 0.47 | 0.25 |
| test_decoding | 0.26 | 0.28 | 0.42 | 0.20 |
| wal2json | 0.21 | 0.26 | 0.53 | 0.31 |

The first function call after the large commit seemed to cost up to 5.8 times PostgreSQL's CPU. That
was the insert's background work on four nodes. The benchmark now waits for it, and the ratio is 0.35.

## Two ways to end inside a transaction

- Output was buffered only if the stream had a row filter at the transaction's start, so a
  transaction that added a failing filter sent some messages first. A dry run now finds the error
  first ([chunked-decoding.md](chunked-decoding.md)).
- A termination interrupted the wait for a slow consumer's socket. Waiting on would have kept the
  slot acquired, which defeats `pg_terminate_backend`, so the rest of the transaction is buffered.

## Decoding once per node

**Problem.** The cache above served only streams with equal options, one transaction at a time, and only for the newest
100 ms. Each publication decoded every row, twice with a row filter, and even rows of tables that it omits. A stream that
fell behind lost the cache and never returned: 500 consumers needed 15 s to deliver 3 s of commits.

**Design.** `BatchCache` keeps `SharedBatch` objects of up to 64 KiB of WAL, while some stream is within a few MB before
them. A batch is parsed once, and memoizes three levels, each filled by the first stream that needs it: a change's decoded
rows, its pgoutput message for one column list, and the framed output of a whole range for one set of options. A stream
first scans the batch with only table OIDs, key hashes and row filters, which also replaces the dry run. Streams take one
applied LSN per send interval, or each group of commits would be a batch of its own. A lone stream reads as before.

Rejected on paper: a decoder thread that routes to queues, which needs a second path for lagging streams and makes one slow
consumer everybody's memory; and rendering all tables once so that streams copy ranges, which decodes unpublished tables.

**Live**, `bench.fan_out`, 3-4 s at an offered 20,000/s, of which 11,000-17,000/s were reached. The node and the clients
had eight reserved cores of a machine with a load average of 60-110, so one consumer's figure varies by 30 µs. One run
each; µs of the node's CPU per commit, and the seconds by which the last stream trailed the load.

| Consumers | Before (ebcbfb4c) | Shared batches (3aac8fc) | With the fixes below (0d65ecd) |
|---|---|---|---|
| 1 | 138-155 | 131-151 | 122 |
| 10, one publication | 155 | 150 | 132 |
| 10, a publication each | 178 | 158 | 144 |
| 200 row filters | 1,261; 7.8 s | 156 | 167 |
| 1,000 publications of a small table | 3,476; 20.9 s | 181 | 197 |
| 500, one publication | 2,101; 14.8 s | 349; 0.5 s | 186 |
| 1,000, one publication | not run | 722; 3.3 s | 364; 1.35 s |
| 1,000 row filters | not run | 269 | 268; 0.17 s |

The slowest commit took 93-196 ms in all runs, and 93-156 ms with one consumer, so these runs cannot show a smaller effect on
latency. The 1,000 whole streams sent 24 GB in 5.4 s to two Python readers on the same cores.

**A backlog** of 250,000-300,000 transactions, drained from copies of one slot; µs of CPU per transaction, without RocksDB's
threads:

| Streams | Before | Shared batches | One load of each batch | One recording of each output |
|---|---|---|---|---|
| 1 | 2.1 | 1.3-1.4 | 1.5-2.1 | 1.6-2.1 |
| 10, one publication | 15.4 | 18.4 | 9.6-15.9 | 6.4 |
| 100, one publication | 128 | 98 | 61-126 | 30 |
| 8, a publication each | 23.8 | 14.7 | 8.5-10.6 | 9.1 |
| 8 row filters | 40.8 | 7.8 | 4.8-5.2 | 4.3 |
| 8 shards | | 7.0 | 2.6-3.4 | 3.3-3.6 |

**Wrong guesses.** The first version let no stream wait for another, on the theory that a duplicate is cheaper than a wakeup.
But streams wake together and yield every 200 µs, so most of them had begun a batch before the first finished it. They now
wait for the one that loads a batch, and up to 20 ms for the one that records its output. The third column also has changes
that were guessed to be the cause, and showed no gain for the 100 streams: recordings that continue while the socket is
full, rewritten send times instead of an expiry, and sends without a copy.

**What remains.** A stream with a publication of its own pays about 1 µs for each transaction that it sends, for its Begin,
Commit and headers; keying the output by the effective selection instead of the names would remove that for equal
publications. A row filter costs about 0.15 µs per transaction and stream. Large transactions are not shared.
