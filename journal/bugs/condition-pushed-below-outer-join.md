# Bug: condition pushed below outer join

With `WHERE o.id <> coalesce(i.order_id, 0)` over a `LEFT JOIN`, matched rows looked unmatched, and a `DELETE`
removed three rows instead of one.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** `rejects_nulls` in `planner/pushdown.cc` accepted a comparison with any bare column, even one of the
preserved side. A copy of the condition then filtered the nullable side.

**Fix.** The bare column must belong to the nullable side, including its nested joins, unless the condition does
not read that side at all.

**Test.** `tests/integration/sql_cases/condition_order.sql`.
