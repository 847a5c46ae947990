# Bug: binder memory

A long `INSERT` into a table with a large default, `GROUP BY 1, 1, ...` of a large expression, and constants for
a `character(10000000)` column each took more than 1.5 GiB.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** The binder copied or padded them without a charge.

**Fix.** Each copy, and the growth of a constant in a cast, is charged like the expansion of `*`.

**Test.** The cases `default`, `group key` and `padding` in `tests/integration/test_expansion_limits.py`.
