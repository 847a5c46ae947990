# Bug: weakened checks

The fault checker accepts many SQLSTATEs unconditionally and excuses a once-corrupt node for the whole run. The
consumer memory, format, simulator and ThreadSanitizer checks also have exemptions that can hide bugs.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
