# Bug: `date_trunc` gives a dynamic abbreviation a fixed offset

Found by an independent tester (a model), who compared the results with PostgreSQL 18.

In `Europe/London`, `date_trunc('year', ..., 'BST')` was an hour off. So was a summer day of 2005 with `MSK`.

**Cause.** `date_trunc` used the abbreviation's offset, as `AT TIME ZONE` does. PostgreSQL uses the whole zone there if
that zone has used the abbreviation with several offsets, or for both standard and daylight saving time.

**Fix.** `is_dynamic_abbreviation` applies that rule. Stored expressions know only fixed offsets, and are unchanged.

**Cost.** Such an abbreviation counts as redefined. Sessions in `Europe/London` and `Asia/Seoul` now use no index that
has theirs or takes the zone from a column.

**Test.** `test_truncation_follows_the_zone_of_a_dynamic_abbreviation` and
`test_truncation_with_a_dynamic_abbreviation_uses_no_index` in `tests/integration/test_text_values.py`.
