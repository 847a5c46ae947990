# Bug: idle sockets exhaust handshakes

**Found by** a review (a model) of the project's manual and journal.

**Symptom.** Enough idle, unauthenticated sockets locked out logins, health checks or peers.

**Cause.** At its limit, each listener closed the new socket.

**Fix.** It ends the oldest handshake instead. The client port does that only for one that has taken a second, so
that a burst of logins still makes progress.
The test covers the client and HTTP ports; the peer port uses the same
class. `test_excess_connections_are_closed` required the newest socket to be closed, and now counts the closed
ones.

**Test.** `test_idle_sockets_do_not_lock_others_out` in `tests/integration/test_limits.py`.

**A flood from one host** still displaced the others' handshakes, and an unauthenticated relay link kept its
socket. A listener now ends the oldest handshake of the host that has the most, on the client port at once if the
new socket's host has fewer than half as many. A link counts as a handshake until one of its sessions has
authenticated (`test_one_host_does_not_displace_the_handshakes_of_another`). Nothing distinguishes a flood from a
client that shares its address, and one from as many addresses as there are slots still displaces everyone.

`test_flood_from_its_own_address_does_not_end_a_health_check` in `tests/known_issues` shows the first.
