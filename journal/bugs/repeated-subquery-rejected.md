# Bug: repeated subquery rejected

A subquery of the select list that was repeated in `GROUP BY` got 42803, and in the `ORDER BY` of `SELECT
DISTINCT` 42P10.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** Subqueries were compared by address.

**Fix.** `binder/equality.cc` compares them structurally, and pairs the variables and `WITH` queries that each
defines. Equal aggregates are not merged if such a subquery is volatile.

**Test.** `tests/integration/sql_cases/condition_order.sql`.
