# Bug: standby fault latency

On 8 cores, standby faults have delayed commits by up to 462 ms. The bound is 200 ms.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It depends on the machine and its load, so only the long test runs show it.
