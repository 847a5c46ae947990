# Bug: cancellation ignored

Cancellation does not free a regular expression's thread or end a commit's or message's wait for memory. Parsing
and the compilation of a pattern could exceed a timeout by 0.8 s.

Listed by a review (a model) of the project's manual, journal and earlier work.

**Fixed.** A pattern above 64 KiB is compiled on another thread, and an interrupt ends the wait for it.
`test_compilation_of_a_pattern_obeys_statement_timeout` in `tests/integration/test_expansion_limits.py` shows it.
A commit's wait for row memory ignored all but fatal interrupts, although it precedes the commit record. A
cancellation now rolls the transaction back (`test_commit_that_waits_for_row_memory_can_be_cancelled` in
`tests/integration/test_session_memory.py`).

A large client message waits for memory before it is read, and that wait ignored cancellation because no statement
ran yet. A cancel request now ends it: the session discards the message in small pieces and answers it with 57014.
A cancel request from before the wait, while the session was idle, has no effect
(`tests/integration/test_message_memory_waits.py`).

**Still open.** RE2 and libpg_query have no way to stop a call, so a cancelled search keeps its thread and
parsing overruns a timeout.

With a timeout of 0.3 s, an `IN` list of 2 MB took 2.1 s of CPU time in one run.
`test_parsing_obeys_statement_timeout` in `tests/known_issues` shows the overrun.
