# Bug: peer secret not replaceable

The peer secret cannot be rotated, so a removed host can still sign tokens and promotions.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
