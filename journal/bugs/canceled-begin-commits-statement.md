# Bug: a canceled BEGIN lets the next statement commit

Found by an independent tester of the relay's fixes (a model). No release had it. pgjdbc in simple mode sends
BEGIN and an INSERT together. A cancel request during a move failed the BEGIN, and the INSERT committed by
itself, although the driver reported 57014.

Cause: the fix for lost cancel requests failed the first repeated message, whatever followed it. Fix: it fails the
first statement that is not transaction control. An earlier fix ended the session instead.

Test: `test_canceled_begin_does_not_commit_its_pipeline` in
`tests/integration/test_link_failures.py`.
