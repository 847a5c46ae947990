# Backfill inside the stream

## Problem

An initial copy from an exported snapshot belongs to one connection on one node, and its slot retains all WAL until it
ends. At 10,000 rows/s, 2 TB take ten days and retain 4 TB, and any restart begins again. A rewrite of a table was
invisible to consumers. The goal was a copy for unmodified consumers that any node can repeat exactly (I5), and that a
strict consumer can apply (I13).

## Design

A slot record names a key range, and the stream sends that range's rows as of the record. Which rows the consumer has
is a function of the WAL: `decoding::BackfillTracker` computes it from the slot's requests and from catalog changes,
and each advance stores it for the confirmed LSN. `server::BackfillRequester` only proposes chunks; the tracker
ignores one that is not at the copy's position.

These options were compared on paper, and not built:

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who keeps the position | The reader | The state machine sees no catalog. It would need a record for every new table, and would miss a table that leaves a publication and returns between two records. |
| Rows as of a record | The newest snapshot, minus the later changes | Keeping the snapshot of each record is faster, but does not survive a restart, so the undo would be needed too and would rarely run. When the reader is caught up, its pass covers only a few records. |
| Memory of the undo | It spills into the transactions' temporary index | Several passes over narrower ranges are quadratic. The last chunk of a table is open-ended, so hours of later inserts fall into it. |
| A dropped storage | A marker in the store defers its erasure through the queue of retired values | Deferring every drop would let any lagging slot hold disk space. |
| The xid of a chunk | 2, the frozen xid | A real xid can wait for a reservation, which the slot state machine must not, and needs a record that ends it. Debezium accepts the constant. |
| A limit on unconfirmed chunks | None | They cost the reader a key each, and a consumer that does not confirm retains the WAL anyway. A limit would stall a consumer that confirms only commits behind empty chunks. |
| Local slots | Refused | They have no identity in the WAL, and exist to work without a quorum. |
| A table that joins | A Truncate only if it was selected before | Always truncating needs no memory of former tables, but copies the referencing tables again. |
| `ADD COLUMN ... DEFAULT` | An Update of each row | Sending nothing, the first design, left NULL in a consumer that does not repeat the statement, and another value after `now()`. A resync would empty the consumer's table for days, for the usual online change. |

A shard is one more field of `Slot` ([shards.md](shards.md)).

## Measurements

All processes ran on two cores of a shared 32-core VM, with a load average of 20-96, so the CPU times are more reliable
than the rates. `python3 -m bench.backfill --binary FILE --rows 1000000 --repeats 5` reads 1 million cached rows of about
200 bytes from a standby. The table has the last four rounds. The first directly follows the load, and took up to
15.5 µs per row for `COPY` and 9.1 µs for pgoutput, summed over all nodes.

| Method | MB/s | CPU per row, µs | WAL per row, bytes |
|---|---|---|---|
| `COPY` | 269-304 | 0.61-0.78 | 0 |
| pgoutput | 227-306 | 0.82-1.22 | 1.29 |
| test_decoding | 239-315 | 1.06-1.56 | 1.29 |
| wal2json, format 2 | 181-250 | 1.90-2.82 | 1.29 |

The target of 300 MB/s is therefore reached only in the best rounds. One task reads each range twice, to find its end
and to send it. On a single node, the first delivery took 1.05 s of CPU, and a repetition, which neither plans nor has a
cold cache, 0.37 s. Data beyond the memory, and the effect on orders, were not measured.

| Single node, one run | Time |
|---|---|
| Repeat all chunks after an `UPDATE` of all 1 million rows, which spills the undo; no growth of memory | 4.4 s |
| 300 values of 1 MiB | 0.8 s |
| 5,000 tables of one row, as a stream | 0.45 s |
| The same by polling | 1.3 s |

An ordinary slot drained 500,000 inserts at 255-352 ns per row before the change and 270-310 ns after it (three
alternating runs). Each of its slot records grew by about 22 bytes, because the codec writes the empty fields.

## What went wrong

- The first pipeline counted every request as one of three. A poll then returned three tables, and each advance logged
  all remaining ones: 5,000 tables took 13.6 s of CPU and 57 MB of WAL, against 0.75 s and 6.4 MB now. Small chunks now
  count as a fraction.
- Twelve faults were planted, such as no undo of large transactions, no retention of a dropped storage, and a slot that
  advances over a request by itself. The random test with failovers missed two of the three that it was given: shared
  output during a copy, and an outdated request. Each now has a test of its own. The slot simulation did not reach a
  copy of a copy in 300 seeds, which an integration test covers. All twelve are detected.

## A range that outgrows its LSNs

The padding of a record is fixed before its rows are known. At first, surplus rows shared one LSN, and a consumer that
resumes inside a transaction by that LSN could skip some. Three remedies were considered:

- The primary could bound the new rows by the WAL since the request was planned. A large transaction's commit record
  breaks that bound, and a bulk load would need megabytes of padding for each chunk.
- Readers could count the inserts since then, but that WAL can precede their `restart_lsn`.
- Chosen: the chunk ends at its last LSN. The position then depends on the rows, which every node can repeat. A stream
  that sends the chunk pays nothing. One that skips it, and `pg_replication_slot_advance`, must count its rows.

A chunk of a table that the stream does not select used to cover the whole table without padding. It is now planned like
any other, because a later stream can select the table.
