# Bug: window calls disagree on order

Two calls over one window saw different orders of tied rows, or different values of a volatile key, and so
combined columns of different rows.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** Each call had its own sort.

**Fix.** All calls with equal `PARTITION BY` and `ORDER BY` share one `Window` operator, whatever their frames.

**Test.** `tests/integration/sql_cases/condition_order.sql`.
