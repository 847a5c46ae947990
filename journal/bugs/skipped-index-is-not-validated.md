# Bug: `CREATE INDEX IF NOT EXISTS` accepts a missing column

Found by an independent tester (a model), who compared the results with PostgreSQL.

**Cause.** An existing name ends the statement before its definition is read.

**Failed attempt.** 30689f6 checked the definition first. Two independent testers of that fix (models) found that valid
statements then failed, if they had an unsupported operator class or expression. That is worse, so it was undone.

**Fix.** The definition is read, but of its errors in classes 0A and 42 only a missing column (42703) is raised.
The others can come from a function, type or operator class that only PostgreSQL has.

**Test.** `constraints_and_indexes` in `tests/integration/ddl_cases.sql`.
