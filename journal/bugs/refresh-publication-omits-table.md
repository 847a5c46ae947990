# Bug: REFRESH PUBLICATION omits a table

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). A subscriber that
reached a lagging standby read the old list of published tables, and never copied the new one.

Cause: a standby answers from its applied catalog. Changing the manual's connection string would not have
helped existing subscriptions.

Fix: a replication login on a standby waits for a new WAL record, and so for every earlier commit. After 8 s
it gets 57P03, unless the node has a local slot. An independent tester of that fix (a model) showed that the
bug remained on such a node, if it was cut off or lagged for longer. Refusing there too would stop the
consumers of local slots, which need no quorum. So that node admits the session, but its reads of publications
get 57P03.

The consumers of cluster slots also stayed on such a node, because libpq tries the next host only after a
refused login, and a login does not name its slot. An isolated node now refuses one login for each such
consumer that it has ended. The first version also counted SQL sessions, so a poller locked the consumer of a local
slot out, as a further tester (a model) showed.

Tests: `test_replication_login_on_a_standby_sees_earlier_commits` and
`test_isolated_node_serves_only_its_local_slots` in `tests/integration/test_late_slot_commands.py`.

Cost: one WAL record and one quorum round trip per such login. On an isolated node, the consumer of a local slot
can get the refusal that was meant for another one, and must try again.
