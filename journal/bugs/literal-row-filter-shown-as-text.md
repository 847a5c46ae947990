# Bug: a literal row filter is shown as text

With the row filter `WHERE ('t')` or `WHERE (NULL)`, each initial copy of a subscriber got 42804.

Found by an independent tester of clients and connectors (a model).

**Cause.** The stored text had no type, so `pg_get_expr` printed the literal as `text`.

**Fix.** Such a filter is stored with a cast to `boolean`. An existing one must be set again.

**Test.** `test_subscriber_can_copy_with_a_literal_row_filter` in `tests/integration/test_stored_expressions.py`.
