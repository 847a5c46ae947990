# Bug: small differences from PostgreSQL in errors and results

Found by independent testers of histories and of clients (models), who compared both servers. The causes are from
their reading.

| Symptom | Cause |
|---|---|
| `CREATE INDEX IF NOT EXISTS` of an existing name accepts a missing column | Not examined |
| A subscriber's copy fails on the row filter `public.items.id > 0` | `pg_get_expr` returns a text that a query rejects |
| `SELECT nextval('s'), nextval('s') ... ORDER BY 1` makes two calls for each row, not one | Not examined |
| Two generated joins get 22012, where PostgreSQL and 0.2.0 return no rows | Not examined |

No fix was tried. `tests/known_issues/test_open_sql_differences.py` shows all but the last, whose queries have not
been reduced.
