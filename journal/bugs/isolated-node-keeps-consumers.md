# Bug: an isolated node keeps its consumers

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). A primary that had
lost its peers kept sending keepalives, so a subscriber missed the failover.

Cause: a node learns of a revocation only by replaying it.

Fix: after 10 s without a primary, a caught-up stream of a cluster slot ends with 57P03, and replication
logins get 57P03, so that libpq tries the next host. A node with a local slot still accepts them, since that
slot needs no quorum. My first version used 55000, which consumers take for an invalidation and answer with a
reload. My second sent the refusal after AuthenticationOk, where libpq gives up; the tester's script showed
that.

Test: `test_isolated_node_sends_consumers_to_other_nodes` in `tests/integration/test_late_slot_commands.py`.
Cost: streams no longer wait through an outage of more than 10 s, and their consumers must reconnect.
