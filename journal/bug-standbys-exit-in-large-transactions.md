# Bug: standbys exit in large transactions

In one run with large transactions, two standbys exited without a known cause.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has not been reproduced, so no test shows it.
