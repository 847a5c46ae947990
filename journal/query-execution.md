# Query execution

## Problem

One engine has to serve writes by key at tens of thousands per second, and the joins, subqueries and windows that clients send to `pg_catalog`. Portals and cursors must suspend a query between rows. The options below were compared on paper; none has been timed.

## Operators

| Option | For | Against |
|---|---|---|
| Push rows into callbacks | least code | a suspended portal needs its own stack |
| Iterator classes | suspends for free | each join and set operation is a hand-written state machine |
| C++20 generators (chosen) | suspends for free, reads like a loop | one allocation each time a stream opens |

All operators write into one flat frame of values. A join copies no columns, and a correlated reference is an ordinary variable. Expressions are interpreted from the bound tree, so a plan is immutable and shared between sessions.

## Writes by key

Locking the row without a snapshot read saves a lookup, and never waits for an unconfirmed commit. But with a guard, as in `WHERE id = $1 AND amount > 0`, it waits for rows that PostgreSQL would skip. Always reading the snapshot first is exact, but a transaction that has built on an unconfirmed commit then waits for a quorum round trip while it holds a hot lock.

The choice: lock directly if the key is the whole condition. With a guard, read the snapshot unless that read would wait. The first version also sent all of REPEATABLE READ through the snapshot; that was unnecessary, because `lock_row` makes the same check.

## Plans for simple queries

Fingerprinting the parse tree still pays for the parser. Instead, a lexer replaces literals with parameters, and the resulting text is the cache key. This changes the meaning of `ORDER BY 1`, `-2147483648`, `1e5` and prefixed strings, so such statements are not rewritten. If the rewritten text fails to parse or bind, as with `numeric(10, 2)`, the original runs. Failures are not cached, so those statements are parsed twice.

## Subqueries

Rewriting subqueries to semi-joins needs many cases for NULL. Three run-time mechanisms cover the common ones instead: hashed `IN`, index lookups from an `IN` subquery, and a hash table for an input that a correlated subquery rescans. The last was missing at first, which made `NOT EXISTS` on an unindexed column quadratic.

## Checks

`test_sql_differential.py` with 50 seeds (22,500 queries and 7,600 writes) found no difference from PostgreSQL 15. In a separate sample of 928 generated queries, 555 returned rows, 373 returned none and none failed. That sample also showed that 16 of 272 writes failed on an ambiguous column, a defect of the generator, which was fixed after the 50-seed run.

A 100,000-value `IN` list took 0.5 s and a join of 200 small tables 0.3 s, planning included (one run each, `-O1`, loaded 8-core machine). Join ordering is cubic in the table count.

## Not done

Sorts and hash tables do not spill; a statement fails with 53200 at 1 GiB, and there is no budget across statements. Without statistics, a hash join can build on the larger side.
