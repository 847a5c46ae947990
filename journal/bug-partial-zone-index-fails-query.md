# Bug: a partial index makes `AT TIME ZONE` fail

Found by an independent tester of the SQL fixes (a model).

A query gets 22023 for a row with the zone `MSK` that a partial index on the same expression excludes.

Cause: since 50957de, `pin_indexed_zone_calls` gives every equal call the index's meaning, which knows only fixed
offsets, also where the query cannot use the index.

The bug is open, and no fix has been tried. `test_partial_index_does_not_affect_other_rows` in
`tests/known_issues/test_open_regressions.py` shows it.
