# Bug: a valid slot cannot decode

Found by a reader of the manual and the journal (a model). A slot looked valid but stopped for good at a row
filter's error or at differing column lists. It also stopped at a wal2json message above a quarter of
`memory_budget`, and when a local and a cluster slot had one name; a drop then removed the local one,
whichever was meant.

Fixes: a row for which a filter raises a data error is sent, and differing column lists send their union, each
with a warning. Failing the write instead would let a consumer's filter fail orders, and skipping the row
would lose it. A filter's lack of memory is still an error, because a retry could decide differently. A stream
keeps a long wal2json message in files, so only the protocol's 1 GiB limits it. A session selects between two
slots of one name with `logical_slot_scope`, and a drop no longer guesses.

Tests: `test_row_for_which_the_filter_fails_is_published` in `tests/integration/test_pgoutput_streams.py`,
`test_differing_column_lists_publish_their_union` in `test_publication_changes.py`,
`test_stream_escapes_a_long_value_within_the_budget` in `test_slot_resources.py`, and
`test_local_slot_needs_rich_mode_and_an_unambiguous_name` in `test_slots.py`. They replace tests that asserted
the errors.

What remains: a SQL function returns a message as one value, so wal2json's format 1 still gets 54000 there,
and in a stream above 1 GiB. The slot decodes with `write-in-chunks` or format 2. Cost: the first two results
differ from PostgreSQL's, which blocks the slot.

`test_row_that_postgresql_refuses_is_not_published` in `tests/known_issues` shows both differences.

Both of those fixes leaked values, and were replaced with their tests:
[Only what a publication publishes](published-values.md).
