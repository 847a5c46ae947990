# Bug: upgrade ends tls sessions

On a loopback cluster with `require_ssl`, the switchover of an upgrade from 0.2.0 ends direct sessions.

Found by an independent tester of the session fixes (a model). By reading, a token of cluster version 2 does not
say that its session is direct, so the resumption checks the members' unencrypted link.

The bug is open. `test_tls_session_survives_the_switchover_of_an_upgrade` in `tests/known_issues` shows it.
