# Bug: replication role reads verifiers

Any `REPLICATION` role can obtain the password verifiers with `backup create`. Revoking `REPLICATION` or `LOGIN`
does not end its streams.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
