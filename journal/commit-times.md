# Commit times in lean WAL

## Problem

A restore to a time must stop between two commits, but only rich records had a time. A lean order
transaction has 67 bytes, and that figure is a target. One session commits every few hundred
microseconds, so "just before the DELETE" needs a finer clock than a millisecond.

## Options

The sizes are computed for 2,000 transactions/s. Only the last option was built.

| Option | Bytes per transaction | Why not |
|---|---|---|
| A full time in each record | 9 | 13% more WAL |
| A time record per millisecond with a commit | 7 | As large, and commits within that millisecond are ambiguous |
| A time record per 100 ms | 0.1 | A restore loses up to 100 ms of acknowledged commits |
| Each archiver notes when it saw an LSN | 0 | Wrong on a standby that catches up, and lost in a crash |
| A later record lists the times of earlier commits | 2 | The last commits before a crash have none, and a target in the outage needs exactly those |
| An offset from the last time record, only while a member archives | 3, or 0 without an archive | Chosen |

## Decisions

The offset has 23 bits of microseconds, or 8.4 s. Its first bit tells it from an entry type, so it
needs no tag. Time modulo 8.4 s would have needed no base, but a process that is paused between
reading the clock and appending would get a wrong time. Instead the append has the condition that the
base is unchanged, which the WAL checks under its mutex. A failed attempt rewrites three bytes.

A restore stops before the first record with a later time, as PostgreSQL does. Each clock is read
before the append, so the result has every commit acknowledged before the target, and none requested
after it.

The primary also appends a time record each second. Without it, a target after the last commit of an
idle cluster could not be told from one beyond the archive. Members report whether they archive, so
that one standby alone can. A target among commits without a time is refused.

Standbys need an approximate time also without an archive, for `pg_last_xact_replay_timestamp()`. A
time record before one commit per 100 ms was tried first. If that commit's record was then damaged,
the time record alone remained as WAL that a forced primary lacks, and became a history conflict. One
commit per 100 ms now has a put of its time instead.

## What failed

Backups now start their WAL at a fresh checkpoint, which cut off the time record that the next
commits referred to. Targets in the first second after a backup were refused. A backup's WAL
therefore starts no later than the last time record.
