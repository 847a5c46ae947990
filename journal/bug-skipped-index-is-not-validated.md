# Bug: `CREATE INDEX IF NOT EXISTS` accepts a missing column

Found by an independent tester (a model), who compared the results with PostgreSQL.

**Cause.** An existing name ended the statement before its definition was read.

**Fix.** `TableEditor::add_index` checks the definition first, and then the name.

**Test.** `constraints_and_indexes` in `tests/integration/ddl_cases.sql`.
