# Bug: input values stored wrongly

Three inputs were stored differently than in PostgreSQL 18.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

| Input | Cause | Fix |
|---|---|---|
| `CST` in `Asia/Shanghai` | A fixed table of abbreviations | The session zone's own come first |
| An empty header line | It was skipped, so the first row was the header | The first line is the header |
| `interval day DEFAULT '3'` | A type change cast it to plain `interval` | The cast keeps the field |

The plan cache took a literal with an abbreviation for one with an offset, and shared it between zones. It no
longer does.

**Test.** `test_abbreviation_has_the_offset_of_the_session_zone`, `test_copy_drops_no_row` and
`test_interval_default_keeps_its_value_in_a_type_change` in `tests/integration/test_text_values.py`.

`AT TIME ZONE 'CST'` still ignores the session's zone, unlike in PostgreSQL 18. It is immutable, so stored
indexes and checks depend on its result.

A tester of these fixes (a model) found that a POSIX zone such as `CST-8` lost its abbreviation, and that `time`
rejected those without a fixed offset, such as `MSK`. Both are fixed. `time`, `timestamp` and `date` still reject
an abbreviation that only the session's zone has, such as `WIB`: their input is immutable here, so a stored
definition with such a literal would fail in other sessions.
