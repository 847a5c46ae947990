# Temporary tables

`TemporaryTables` holds a session's definitions, rows and sequence values. `Visibility` applies the definitions to the
snapshot's catalog, so the binder, the planner and DDL treat the tables like any other. Their keys have the usual
encoding, and `RowWriter` diverts them from the write set to a map of versions, which statement views and savepoints
address by a second write count. The commit path therefore never sees them, and needs no filter in the WAL, the spill or
the decoder. A session without temporary tables pays a null test per statement and per write.

Rejected: ordinary tables that are dropped at the session's end. They would cost a quorum commit and a catalog version
per `CREATE`, which invalidates every session's plans, and would need a cleanup after each failover.

The rows do not spill to disk yet. No other session's catalog has a temporary table, so a registry lists the enums and
domains that each session uses, and DDL on such a type is refused. After `CASCADE`, `extend_catalog` drops the
column with its indexes and checks. At first it dropped the whole table. If the primary key goes too, the rows keep their
keys as row ids, and an insert skips a row id that equals one. Rejected: rewriting the rows in `extend_catalog`,
which can run in the middle of a statement whose plan has the old label.
