# Slots and chunked transactions

**Problem.** A large transaction enters the WAL as a begin record, chunks and a commit record, between
other records. Slots had assumed one record per transaction: a position was also the restart point,
and row filters and the SQL functions buffered a transaction's output.

## Decisions

The rejected options were compared on paper, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Who knows the open transactions? | The applier's snapshot. The simulator would not cover it. | The slot state machine, in its checkpointed state. It retains their WAL even without a slot, because one can be created before they commit. |
| What if the only creation is cancelled while lean chunks hold the barrier? | Finish the switch. Writers would stay rich for the whole commit. | Lift the barrier and clear the flag, without a status record. |
| How are chunks decoded? | A reorder buffer that spills. | Skip them, and read them again at the commit record, in steps of 256 KiB. Between steps a stream runs its timers and a SQL function returns rows. |
| How does a row filter's error precede the Begin? | Buffering the output, as 48440ce does. | A dry run, if the stream has a filter or the transaction changes the catalog. |
| What if the slot is invalidated inside a transaction? | No hold, which ends the stream partway; or an unlimited one, with which a stalled consumer fills the disk. | A hold for the transaction, which expires 30 s after the invalidation. |
| wal2json format 1 | Sending its one message in pieces. The protocol's 32-bit length would still limit it. | 54000 before any output, when the message exceeds the work memory. |

## Memory and time

A 10-million-row UPDATE began in lean mode and committed after the slots were created. Each consumer
read it on the restarted cascading standby, and counted the expected number of messages. One run on a
quiet 8-core VM; memory is the growth of that node's anonymous memory.

| Plugin | pg_recvlogical | `count(*)` of the SQL function |
|---|---|---|
| pgoutput | 17.4 s, 2.5 MiB | 4.6 s, 26 MiB |
| pgoutput with a row filter | 20.4 s, 0.3 MiB | 7.7 s, 24 MiB |
| test_decoding | 21.0 s, 0.9 MiB | 4.8 s, 25 MiB |
| wal2json format 2 | 18.4 s, 0.9 MiB | 11.9 s, 26 MiB |
| wal2json with `write-in-chunks` | 17.7 s, 0.3 MiB | 11.2 s, 24 MiB |

## Simulation

Each of these temporary mutations of `state_machine.cc` failed the random simulation (dc2c918):

| Mutation | First seed | Violation |
|---|---|---|
| Append the on record before the barrier is complete | 0 | a lean transaction follows an on record |
| A new slot restarts at its position | 0 | a valid slot restarts after a chunk that it needs |
| An open transaction retains no WAL | 0 | a valid slot lost its WAL |
| A restart forgets the open transactions | 3 | a valid slot restarts after a chunk that it needs |
| A term start does not end them | 3 | a node is rich or retains WAL without a slot |
| An abandoned activation leaves the barrier set | 109 | writers are rich without a slot |

The first long run failed at seed 838,909 with "a command never completed". The bug was in the
simulator. Before its convergence check it ended one chunked commit per round, and those of a deposed
term append nothing, so three rounds looked idle while a lean one still held the barrier. It now ends
all of them (f523734), and that seed passes on the same code.

On f523734, seeds 0 to 1,000,001 and the exhaustive search passed. A slot started inside a chunked
transaction 5.7 million times, a node restarted from a checkpoint inside one 1.0 million times, a
failover aborted one 969,000 times, and an incomplete barrier was lifted 233,000 times.

## Details of the implementation

A transaction that entered the WAL as chunks is sent at its commit record, by reading the chunks again in
constant memory. Streams send keepalives meanwhile. Those repeat the consumer's confirmed LSN, because drivers
confirm a keepalive's LSN by themselves.

`pgoutput` reads a transaction twice if a row filter or DDL is involved, so that a filter's error precedes
the Begin.
