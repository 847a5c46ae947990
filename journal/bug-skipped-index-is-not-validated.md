# Bug: `CREATE INDEX IF NOT EXISTS` accepts a missing column

Found by an independent tester (a model), who compared the results with PostgreSQL.

**Cause.** An existing name ended the statement before its definition was read.

**Fix.** `TableEditor::add_index` checks the definition first, and then the name. The first version checked
operator classes too. An independent tester of the fix (a model) found that a skipped index with `text_ops`, which is
valid but not supported, then got 0A000. So collations and operator classes of a skipped index stay unchecked.

**Test.** `constraints_and_indexes` in `tests/integration/ddl_cases.sql`.
