# Bug: REFRESH PUBLICATION omits a table

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). A subscriber that
reached a lagging standby read the old list of published tables, and never copied the new one.

Cause: a standby answers from its applied catalog. Changing the manual's connection string would not have
helped existing subscriptions.

Fix: a replication login on a standby waits for a new WAL record, and so for every earlier commit. After 5 s
it gets 57P03, unless the node has a local slot. An independent tester of that fix (a model) showed that the
bug remains on such a node, if it is cut off or lags by more than 5 s. Refusing there too would stop the
consumers of local slots, which need no quorum. Left to try: admit the session, and refuse its catalog
queries.

Test: `test_replication_login_on_a_standby_sees_earlier_commits` in
`tests/integration/test_late_slot_commands.py`. Cost: one WAL record and one quorum round trip per such login.
