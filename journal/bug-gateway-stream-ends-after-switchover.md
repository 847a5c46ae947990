# Bug: gateway stream ends after switchover

Five seconds after a switchover, streams through gateways fail with 40001.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/session.cc`, `src/server/relay/demotion_policy.cc`.

The bug is open. It has no expected-failure test yet.
