# Bug: repeated parse changes types

If the primary crashes during a request that has prepared a statement under `SET LOCAL search_path`, the
statement can get other parameter types, and binary parameters are stored wrongly. Release 0.2.0 does not have
this bug.

Found by an independent tester of the session fixes (a model). By reading, `repeat_statement_change` parses the
text again outside the lost transaction.

The bug is open. `test_statement_keeps_its_parameter_type_after_a_move` in `tests/known_issues` shows it.
