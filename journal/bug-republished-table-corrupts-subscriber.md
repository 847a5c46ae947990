# Bug: a republished table corrupts a subscriber

Found by an independent tester of the connectors (a model). Release 0.2.0 has it too. After the usual
resynchronization of one table (drop it from the publication, refresh, truncate the copy, add it, write, refresh), a
PostgreSQL 18 subscriber had duplicate rows, or its table copy failed forever on a duplicate key.

Cause: `pgoutput` omitted the table's Relation message, because it equalled the last one. The subscriber caches that a
table is synchronized until that message, so it applied changes that its new copy also had.

Fix: a stream forgets what it has sent for each table that none of its publications has. I did not resend all messages
after each change of a publication, as PostgreSQL does, because Debezium queries the catalog for each one. The other
plugins keep no such state. Cost: one pass over a stream's published tables at each change of the catalog.

Test: `test_republished_table_is_described_again` in `tests/integration/test_pgoutput_streams.py`. The tester's case
with a real subscriber passes too.
