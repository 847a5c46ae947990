# Bug: removed node serves stale data

A node that is removed while unreachable keeps running and serves stale data.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/replication/peer_network.cc`.

The bug is open. It has no expected-failure test yet.
