# Bug: polled changes can be lost in a proxy

Found by a reader of the manual and the journal (a model). `pg_logical_slot_get_changes` consumes once the
peer's kernel has acknowledged the response. If that peer is a proxy that then dies, the client never gets the
rows.

Open, and the server alone cannot fix it. The protocol has no acknowledgement of a response. The only later
evidence is the client's next request, and a proxy can also send that for another client, or close cleanly.
Waiting for it would leave a poller that disconnects after each call, as psql does, with the same rows for
ever. A client that crashes before it stores the rows loses them in the same way, as with PostgreSQL. Peeking
and then advancing has no such gap.

The expected-failure test is `test_changes_that_only_a_proxy_received_are_delivered_again` in
`tests/known_issues/test_open_slot_bugs.py`.
