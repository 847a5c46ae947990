# Bug: checks never run

The two-hour soak, random `hung_disk` faults, and ThreadSanitizer on relays, gateways, warming and degraded
primaries have never been run.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It concerns the checks themselves, so no test shows it.
