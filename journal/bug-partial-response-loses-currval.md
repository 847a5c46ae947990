# Bug: partial response loses currval

If the primary crashes during the response to a request that has called `nextval`, `currval` then returns an
older value. Release 0.2.0 gave 08007.

Found by an independent tester of the session fixes (a model). By reading, sequence values reach the relay only
in resume points.

The bug is open. `test_currval_is_not_stale_after_a_partly_answered_request` in `tests/known_issues` shows it.
