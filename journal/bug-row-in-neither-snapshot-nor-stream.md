# Bug: row in neither snapshot nor stream

Publishing a table while the first slot waits for a large commit can leave a row out of both the snapshot and
the stream.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/node/slot_service.cc`.

The bug is open. It has no expected-failure test yet.
