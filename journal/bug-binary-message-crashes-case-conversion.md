# Bug: binary message crashes case conversion

Applying `lower` or `ILIKE` to a decoded binary message crashes the node.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/logical/change_functions.cc`, `src/sql/functions/character_rules.cc`.

The bug is open. It has no expected-failure test yet.
