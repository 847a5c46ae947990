# Bug: relay error inside message

A relay that stops in mid-message corrupts that message: a client reads wrong rows, or a consumer a wrong LSN,
and so skips transactions.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/gateway/relay.cc`, `src/gateway/gateway.cc`, `src/server/client.cc`.

The bug is open. It has no expected-failure test yet.
