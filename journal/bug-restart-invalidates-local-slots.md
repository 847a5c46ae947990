# Bug: restart invalidates local slots

If `--accept-data-loss` was used during an upgrade, every restart invalidates local slots. Polling right after a
switchover can fail with 55006.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
