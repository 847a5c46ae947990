# Bug: long request reports unknown outcome

A request that spans a checkpoint and a change of primary gets 08007.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/relay/commit_tag.cc`.

The bug is open. It has no expected-failure test yet.
