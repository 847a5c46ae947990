# Bug: a partial index makes `AT TIME ZONE` fail

Found by an independent tester of the SQL fixes (a model).

A query gets 22023 for a row with the zone `MSK` that a partial index on the same expression excludes.

Cause: since 50957de, `pin_indexed_zone_calls` gives every equal call the index's meaning, which knows only fixed
offsets, also where the query cannot use the index.

Fix: such a call runs `Function::indexed_variant`, which has the index's result wherever the index can compute one, and
asks the session otherwise. That also covers a row that a `CASE` in the index skips.

Cost: an exception for each such row; not measured.

Test: `test_index_does_not_limit_the_zones_of_rows_that_it_skips` in `tests/integration/test_text_values.py`.
