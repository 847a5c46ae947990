# Bug: switchover latency

Switchovers with direct sessions have taken 585 ms, 2 s under CPU steal, and once 10 s. The bound is 200 ms. With 0.4.0, one
run of `./run bench --targets T8` had a gap of 474 ms, at the unthrottled peak of about 120,000 commits/s.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It depends on the machine and its load, so only the long test runs show it.
