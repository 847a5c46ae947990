# Bug: wal2json's escaping exceeds the memory budget

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). Decoding a row with
30 MiB of control characters took 573 MiB.

Cause: the plugin built the whole escaped message, up to six times its input, in memory. Fix: it escapes a
long text in slices, and moves them to the output queue, which spills to files.

Test: `test_stream_escapes_a_long_value_within_the_budget` in `tests/integration/test_slot_resources.py`.

What remains: a SQL function must return the message as one value. That value is charged to the budget, but is
not refused, because the slot could then not be polled.
