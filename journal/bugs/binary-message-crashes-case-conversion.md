# Bug: binary message crashes case conversion

`ILIKE`, `lower`, `upper` or `initcap` on a decoded binary message crashed the node.

Found on the release build of 0.2.0 by an independent tester of the slots (a model) and an independent tester of
connectors (a model).

**Cause.** The text variants of the decoding functions returned a plugin's bytes unchecked, and `convert_case`
stepped past the end of a truncated character.

**Fix.** Those functions write each invalid or zero byte as `\xff`, with a doubled backslash for wal2json so
that its JSON stays valid. An error would have blocked the slot, and a replacement character would lose the
bytes. Release 0.2.0 could store such text in a table, so all four places that decoded without a bound now get
22021 instead.

**Test.** `test_binary_message_becomes_valid_text` in `tests/integration/test_text_values.py`.
`test_result_or_error_is_valid_text` tries 37 other sources of text, none of which had the bug.

**Cost.** Each decoded row is validated. PostgreSQL returns the raw bytes; here only streams and the binary
functions do.
