# Bug: a constraint misreads a constructed `oidvector`

Found by an independent tester of the SQL fixes (a model).

`CHECK (v = ARRAY[1, 2]::oidvector)` rejects that value, and a unique index with that predicate admits duplicates.

Cause: 50957de gives the cast the lower bound 1 in stored expressions only, and equality includes the bound. In
PostgreSQL 18 the bound is 1 everywhere, and the equality of `oidvector` ignores it.

The bug is open, and no fix has been tried. `test_check_accepts_an_equal_vector` in
`tests/known_issues/test_open_regressions.py` shows it.
