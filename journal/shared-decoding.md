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
| Coalescing: `recv` only when readable, and one send per 25 us times the number of streams (2 ms for 80, at most 10 ms) | 14d3880 | Kept. Up to 400 streams, it limits a node to about 40,000 sends/s. |
| Sharing: the first stream of an event loop decodes, and those with the same format copy its framed bytes | 2ad680f | Kept. |
| One cache or one decoder task per node | | Not built. All loops wake together, so they would wait for the decoding thread or repeat its work. A cache per loop needs no lock, and on 8 cores already avoids 72 of 80 decodes. |

pgoutput has state: a stream that attached later may not have sent a table's Relation message. An
entry therefore lists its catalog and tables, and a stream without them decodes the transaction
itself. Output with a Relation message, a warning, DDL or an intermediate flush is not cached.

## Measurements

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
over 10 ms already exceed its interval. It is kept on an inference, not on a measured gain: the
baseline cost six times as much per row on the quiet machine, where nothing delays a wakeup. The
25 us are an estimate. `./run bench --targets T6` on a quiet machine shows what they gain, and
whether delivery p99 stays within twice the commit p99.

## Backlog drain (T5)

The client is the limit. One run on the busy machine, with backlogs of 16,000 to 21,000
transactions:

| Client | Walshift, 1/s | PostgreSQL 18.6, 1/s |
|---|---|---|
| pg_recvlogical | 68,859 | 33,460 |
| Counting only | 417,776 | 36,068 |

The profile had 18% in timestamp formatting, 17% in row decoding, 12% in `send` and 4% to 5% in
message framing. Writing timestamp digits directly and each XLogData header with one append took the
CPU time per transaction from 2.10, 2.03 and 1.74 us to 1.70, 1.60 and 1.58 us in alternating runs.
By the profiles, the gain is that of the timestamps (18% to 9%; fc6dedb has an equivalent change).
The header change (774e7b6) showed none by itself. Formatting straight from the encoded row, without
`Value`s, was not tried.

## Two ways to end inside a transaction

- Output was buffered only if the stream had a row filter at the transaction's start, so a
  transaction that added a failing filter sent some messages first. pgoutput now scans each record
  for such a change, which costs about 3% of a drain.
- A termination interrupted the wait for a slow consumer's socket. Waiting on would have kept the
  slot acquired, which defeats `pg_terminate_backend`, so the rest of the transaction is buffered.
