# Bug: same password ends session

Setting a role's password, even to the same one, ends its sessions at the next change of primary. Release 0.2.0
kept them.

Found by an independent tester of the session fixes (a model). By reading, `compute_password_digest` covers the
verifier, which has a new salt.

The bug is open. `test_session_moves_after_its_password_is_set_again` in `tests/known_issues` shows it.
