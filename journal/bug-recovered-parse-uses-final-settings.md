# Bug: a recovered Parse uses its request's final settings

Found by an independent tester of the relay fixes (a model). A request prepared an `INSERT` with a `timestamptz`
literal, changed `TimeZone` and committed, and its response was lost. The next execution stored a time 9 hours off.

Cause, by reading: `repeat_parse` runs after the commit's settings have been imported. It also waits for table
locks, which delays the response of the committed request, even after a cancel request.

The bug is open, and no fix was tried. The tester suggests logging `TimeZone` and `DateStyle` with the statement's
types. `tests/known_issues/test_open_session_bugs.py` shows the wrong time.
