# Bug: regexp result memory

The results of `regexp_matches` and `regexp_split_to_table` exceed `memory_budget`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/functions/regexp_functions.cc`.

The bug is open. It has no expected-failure test yet.
