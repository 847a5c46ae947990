# Bug: condition runs before guard

`a / b > 1 AND b <> 0` got 22012 in `ON` or in parentheses, and `n.kind = o.kind AND n.reference::int = o.id`
got 22P02.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** Only the top `AND` of `WHERE` and `HAVING` was reordered, and hash tables computed their keys for all
rows.

**Fix.** Conjunctions are flattened, and the planner orders the conditions of each step, from whichever clause
they come. If a hash key or probe raises a data exception, the join evaluates its whole condition on each pair
of rows instead. Hashing only infallible keys would have made every join on `a.x + 1 = b.y` quadratic.

A tester of that fix (a model) found that `a.id = b.id AND a.id = 2` did not guard a condition on `b`. The rewriter
now derives `b.id = 2` for a scan that has a condition that can fail, or that a volatile call reads.

**Test.** `tests/integration/sql_cases/condition_order.sql`.

**Cost.** A join that used to fail on a key now takes quadratic time. The key of an index lookup, and a hash key
with a subquery, are still computed before other conditions on that table, as in PostgreSQL.

An independent tester of the clients (a model) reduced three generated joins that get 22012, unlike in
PostgreSQL and 0.2.0. From reading, `merge_conjuncts` runs a division in `ON` before `abs(a) > 0` or an `EXISTS` in
`WHERE`, and a computed column does not count as a guard.

More rules for the order would only imitate PostgreSQL further. `evaluate_conditions` now defers a data exception
until the other conditions of its step have accepted the row, which fixes the first for any order. A row without an
error costs the same. The order still matters for speed, since each deferred error is a C++ exception.

Open: a guard in a later step, such as the semi-join of an `EXISTS`.
