# Bug: a view definition shifts column aliases

After an unused column of `a` was dropped, `pg_get_viewdef` of `SELECT code FROM a x (other, code)` returned a query
that failed or read the next column.

Found by an independent tester of the query fixes (a model).

**Cause.** The printer listed an alias for each column that the table had when the view was created.

**Fix.** It omits dropped columns, and gives a renamed or added one a name that no alias has.

**Test.** `test_view_definition_keeps_its_column_aliases_valid` in `tests/integration/test_catalog_definitions.py`.
