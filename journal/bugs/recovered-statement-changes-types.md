# Bug: recovered statement changes types

**Found by** an independent tester (a model).

**Symptom.** After a crash between a commit and its response, a statement that the request had prepared could have
other types than the client was told. pgjdbc read the `real` 15 as 1097859072, and a binary 1.5 was stored as
1.0695475e+09.

**Cause.** The next primary sent the logged descriptions, but parsed the text again with the current catalog and
settings. A partly answered request had the same gap for result columns.

**Fix.** A message for the relay precedes each ParseComplete, with the parameter types and a checksum of the
result columns. It is thus part of a logged response, and the relay returns it for a partial one. The next primary
prepares the statement with those types, and gives 0A000 if its columns differ. Logging the whole statement would
have put texts with passwords into the WAL.

**Test.** `test_statement_keeps_the_types_that_its_client_knows` in `tests/integration/test_link_failures.py`.

**Cost.** 16 bytes and the parameter types for each relayed Parse, also in its commit record. It needs cluster
version 3, and for a partial response a gateway of this release.

**A first version** of the fix sent the logged types on to the client when a node recovered a response for its own
direct session. A pipeline fuzzer showed that. Recovery now removes them
(`test_node_recovers_the_response_of_a_session_that_it_takes_back`).

An independent tester of the fix (a model) found two more gaps. The statement was prepared only at its first use,
so a later `TimeZone` changed its literals (`test_recovered_statement_keeps_its_literals`). The message now
[has their zone](recovered-parse-uses-final-settings.md).
And behind a gateway of release 0.2.0, the commit record lacked the
types.

**Below cluster version 3,** the types cannot be logged. A commit therefore logs no response if a Parse of its
request depended on another `search_path`, role or time zone than the committed one, and a lost response then gives
08007 (`test_recovery_in_an_upgrade_needs_the_settings_of_each_parse`). The bug remains there for a partly answered
request, and if a table changes before the recovery, which `test_open_upgrade_bugs.py` in `tests/known_issues` shows.
