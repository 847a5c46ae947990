# Bug: an index key ignores its guard

`WHERE id = 1 OR ($1 ~ '^[0-9]+$' AND id = $1::int)` got 22P02 for `'abc'` if `id` had an index.

Found by an independent tester of clients and connectors (a model). 0.2.0 has the bug too.

**Cause.** The planner took each branch's key out of its conjunction, and the scan computed all keys first.

**Fix.** A key that can fail is not used if its conjunction has an operand that reads no column. With
other guards, PostgreSQL can fail too.

**Cost.** Such a query scans the table, unless another condition has an index.

**Test.** `tests/integration/sql_cases/condition_order.sql`.
