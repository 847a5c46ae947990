# Bug: sequence repeats after rollback

Rolling back `ALTER SEQUENCE` can make `nextval` return duplicates.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/ddl/sequence.cc`.

The bug is open. The case `sequence-repeats-after-rollback` in `tests/known_issues` shows it.
