# Bug: uncorrelated subquery runs repeatedly

`UPDATE jobs j ... WHERE EXISTS (SELECT FROM (SELECT ... LIMIT 1 FOR UPDATE SKIP LOCKED) n WHERE n.id = j.id)`
changed three rows instead of one. A subquery `(SELECT gen_random_uuid())` on the inner side of an index join
had a new value for each outer row.

Found by an independent tester of the core (a model).

**Cause.** Each scan of a subquery in `FROM` ran it again, whatever its side effects.

**Fix.** Such a subquery is stored like a [volatile function](correlated-subquery-consumes-changes.md).
Storing it once per statement would break `(SELECT string_agg(...) FROM (SELECT random() ...) s WHERE t.a > 0)`,
which PostgreSQL runs for each row. So a volatile one is discarded whenever a correlated subquery starts that
PostgreSQL does not merge into a join.

**Test.** `test_uncorrelated_locking_subquery_runs_once` and `test_call_counts_match_postgresql` in
`tests/integration/test_volatile_calls.py`.

**Cost.** A stored subquery is read to its end, so it can lock rows that an `EXISTS` would not have reached.

Of 672 generated combinations of nested volatile subqueries, 24 have another count of calls than PostgreSQL 18
has under any of three planner settings. They nest a correlated subquery in `IN`, or have a correlation or a call
that PostgreSQL's planner removes or moves.

## A second attempt

A later comparison had 288 queries that each nest two subqueries around a volatile one. Of those, 97 matched none
of three planner settings.

- `NOT IN` and `ALL` counted as joins, which they never are in PostgreSQL, so even one such level ran too rarely.
  That is fixed (`test_call_counts_match_postgresql`). It corrected 28 of the queries, and 6 others now differ.
- Treating a test as no join if a test inside it reads the outermost row corrected 26 and broke 24. It was
  discarded.
- Ignoring a correlation that skips the direct parent changed no count, because the item is then not stored.

**Given up.** The remaining 75 follow from single steps of PostgreSQL's planner, such as a derived equality or a
`Materialize` node, and the attempts found no rule on the query's form that predicts them. A case of
`test_query_returns_expected_value` shows one.
