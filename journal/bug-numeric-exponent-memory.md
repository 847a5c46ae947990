# Bug: numeric exponent memory

Parsing `numeric` values with large exponents exceeds `memory_budget`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/types/text_input.cc`, `src/types/binary_format.cc`.

The bug is open. It has no expected-failure test yet.
