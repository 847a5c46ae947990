# Bug: cancelled begin commits statement

A cancel request during a change of primary or a link failure can fail a pipelined `BEGIN` with 57014, and the
statement behind it then commits by itself (pgjdbc with `preferQueryMode=simple`). Release 0.2.0 does not have
this bug.

Found by an independent tester of the session fixes (a model). By reading, `QueryProcessor::resume_session`
applies the cancellation to the first repeated message.

The bug is open. `test_cancel_request_does_not_remove_a_pipelined_begin` in `tests/known_issues` shows it.
