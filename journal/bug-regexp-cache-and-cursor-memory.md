# Bug: regexp cache and cursor memory

The memory budget omits each thread's regular expression cache (32 entries of up to 8 MiB) and the buffers of
suspended cursors.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
