# At-least-once delivery through the SQL functions

## Problem

`pg_logical_slot_get_changes` committed its advance and then sent its rows, as PostgreSQL does. A switchover
ends SQL sessions, so it lost the rows of each call that was between those two steps. So did a crash, a closed
connection, an error later in the same query, and a cursor that was not read to its end. Directed tests lost
rows in all ten such cases.

## Options

The rejected options were compared on paper, not built.

| Option | Result |
|---|---|
| Let a switchover wait for running calls | Does nothing for a crash. |
| Advance after `send` returns | The rows may still be in the server's send buffer, which dies with its machine or a reset. |
| Advance when the session's next message arrives | A pooled session may send none, and another session would repeat the rows. |
| Advance when `SIOCOUTQ` is 0 after ReadyForQuery | Chosen. Linux has no event for it, so the session polls, from 0.1 ms up to 5 ms, and wakes on input. |

With the last option the client has its response before the advance exists, and a delayed ACK prolongs that
interval. Its next call, on any node, would get 55006.

| How other sessions learn to wait | Result |
|---|---|
| Wait briefly for every holder | Slows each real 55006, and any short timeout fails under load. Used only at cluster version 1. |
| Mark the acquisition as a SQL function's | `pg_replication_slots` must wait too, and would do so during a long peek. |
| Log "release pending" just before ReadyForQuery | Chosen. A call with rows writes four records instead of three, of which its response waits for two. |

A call without rows has nothing to lose and advances at once.

A portal that the client closes early first counted as delivered. Discarding its advance looked safer, but a driver
that fetches one value sends Execute with a limit of 1 and then Sync, so `SELECT count(*)` would never consume.
[slot-audit.md](slot-audit.md) replaces that rule.

## The lag of an idle consumer

A confirmation is a WAL record, which a keepalive reported and the consumer confirmed, once per second for ever.

| Option | Result |
|---|---|
| Hide trailing slot records from `pg_current_wal_lsn()` | A client that waits for that LSN on a standby would no longer see the slot change. |
| Let an advance confirm its own record | Two consumers still wake each other. |
| Advance every slot that has nothing to deliver | `pg_replication_slot_advance(slot, pg_current_wal_lsn())` would fail, because its own acquire record moves the slot past the target. |
| Advance a held slot over adjacent slot records once its consumer has confirmed a keepalive | Chosen. A consumer that confirms only commits keeps exactly the position that it gave. |
