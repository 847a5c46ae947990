# Bug: regexp result memory

100 cursors over `regexp_matches` or `regexp_split_to_table` of a 1 MB text took more than 1.5 GiB or 900 MiB.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** Both functions kept all their rows without a charge.

**Fix.** Their rows count against the work memory from 256 KiB on. `string_to_table` now produces its rows on
demand.

**Test.** The cases `matches` and `parts`, and `test_cursors_over_a_split_text_keep_no_rows`, in
`tests/integration/test_expansion_limits.py`.

**Cost.** A result above 256 KiB gets 53200 while others hold all work memory.
