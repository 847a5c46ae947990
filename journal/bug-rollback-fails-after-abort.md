# Bug: rollback fails after abort

If the primary aborts during a gateway session's `ROLLBACK` or `COMMIT`, the session stays in a failed block.
With two pipelined requests, it ends with 08006. Release 0.2.0 does not have this bug.

Found by an independent tester of the session fixes (a model). By reading, `resume_session` fails a request that
may have crashed the primary, even one that only ends its block.

The bug is open. `test_rollback_succeeds_after_an_abort_of_the_primary` in `tests/known_issues` shows it.
