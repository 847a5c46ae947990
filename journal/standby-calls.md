# `WAIT FOR LSN` and advisory locks on a standby

## Problem

Connectors make two calls on a standby that work on PostgreSQL 19, and failed here with 42601 and 0A000.

## Parsing `WAIT FOR LSN`

libpg_query 15 does not know the statement.

| Option | Verdict |
|---|---|
| A parser of its own, before libpg_query | Needs its own string, option and error handling, and must split queries of several statements |
| Rewriting it to a function call | Takes a snapshot, gives the wrong command tag, and shifts error positions |
| Overwriting its three keywords with `COPY lsn TO` | Chosen. The option grammar is the same and every offset stays. The lexer excludes COPY's other clauses. |

The wait uses the watermarks of replay and flush, and checks the node's role every 50 ms. PostgreSQL refuses a standby
mode on a server that was never promoted; here every primary was elected, so a reached LSN succeeds. PostgreSQL's
refusal of a wait while locks are held is not needed, because replay takes no locks.

## Advisory locks

| Option | Verdict |
|---|---|
| Forward the lock to the primary | Excludes across nodes, but a failover would end a stream that otherwise survives it |
| Local locks for every session, as in PostgreSQL | An application whose connection reaches a standby would believe that it excludes everyone |
| Local locks for replication connections only | Chosen. The slot already has one holder in the cluster, and the lock only queues connectors. |

The standby's table is separate from a term's. A promotion therefore ends the holders, as a demotion does on the
primary; otherwise two sessions of one node could hold the same lock. Transaction-level locks belong to a transaction's
write state, which a standby lacks, and stay refused.

## Failure

The first test produced WAL with `pg_logical_emit_message`, and hung: without a slot, that message is not logged.
