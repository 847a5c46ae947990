# Bug: row bytes taken for wal trailer

If recovery mistakes row data for a WAL trailer, no primary can be elected.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/wal/segment.cc`, `src/wal/inspection.cc`.

The bug is open. It has no expected-failure test yet.
