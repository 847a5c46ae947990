# Bug: pgoutput omits schema messages

After some DDL, pgoutput does not resend Relation or Type messages.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/decoding/pgoutput.cc`.

The bug is open. It has no expected-failure test yet.
