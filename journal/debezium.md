# Running the real Debezium

## Problem

The most used consumer had never run against the server. `DebeziumSequence.java` repeats its calls, but cannot show
what its restart logic, type registry or incremental snapshots do with the answers.

## Options

| Option | Result |
|---|---|
| Kafka Connect with a broker | Not tried: two more servers for the same connector code |
| The embedded engine, 3.7.1, from Maven | Chosen. 73 jars, 39 MB. With an empty local repository the download takes 18-24 s, beside the compilers. |

Maven only copies the jars. The one Java file runs from source, as the other clients' do.

## What it found

No server bug. The events for 22 data types, with schemas, defaults, a key update, a table without a key, a schema
change, a message and a truncation, equal those from PostgreSQL 15. The four tests take about 35 s in total, at a load
average of 80-160 on 32 cores. Three passed 10 of 10 runs there; for the fourth, see the first wrong guess.

- The manual said that read-only incremental snapshots need the primary. They work on a standby, also while the
  primary is killed.
- A backfill needs only three properties. After a crash inside a chunk and a failover, Debezium repeats at most one
  of its batches, which depends on the rows' distinct LSNs.

## Wrong guesses

- A signal file would be the natural way to request a read-only snapshot. In 1 of 10 runs Debezium skipped the table
  with "This ResultSet is closed": its signal thread and its stream thread were both reading a chunk on one JDBC
  connection. A signal table is handled on the stream's thread; with it, 25 of 25 runs passed, at a load of 40-50.
- `database.hostname` would take pgjdbc's list of hosts. Debezium validates it as one name, so the recipe uses a
  gateway.
- An orderly stop would be clean. Under load, the engine's `close` can race with its poll loop and log a
  `RejectedExecutionException`. The test therefore forbids duplicates across a switchover, but not across a restart.
- Changes could be sent without waiting. Debezium reads the current catalog when it decodes a Relation message, so a
  later `DROP COLUMN` raced with it ("optionality could not be determined").
- SIGKILL would do for a crash. It could hit the write of the offset file, which would test Kafka Connect's file
  store. That was reasoned, not observed; the engine now halts itself after a given number of events.

## A large table, and shards

`python3 -m bench.debezium load|shards` ran once each, with the testing build (`-O1`, assertions), on 24 cores of a 32-core
VM that other work overloaded. After each run, every row of the five tables is compared with the applied events.

| Run | Load average | Result |
|---|---|---|
| `load --budget-mib 32`, beside an offered 500 transactions/s, with the primary killed twice | 152-163 | 1,458,888 parcels; 1,603,060 events in 80 s, at 46 µs of Debezium's CPU time each. No insert or delete was repeated, and the tables were equal. |
| `shards --seconds 10`: eight connectors on three standbys | 237-238 | pgbench reached only 7,254 of 20,000 transactions/s. The lag had a median of 0.2 s and a maximum of 1.9 s, and the streams ended 0.1 s after the load. All 340,009 events applied strictly, and each shard had exactly its rows. |

- Only `memory_budget` was limited, not the page cache, so the load shows bounded memory but not the disk's speed. The
  table had 320 MiB of values, ten times the budget, but compression stored them in 215 MiB, and a node's resident memory
  peaked at 103 MiB. The benchmark now adds rows until the stored size is ten times the budget.
- **That eight shards keep up with 20,000 transactions/s is not shown.** Debezium took 289 µs of CPU time per transaction,
  after 1,001 µs in the first ten seconds. At that cost the connectors alone need six cores.
- No server bug appeared. The benchmark at first waited forever for `backfill_state = 'done'`: the last table is empty, and
  Debezium confirms its chunk only with a later transaction. It now emits messages while it waits.
