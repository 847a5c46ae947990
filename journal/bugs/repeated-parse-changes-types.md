# Bug: a repeated Parse infers other parameter types

Found by an independent tester of the relay's fixes (a model). No release had it. A statement that was
prepared and described in a lost transaction was parsed again without that transaction's `search_path`, and a
binary 1.5 was stored as 1.0695475e+09.

Cause: the fix for needless 08007 errors treated a parameter description as a partial result. Fix: the statement
[keeps its types](recovered-statement-changes-types.md). Before cluster version 3, such a request gets 08007
in a crash, as in 0.2.0.

Test: `test_statement_keeps_the_types_that_its_client_knows` in `tests/integration/test_link_failures.py`.
