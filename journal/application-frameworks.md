# What application frameworks need

## Problem

Rails and Sequelize could not connect, and Django's `iterator()` failed outside a transaction. To find the
rest without a build per blocker, one program per framework ran on PostgreSQL 18 with `log_statement = all`,
and the log was replayed on Walshift, past each error. That found every missing statement and relation.

It could not find queries that succeed with another result. So `tests/clients/test_frameworks.py` compares
what each program prints on both servers. Comparing results found two silent faults:

- drizzle-kit saw no indexes, because it joins `pg_index.indclass` to `pg_opclass`, which was empty.
- `ARRAY[...]::oidvector` had the lower bound 1 and so equaled no `proargtypes`. Rails uses that comparison
  to decide whether a uniqueness validation may call `lower`.

## Writes in WITH

None of these options was timed; they differ in their results.

| Option | Outcome |
|---|---|
| A separate plan for each write | A query that two parts read, such as `FOR UPDATE SKIP LOCKED LIMIT 1`, would run twice |
| Run a write when its rows are first read, as PostgreSQL does | A subquery in `SET` could change the row that the outer `UPDATE` has locked and read. Its index entries and external values would then be removed twice. |
| One plan; referenced writes run to their end first, and the others last | Chosen |

The result differs from PostgreSQL's only if two parts write one row and the reader reaches it before it
reads the other part, which PostgreSQL's manual calls unpredictable. Readers see a write as a finished table:
`Usage` does not enter it, because its row variables would make it look correlated, and a correlated WITH
query is evaluated again. Such a statement takes no reservations.

That claim overlooked row locks. `WITH old AS (SELECT ... FOR UPDATE), new AS (UPDATE ... RETURNING *) SELECT
... FROM old, new` returned no row, because `old` ran last, and a lock skips the rows that its statement has
written. Returning the snapshot's version of such a row would miss a commit that the write waited for. So a
locking query runs to its end before a later write of its table, if anything reads it after that write. One
that only the write reads still locks no more rows than the write fetches.

## Held cursors

Keeping the snapshot after the commit would avoid a copy, but the cursor also reads the transaction's write
set and needs its table locks, and an idle client would delay the reclamation of external values. So the
commit stores the remaining rows in a spill file. That file is on one node, so the session cannot move.

## Generated columns

The writer computes them, so the WAL, replay and decoding see ordinary columns. An UPDATE computes only those
whose inputs it assigns. If there is one, it takes no reservation, because a commit applies reservations
without evaluating expressions. An expression that depends on letter case is refused until the migration to
Unicode rules has ended, since that rebuilds indexes but no rows.

## Extensions

Their functions are built in, and the catalog only records the extension in its schema. Defaults and views are
stored as text, so an unqualified call resolves under any search path; qualifying the stored text would have
meant rewriting views. `pg_get_expr` adds the schema when the path lacks it, which `pg_dump` needs.

## COPY encodings

ICU is linked already, but its Windows-1252 table maps the five unassigned bytes to control characters.
`iconv` rejects them, as PostgreSQL does. Each line is converted before its escapes are read, so that `\xc3\xa9`
stays UTF-8 and an error has its line number.
