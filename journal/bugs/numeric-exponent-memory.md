# Bug: numeric exponent memory

A `numeric[]` value of 240 KB, or an `IN` list of 135 KB, with elements such as `1e60000` took more than 1.5
GiB.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** A number is stored as its digits. Array input counted 16 bytes per element, and the binder counted
tokens.

**Fix.** Array input, the binder's constants and the parameters of a Bind message count each parsed value's
size.

**Test.** The cases `numeric array` and `numeric constants`, and `test_expanding_parameters_are_refused`, in
`tests/integration/test_expansion_limits.py`.
