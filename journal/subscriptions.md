# Subscriptions

Walshift had no online way in. A subscriber must survive a failover on either side without a lost or
repeated transaction, and should apply 40,000 transactions/s of the mix.

## Where the state lives

| Option | Outcome |
|---|---|
| Catalog objects | Rejected on paper. Each commit would make a catalog version and invalidate every plan. |
| An ordinary table | Rejected on paper. Publications, decoders, `pg_dump` and the system catalogs would each need an exception. |
| Plain keys in a storage that no catalog lists | Chosen. They commit with the rows, and decoders already ignore them, like index entries. |

The chunk stager takes an unknown storage id for one that the transaction has created: it writes it
without staging, and erases all of it on an abort. A crash in a large applied transaction would have
deleted every subscription. The stager now knows the id, and a test crashes at that point.

A worker locks its subscription only just before a commit, and checks the definition's revision there.
`ALTER SUBSCRIPTION` therefore never waits for a copy, although it restarts an unfinished one.

## The copy

All new tables share one exported snapshot, and each stores that snapshot's LSN with its rows. The stream
starts afterward and omits a table's earlier transactions. That needs no catch-up handshake between
workers. The price is that the stream waits during a later copy.

Each table is one transaction. Committing ranges would allow parallelism within a table, but the snapshot
is gone after a failover, and the committed ranges could not be told from local rows to delete them. This
was not built; a table is thus limited by `max_transaction_size`.

## Gaps

Only a stored LSN is confirmed, so a PostgreSQL slot that is ahead of it proves a gap. A Walshift slot also
advances by itself over slot records, so there the check would give false alarms, and is omitted.

The first version ran defaults as the table's owner but with unrestricted sequence functions, because their
privilege checks are added by the server and not by the SQL engine. A test found that.

## Speed

On an overloaded 8-core machine, the testing build's apply thread took 11.5 µs of CPU per transaction. A
commit also waits for the quorum and for replay, so during a backlog the next batch starts as soon as the
previous one is appended. That overlap's own gain was not measured.

On 32 cores, in three runs of `bench.subscription` with PostgreSQL 18, in transactions/s:

| Consumer | 1 | 2 | 3 |
|---|---|---|---|
| Walshift, with a 200 µs pause between reads | 37,033 | 59,413 | 38,847 |
| PostgreSQL, `synchronous_commit = on` | 1,058 | 977 | 1,114 |
| PostgreSQL, `synchronous_commit = off` | 43,274 | 41,926 | 43,495 |
| `pg_recvlogical` to `/dev/null` | 32,557 | 30,372 | 32,341 |

The consumer that does nothing was slower than either fast subscriber, which points to the publisher: it
makes one `send` per message, and an eager reader turns each into a TCP segment. The guess that a 200 µs
pause would prevent that was wrong. With a reader that discards one-row transactions, on the overloaded
machine, in two runs:

| Pause between reads | None | 200 µs | 2 ms | 10 ms | 30 ms | 2 ms, 64 KB receive buffer |
|---|---|---|---|---|---|---|
| Publisher's system time per transaction, µs | 4.2-5.3 | 8.0-9.3 | 7.8-10.7 | 3.5-4.5 | 3.7-3.8 | 3.0-3.2 |
| Thousands of transactions/s | 70-80 | 46-60 | 42-54 | 74-96 | 82-87 | 76-82 |

A small buffer would limit distant publishers, so the pause is now 10 ms. In three alternating runs of the
mix there, the publisher's system time fell from 4.6-5.5 to 3.7-5.0 µs, and the rates (22,300-27,100 and
24,500-33,600) overlap. On 32 cores, Walshift then applied (`2f34b4c:journal/runs-0.2.0-loopback.md`) 55,886-88,015.
