# Bug: resumption ignores require ssl

A session can be resumed without TLS despite `require_ssl`.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
