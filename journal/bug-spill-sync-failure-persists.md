# Bug: spill sync failure persists

After one sync error in `spill/`, all large transactions fail.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/spill_directory.cc`.

The bug is open. It has no expected-failure test yet.
