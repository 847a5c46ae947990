# Bug: refresh publication omits table

With the documented connection string, a subscriber's `REFRESH PUBLICATION` can miss a table without an error.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/system/publication_catalogs.cc`.

The bug is open. It has no expected-failure test yet.
