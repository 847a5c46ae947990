# Bug: the Node recipe confirms commits that it has not stored

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). With a handler that
awaits a write, about 220 of 300 rows were lost in a failover.

Cause: the client library emits heartbeats without waiting for data handlers, and the recipe confirmed each.
Its option `flowControl` does not queue heartbeats either.

Fix: the recipe runs handlers and confirmations through one queue. Programs that copied the old recipe need
the same change. My first version also queued the replies, and an independent tester of that fix (a model)
showed that a slow transaction then exceeds `wal_sender_timeout` at every attempt. The recipe now replies at
once with its last confirmed position (`test_npm_client_recipe_replies_behind_a_pending_write`).

Test: `test_npm_client_recipe_confirms_nothing_behind_a_pending_write` in `tests/clients/test_recipes.py`.
