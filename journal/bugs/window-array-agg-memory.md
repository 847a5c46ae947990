# Bug: window array agg memory

`array_agg(...) OVER ()` over 400,000 values of 5 KB took more than 1.5 GiB.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** The window operator charged its partition, but not the state of an aggregate.

**Fix.** It charges that state as grouping does, and releases it when the frame restarts.

**Test.** The case `window aggregate` in `tests/integration/test_expansion_limits.py`.
