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

Open: an independent tester of the fix (a model) passed eleven variants, but found the duplicates where the table never
leaves the publication: its row filter or actions change and the subscriber recreates its table, or it is renamed and
renamed back. So my narrow rule was too narrow. The description would have to be forgotten then too; that was not tried.
`test_table_with_a_new_row_filter_is_described_again` in `tests/known_issues` shows the missing message.

That case is now fixed and has ordinary tests: [Only what a publication publishes](../published-values.md).
