# Bug: indexes have no operator classes

**Found by** a reader (a model) of the [withdrawn work](../withdrawn-work.md).

**Symptom.** A query that joins `pg_index.indclass` to `pg_opclass`, as drizzle-kit's does, finds no index.

**Cause.** `pg_opclass` is empty, and each element of `indclass` is 0.

**Fix.** `pg_opclass` lists the default class of each sortable type, under the type's OID, and `indclass` names it.

**Test.** `tests/integration/sql_cases/indexes.sql`.
