# Bug: array error leaks hidden rows

`CASE WHEN secret >= 'x' THEN ARRAY[...] END` over a view got 54000 exactly if a hidden row passed the test.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** The planner counted `ARRAY[...]` as unable to fail, and so evaluated it before the view's condition.

**Fix.** It now counts as fallible. An `IN` list of plain values stays infallible, because the executor no
longer builds its array. Two more leaks, through 53200, showed in the search for others:
- The hash table of `= ANY ($1)` could exceed the statement's memory. The test now compares each element
  instead.
- `lower`, `upper`, `->` and `->>` get 53200 when large values fill the budget. A condition with one of them
  enters a view only as an index condition.

**Test.** `test_hidden_rows_cause_no_size_error` and `test_hidden_rows_cause_no_memory_error` in
`tests/integration/test_information_leaks.py`.

**Cost.** A condition with one of those four functions no longer moves into a view that has grouping,
`DISTINCT`, `ORDER BY` or a set operation, so it cannot use an index there. Run times, and with them timeouts,
still depend on hidden rows.
