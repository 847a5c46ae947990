# Bug: idle sockets exhaust handshakes

**Found by** a review (a model) of the project's manual and journal.

**Symptom.** Enough idle, unauthenticated sockets locked out logins, health checks or peers.

**Cause.** At its limit, each listener closed the new socket.

**Fix.** It ends the oldest handshake instead. The client port does that only for one that has taken a second, so
that a burst of logins still makes progress. A host that opens sockets faster than handshakes finish, or that keeps
relay links busy, can still take the slots. The test covers the client and HTTP ports; the peer port uses the same
class. `test_excess_connections_are_closed` required the newest socket to be closed, and now counts the closed
ones.

**Test.** `test_idle_sockets_do_not_lock_others_out` in `tests/integration/test_limits.py`.
