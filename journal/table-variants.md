# Small blockers of applications

| Feature | Design | Rejected |
|---|---|---|
| Row-level security without policies | The binder puts a barrier with a false condition around the table. A plan records each outcome, and is current only while the role gives the same ones. | A condition that tests the role at run time: its barrier would also slow the owner, and graphile-worker locks its jobs through these tables |
| `UNLOGGED` | Logged, but left out of publications and decoding | Rows outside the WAL would be lost at every switchover, where PostgreSQL loses them only in a crash |
| `EXCLUDE` on equality | A unique index with another SQLSTATE, which foreign keys and `ON CONFLICT` do not infer | |
| `RENAME VALUE` | Rewrites the tables, because rows and keys have the label | Looking labels up at output would put the catalog into every decoder |
| `inet` | Size, network, prefix length and address, which sort as bytes in PostgreSQL's order | A comparison function, which keys cannot use |
| `bit` | Its text | Packing: applications use it for casts of hashes and a few flags |
| `xmax` | A variable that exists only if `RETURNING` names it | |
| Domains | A column has the base type, and hidden copies of the checks and the default, so rewrites, reservations and partitions need no case for them. `ALTER DOMAIN` is refused. | A type OID of its own, which every cast, operator and codec would have to resolve |
| Domains in a table's row type | PL/pgSQL, function results and `json_populate_record` check each row that they build; at first they did not. Casts to the row type and `%TYPE` are refused. | Refusing `%ROWTYPE`, which most functions on such a table use |
| Dumps of `UNLOGGED` tables | `relpersistence` is `p` on a standby and for pgcopydb, where the tools skip the rows of `u` | Always `p`: a dump of the primary would lose the keyword, and its restored table would join publications |
