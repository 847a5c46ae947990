# Bug: failover latency

Killing the primary has paused commits for 522 ms, and reconnecting sessions for 777 ms. The bound is 500 ms.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It depends on the machine and its load, so only the long test runs show it.
