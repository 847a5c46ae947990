# Bug: idle sockets exhaust handshakes

Enough idle, unauthenticated connections block logins, peers or health checks.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
