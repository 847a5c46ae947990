# Bug: polled changes can be lost in a proxy

Found by a reader of the manual and the journal (a model). `pg_logical_slot_get_changes` consumes once the
peer's kernel has acknowledged the response. If that peer is a proxy that then dies, the client never gets the
rows.

The loss is inherent in the function's interface: one call both returns and consumes the rows, and the protocol has
no acknowledgement of a response. PostgreSQL 18.6 loses the rows in the same test
(`test_postgresql_loses_changes_that_only_a_proxy_received`).

A dying proxy shows the server an acknowledged response, then silence, then a closed connection. A client that has
its rows, stays idle and then exits without a Terminate message shows exactly the same. The first needs the rows
again, and the second must not get them again.

| Later confirmation, compared on paper | Documented behavior that it breaks |
|---|---|
| At the session's next message or Terminate | An idle session keeps the slot. The next call on another connection of a pool gets 55006 or the same rows (`test_next_call_on_any_session_or_node_repeats_nothing`). |
| The same, or when another session asks for the slot while the first is still connected | A script that polls once and exits without Terminate gets the same rows on every run, and its slot retains all WAL. PostgreSQL 18.6 and Walshift both consume (`test_client_that_exits_without_a_terminate_message_consumes`). |
| After a fixed delay without a close | Both, for that delay. It also misses a proxy whose host dies silently, or that dies later. |

None covers a pooler, whose next message can come from another client. Refusing the call behind a proxy is impossible,
because the server cannot detect one. Peeking and then advancing has no gap, because the advance is the acknowledgement.

The expected-failure test is `test_changes_that_only_a_proxy_received_are_delivered_again` in
`tests/known_issues/test_open_slot_bugs.py`.
