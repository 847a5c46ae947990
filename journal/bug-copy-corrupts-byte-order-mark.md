# Bug: copy corrupts byte order mark

A leading U+FEFF in a value makes `COPY TO` emit invalid UTF-8, which stops a subscriber.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/copy/format.cc`.

The bug is open. The case `copy-corrupts-byte-order-mark` in `tests/known_issues` shows it.
