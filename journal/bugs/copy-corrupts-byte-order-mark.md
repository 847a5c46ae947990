# Bug: copy corrupts byte order mark

`COPY TO` wrote invalid UTF-8 for a value that starts with U+FEFF, which blocked a subscriber's table copy.

Found on the release build of 0.2.0 by an independent tester of connectors (a model).

**Cause.** The text format escaped only the first of its three bytes, and PostgreSQL validates its input before
it resolves escapes.

**Fix.** All three bytes are escaped.

**Test.** `test_copy_keeps_a_byte_order_mark` in `tests/integration/test_text_values.py` loads the output into
PostgreSQL.
