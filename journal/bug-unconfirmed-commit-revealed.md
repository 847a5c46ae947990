# Bug: unconfirmed commit revealed

A row count, or `nextval` inside `CASE`, can depend on a commit that a failover then discards.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/sql/functions/registry.cc`.

The bug is open. It has no expected-failure test yet.
