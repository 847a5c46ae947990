# Bug: valid queries fail

Several valid queries failed.

Listed by a review (a model) of the project's manual, journal and earlier work.

**Fixed.**
- `1 / b = 1 OR true`: an operand that reads no column and cannot fail is evaluated first.
- A failing condition of a `LEFT JOIN` on a unique key whose columns are unused: the join is removed.
- Unused rows of a `NOT MATERIALIZED` query with several references: each reference gets a copy.
- A date after the year 294276 beside a timestamp: in a comparison, its implicit cast yields a value above all
  finite timestamps (`tests/integration/sql_cases/evaluation.sql`).
- Rare zone abbreviations: input accepts PostgreSQL's default set.
- An empty `int2vector` or `oidvector` has one dimension in its binary form. That of an infinite `numeric` was
  already right (`test_binary_form_matches_postgresql`).

**Test.** `tests/integration/sql_cases/condition_order.sql`, and
`test_abbreviation_has_the_offset_of_the_session_zone` in `tests/integration/test_text_values.py`.

**Fixed later.**
- A `NOT MATERIALIZED` query that is correlated or reads another `WITH` query was computed whole. Its copies now
  keep outer variables and share stored `WITH` queries (`condition_order.sql`).
- `pg_get_viewdef` got 0A000 after a rename of a column of `USING` or `NATURAL`. The table now gets column aliases
  (`test_view_definition_survives_a_renamed_join_column` in `tests/integration/test_catalog_definitions.py`).

**Still open.**
- A `NOT MATERIALIZED` query that reads a stored and correlated `WITH` query is computed whole.
- A view with a construct that the printer lacks, such as a row comparison or a join alias, gets 0A000 from
  `pg_get_viewdef` after a rename.
