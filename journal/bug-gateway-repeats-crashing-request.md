# Bug: gateway repeats crashing request

A gateway retries a request that crashes its node on each new primary, until the quorum is lost.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/logical/change_functions.cc`, `src/sql/functions/character_rules.cc`.

The bug is open. It has no expected-failure test yet.
