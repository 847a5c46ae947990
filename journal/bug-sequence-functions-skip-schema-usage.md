# Bug: sequence functions skip schema usage

A role without `USAGE` on a schema can call sequence functions on its sequences.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/system/function_privileges.cc`, `src/sql/functions/object_names.cc`.

The bug is open. It has no expected-failure test yet.
