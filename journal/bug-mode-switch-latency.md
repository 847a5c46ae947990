# Bug: mode switch latency

During mode switches, commits have taken 249 ms, and 473 ms on IOPS-limited disks, where a sync probe also
stalls nodes every 30 s. The bound is 200 ms.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/wal/sync_pacer.cc`.

The bug is open. It depends on the machine and its load, so only the long test runs show it.
