# Catalog versions

## Problem

A decoder needs the schema of every commit in the retained WAL, a snapshot needs the schema of its
LSN, and a transaction needs its own uncommitted DDL. An immutable catalog per version serves all
three without locks. The question was how one version is derived from the last.

## Options

1. Copy the maps and rebuild the hash indexes for each change, sharing only the objects (commit
   4116097). The guess was that DDL is too rare for this to matter. It was wrong: the history keeps
   every version until a checkpoint and all slots have passed it, so loading a schema took quadratic
   time and memory.
2. Keep only differences in the history and build versions on demand. Not built: it bounds the
   memory, but each change still costs the applier time in proportion to the number of tables.
3. Persistent maps with path copying. Debian 12 has no package of immer, so
   `catalog/persistent_map.h` is a treap of about 100 lines. Chosen.

One node, `testing` preset (-O1), a shared 8-core machine under other load, one run each, with N
statements `CREATE TABLE tN (a serial PRIMARY KEY, b text)`:

| N | Copy: server CPU | Copy: resident memory | Treap: server CPU | Treap: resident memory |
|---|---|---|---|---|
| 250 | 0.39 s | 45 MiB | 0.23 s | 25 MiB |
| 500 | 0.99 s | 103 MiB | 0.32 s | 26 MiB |
| 2,000 | 17.7 s | 1,211 MiB | 1.26 s | 34 MiB |

A lookup is now logarithmic instead of one hash probe. That cost was not measured; it occurs once
per decoded row and per `nextval`. Schemas and publications are still copied when one of them
changes, and DROP TABLE still visits every sequence and table to find dependents.

## Expressions as SQL text

Defaults, checks and row filters are stored as text, so the stored format does not depend on the
binder. Text can mean something else in another session, and three cases needed a fix when the DDL
runs: sequence names are qualified, timestamptz constants are converted to UTC, and a string default
gets a cast to the old type when its column's type changes.

## What the comparison with PostgreSQL found

- `DROP CONSTRAINT t_pkey, ADD PRIMARY KEY` named the new key `t_pkey1`.
- `CREATE TABLE` built a second index for a UNIQUE constraint that repeats a key.
- A missing index is 42704, not 42P01.
- wal2json 2.5 ignores `include-typmod` in format 2, and in format 1 omits `pk` under
  REPLICA IDENTITY FULL. Walshift now does the same.
