# Bug: an outer guard follows a set-returning call

`SELECT id FROM (SELECT * FROM orders, jsonb_array_elements(items)) s WHERE jsonb_typeof(items) = 'array'` got
22023 if one row was no array.

Found by an independent tester of clients and connectors (a model). 0.2.0 has the bug too.

**Cause.** A condition that can fail runs after a whole view or subquery, and this one counted as such.

**Fix.** `json_typeof` and `jsonb_typeof` cannot fail. Any other such condition without a subquery is copied to the
lateral functions whose source rows decide it, as it [already was](bugs/outer-condition-consumes-changes.md) to
volatile ones.

**Cost.** Such a condition is evaluated once more for each call.

**Test.** `tests/integration/sql_cases/condition_order.sql`.

**Still open.** A condition that can fail, such as `LIKE`, still follows a set-returning call in the select list of
a subquery. A case of `test_query_returns_expected_value` shows that.
