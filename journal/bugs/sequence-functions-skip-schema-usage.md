# Bug: sequence functions skip schema usage

`nextval`, `currval` and `setval` worked without `USAGE` on the sequence's schema.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** A `regclass` name was resolved without a check, and the functions checked only the sequence.

**Fix.** The name of a sequence needs `USAGE`. A name that is resolved at run time is checked then. Roles share
plans, so a literal becomes a required privilege of the plan. As in PostgreSQL, a stored default and an OID need
no `USAGE`.

The same code removed a view's entry instead of the target's from the required privileges, which gave `WITH old
AS (TABLE view) INSERT ...` a spurious 42501. That is fixed too.

**Test.** `test_name_of_a_sequence_needs_usage_on_its_schema` and
`test_table_that_a_view_also_reads_needs_no_select_for_an_insert` in
`tests/integration/test_information_leaks.py`.
