# Bug: indexes have no operator classes

**Found by** a reader (a model) of the [withdrawn work](withdrawn-work.md).

**Symptom.** A query that joins `pg_index.indclass` to `pg_opclass`, as drizzle-kit's does, finds no index.

**Cause.** `pg_opclass` is empty, and each element of `indclass` is 0.

The bug is open. A case of `test_query_returns_expected_value` shows it.
