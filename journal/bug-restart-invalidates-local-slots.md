# Bug: restart invalidates local slots

If `--accept-data-loss` was used during an upgrade, every restart invalidates local slots. Polling right after a
switchover can fail with 55006.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no test. The first case needs the binary of 0.1.0. The second did not occur in 58
switchovers beside a poller, 40 of them with polls on all three nodes in turn.
