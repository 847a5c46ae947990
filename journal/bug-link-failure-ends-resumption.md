# Bug: link failure ends resumption

A link failure while an idle session resumes disconnects it.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/relay/token_authority.cc`.

The bug is open. It has no expected-failure test yet.
