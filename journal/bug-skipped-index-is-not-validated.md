# Bug: `CREATE INDEX IF NOT EXISTS` accepts a missing column

Found by an independent tester (a model), who compared the results with PostgreSQL.

**Cause.** An existing name ends the statement before its definition is read.

**Failed attempt.** 30689f6 checked the definition first. Two independent testers of that fix (models) found that valid
statements then failed, if they had an unsupported operator class or expression. That is worse, so it was undone.

The bug is open. `test_skipped_index_is_validated` in `tests/known_issues` shows it.
