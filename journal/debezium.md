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

Not run: a table larger than memory, and shards.
