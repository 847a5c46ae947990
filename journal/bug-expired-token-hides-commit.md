# Bug: expired token hides commit

A relayed session that resumes with an expired token gets 28000 for a committed request, which a retry then
duplicates.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/server/client.cc`, `src/server/relay/token_authority.cc`.

The bug is open. It has no expected-failure test yet.
