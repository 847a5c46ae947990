# Bug: peer secret not replaceable

The peer secret cannot be rotated, so a removed host can still sign tokens and promotions.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. `test_removed_host_does_not_have_the_peer_secret` in `tests/known_issues` shows that a removal
leaves the secret unchanged.
