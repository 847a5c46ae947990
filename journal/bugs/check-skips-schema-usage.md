# Bug: check skips schema usage

A role without `USAGE` on the schema `hidden` could set a sequence in it through
`CHECK (setval('hidden.q', v) > 0)`, if it had privileges on the sequence.

Found by an independent tester of the query fixes (a model).

**Cause.** A stored check needs no `USAGE` when it runs, and its definition did not resolve the name.

**Fix.** The definition of a check resolves its `regclass` literals as the current role.

**Test.** `test_author_of_a_check_needs_usage_on_the_schema_of_its_sequence` in
`tests/integration/test_information_leaks.py`.
