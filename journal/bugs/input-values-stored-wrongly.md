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

A tester of these fixes (a model) found that a POSIX zone such as `CST-8` lost its abbreviation, and that `time`
rejected those without a fixed offset, such as `MSK`. Both are fixed.

## Zone arguments, and types without a zone

`AT TIME ZONE 'CST'` ignored the session's zone, and was 14 hours off in `Asia/Shanghai`. `time`, `timestamp` and
`date` rejected `WIB` in `Asia/Jakarta`.

**Cause.** These functions are immutable, and stored indexes, checks and row filters depend on their results.

**Fix.** `AT TIME ZONE`, `date_trunc` and `make_timestamptz` ask the session's zone first. Those stored expressions
bind a variant that does not, so their results are unchanged, and a session that overrides an index's constant
does not use that index. A plan with such a constant or literal is no longer shared between zones.

**Cost.** Unlike in PostgreSQL, a check means the same in every session, and a stored definition still rejects a
`timestamp` literal with `WIB`. A session whose zone redefines any abbreviation uses no index that takes the zone
from a column.

**Test.** `test_zone_argument_has_the_offset_of_the_session_zone`, `test_only_its_own_zone_knows_a_rare_abbreviation`
and `test_indexes_and_checks_keep_the_usual_meaning_of_an_abbreviation`.

A tester of this fix (a model) prepared a statement in UTC and ran it in `Asia/Shanghai`. Its index then found rows
for which the condition was false. The calls that equal an index's now keep the meaning that they had when the
statement was prepared, as its literals do (`test_prepared_statement_agrees_with_its_index_in_another_zone`).
