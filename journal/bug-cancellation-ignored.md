# Bug: cancellation ignored

Cancellation does not free a regular expression's thread or end a commit's or message's wait for memory. Parsing
can exceed a timeout by 0.8 s.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
