# Bug: select reports unknown outcome

A read-only `SELECT` can get 08007 when its node crashes.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/gateway/output_filter.cc`.

The bug is open. It has no expected-failure test yet.
