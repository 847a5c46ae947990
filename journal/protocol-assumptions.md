# What the code assumes about PostgreSQL's protocols

**Problem.** The protocol code had been compared mostly with PostgreSQL 15, and chunked decoding with
nothing but its own tests.

**Method.** A model that had not written the code read it, then sent the same bytes to Walshift and
PostgreSQL 18: about 60 message scenarios, and single-byte mutations of the binary values of 32
types. Where they differed, it read `postgres.c`, `logicalfuncs.c`, `backend_startup.c` and
`be-secure-openssl.c` of REL_18_STABLE, and asyncpg 0.27.

## Wrong assumptions

Each has a regression test. All were seen to fail before the fix.

| Assumption | PostgreSQL | Effect |
|---|---|---|
| `upto_lsn` includes the record that contains it. | It does, but there a change is its own record, and only the commit record emits the transaction. | `get_changes` up to a row's LSN consumed the rest of that transaction. A consumer that peeks, then discards what it has processed, lost changes. |
| Feedback may be read right after any flush. | A client confirms a commit as soon as it has it. | If the commit message caused the flush, the reader's position still preceded it and limited the confirmation. The transaction could arrive again. |
| A stream's input always makes the socket readable. | Input can arrive with `START_REPLICATION`. | It stayed in the buffer, and an early CopyDone hung. |
| Clients need only the SQLSTATE. | asyncpg and pgjdbc recognize a stale statement by the routine field `RevalidateCachedQuery`. | After `ADD COLUMN`, asyncpg's cached `SELECT *` failed instead of being prepared again. |
| A prepared statement stays valid while its column types do. | Names count too. | Rows came under their old names. |
| The unnamed portal may take its snapshot at Execute. | Bind takes it. | It saw the writes of a named portal in between. It now starts before such a portal runs, which costs the usual sequence nothing. |
| A pipeline is one transaction but no block. | Version 18 makes it a block after the first Execute, and `DISCARD ALL` commits at once. | `LOCK` and `DECLARE` were refused, and a later error undid `DISCARD ALL`. |
| A session is idle only after Sync. | A cancel request has no effect during any wait for a message. | After Flush, a late one canceled the next statement. |
| `TimeZone` may be reported as typed. | It reports the canonical name. | Drivers got `asia/tokyo` or `-7`. |
| Every 16 bytes are a finite interval. | The extremes mean infinity. | They were stored as 178 million years. Now 0A000, like the text. |
| Smaller ones | `DEALLOCATE ALL` keeps the unnamed statement; an empty statement keeps its parameters; Describe and Execute in a failed block give 25P02. | |

Protocol 3.2 and SCRAM channel binding were missing, so libpq with `min_protocol_version=3.2` or
`channel_binding=require` could not connect. Both were added.

## Assumptions that held

- Chunked decoding. The comparison of the three plugins with PostgreSQL now has savepoints, and two
  of its three seeds are chunked; it passed unchanged. So did one chunked transaction with cascades,
  upserts, rewrites, truncations and `COPY` that began before its slot existed. Reading found no path
  on which `restart_lsn` passes an open transaction's begin record, or a keepalive passes its commit.
- Implicit transactions, skipping to Sync, suspension of writes, the fields and positions of errors,
  COPY's sub-protocol and binary header, the end of a stream, and the lifetime of a slot's snapshot.
- Valid binary values, apart from two equivalent encodings: an empty `int2vector` or `oidvector` has no
  dimension, and a literal in a record has type `text`. Malformed ones can get another SQLSTATE, and
  redundant fields (an array's flags, the digits of NaN) are not checked.

The deliberate differences are in `docs/sessions.md`, `docs/slots.md` and `docs/decoding.md`.

## Two known weaknesses

| Weakness | Rejected | Chosen |
|---|---|---|
| A function that only PostgreSQL has gave 42883. | 0A000 for every unknown name, which would hide typing errors. | A list of the 360 missing names that are in both `func.sgml` and `pg_proc`, consulted only when no overload exists. |
| 100 values of 10 MB in one select list passed the memory check one by one. | Charging work memory at each allocation: sorts would pay twice, and stored rows could become unreadable. | One counter of the live values of at least 64 KiB, checked when an expression returns one. Smaller values touch no shared state. |
