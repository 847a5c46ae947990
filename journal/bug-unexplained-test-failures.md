# Bug: unexplained test failures

Listed by a review (a model) of the project's earlier work, and examined by a reader (a model) who wrote none
of these tests.

- **`test_corrupt_source_yields_no_backup`** failed once under load. The likely cause is RocksDB's rewrite of the
  first table file (`bugs/deleted-table-file-not-repaired.md`).
- **Two runs failed the stream checker** (`stream-checker.md`). They remain unexplained, and no test can show the
  cause, because their seeds and slot times were not saved. A step of the wall clock gives their exact message
  with the harness of that time, but that does not show that one occurred. The later change widens only the
  tolerance for `now()`, by the measured step. The fault tests check the start of each slot independently, by
  the monotonic clock (`check_slot_contents`).
- **`test_standby_without_a_primary_is_no_replica`** was changed with release 0.2.0. The old test was wrong: the
  surviving standby may win the election, and `/replica` must then answer 503. The new one switches over in that
  case, and keeps every assertion.
- **`test_order_workload_as_unprivileged_user`** was changed with it. The demonstration needs `load_generator`,
  which is a client of the source tree and no part of the package. The test copies it beside the packaged
  server, which is still the program under test, and keeps every assertion.
