# Bug: small differences from PostgreSQL in errors and results

Found by independent testers of histories, of clients and of the query fixes (models), who compared both
servers. The causes are from their reading.

| Symptom | Cause |
|---|---|
| A subscriber's copy fails on the row filter `public.items.id > 0` | `pg_get_expr` returns a text that a query rejects |
| `SELECT nextval('s'), nextval('s') ... ORDER BY 1` makes two calls for each row, not one | Not examined |
| A check or index with `AT TIME ZONE 'MSK'` can be created, but each insert gets 22023 | Stored expressions know only abbreviations with a fixed offset |
| A volatile aggregate in `BETWEEN`, repeated in the `ORDER BY` of `SELECT DISTINCT`, gets 42P10 | Not examined |
| A field of a whole-row column of a recursive query gets 42809 | Not examined |
| A change from `timestamp` to `timestamptz` under a foreign key gets 0A000 | Paired columns must have one type |
| The NULL of an outer join in a view violates a domain's `NOT NULL` in a function's result | The row type checks the domain again |
| `COPY` names its last line for a violated foreign key | Keys are checked at the end of the statement |
| Two generated joins get 22012, where PostgreSQL and 0.2.0 return no rows | Not examined |

A stored expression can now name its table's schema. A definition with `MSK` gets 0A000: resolving it instead would
give an index keys that a node of an earlier release cannot compute. `tests/integration/test_stored_expressions.py`
tests both. The volatile aggregate and the next four are open (`tests/known_issues/test_open_sql_differences.py`).

`'{abcdef}'::code[]`, with a domain `code` over `varchar(3)`, gives `{abc}`. The domain stands for its base type there, so this is an
explicit cast to `varchar(3)[]`. PostgreSQL calls the domain's input function, which raises 22001. An assignment to a column gets 22001.
