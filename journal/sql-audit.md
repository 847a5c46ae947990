# An independent check of SQL answers, leaks and limits

## Problem

Date input, subquery planning, views, collations and session memory had been rewritten. A model that
wrote none of it compared the result with PostgreSQL 18 (builtin `C.UTF-8`) and with 0.1.0. The third
server separates regressions from older differences.

## What was checked

| Input | Result |
|---|---|
| About 50 of PostgreSQL's regression files, without their transaction and role commands. Each query also ran inside `WITH`, a lateral join and `count(*)`, and as its printed view definition. | No wrong row. One definition was printed with another meaning. |
| 15,907 random queries with nested views, `WITH`, set operations and outer joins, after the fixes below; 4,070 returned rows | No difference |
| 42 queries that fail on a hidden row, on each of 18 views | No leak |
| 14 ways to nest values and 10 to nest statements or patterns | A result or an error; no crash |
| 31 long calls under a 200 ms timeout | All ended within 0.35 s, except the compilation of a 400 KB pattern: 0.85 s |
| 38 schedules beside an unconfirmed commit | Two row counts rested on it |
| About 280 written statements on evaluation order, time zones, collations, defaults and privileges | See below |
| A migration of seven indexes and two checks from 0.1.0, with conflicting rows | It named them, waited, and then gave right answers |

The regression files were newer than the server, and PostgreSQL 18 crashed or was wrong on some of
their joins. Those looked like our faults until the answers were worked out. The crashes cut short
the files for joins and aggregates.

## Faults

| Fault | Found by | Fix, and what was rejected |
|---|---|---|
| `EXPLAIN ANALYZE` counted the hidden rows that satisfy `secret > 'h'`, which permits a binary search | Reading the manual | Only the root is measured for such a role. Refusing would also lose the plan and its total time. |
| After a lock wait, `(a + 1, b + 1) IN (SELECT ...)` recomputed only its first field, and changed a row that PostgreSQL skips | Reading the code | All fields are recomputed. |
| `INSERT ... SELECT ... FOR UPDATE` copied an unconfirmed value into a key, and a later `INSERT 0 0` revealed it | Schedules | A write with a locking subquery waits. Tracking where each key came from would burden every write. |
| A chain of 100 `WITH` queries got 54001; 0.1.0 ran 200 | Nesting | Only the first 32 of a chain become subqueries. |
| Record fields and `name` constants lost the collation `"C"` | Statements | They keep it. |
| `id = (SELECT ...)` did not guard a failing column below `UNION` or `GROUP BY`, and `EXISTS` computed unused groups | Statements | Such conditions move inward, unless their subquery has another: each level would multiply traversals. |
| `= ANY ((SELECT ...)::int[])` was printed without its cast | Regression files | The cast is printed. |
| Most of the planner's index tests no longer depended on an index | Review of changed tests | Reordered conditions ran before the function that counts scanned rows, and the two assertions that noticed had been rewritten. A volatile call keeps the order, and both are back. |

## Peak memory

One run each, on three nodes of the testing build with `memory_budget=256MB`, before the fixes above.
Another session committed and grouped rows throughout, without an error.

| Workload | Primary, MiB | Larger standby, MiB |
|---|---|---|
| 800 asyncpg sessions with 50 statements | 93 | 33 |
| 300 concurrent inserts of 2,000 rows | 254 | 32 |
| 3,000 prepared inserts of 200 rows | 110 | 32 |
| Updates of 320 rows of 2 MB | 282 | 169 |
| Replay of updates to 6,000 rows of 100 KB | 163 | 115 |
| 100 stalled consumers of 4 MB rows | 293 | 205 |
| A million key updates beside a snapshot | 182 | 62 |
| A `jsonb` array of 15 million elements | 157 | 32 |

## Left alone

- A view with a row comparison, field selection or join alias is shown as it was written, even after
  a rename. Its rows stay right.
- `'schema.table'::regclass` needs no `USAGE` on the schema. `pg_class` shows the same names.
- Comparing a timestamp with a date beyond the timestamp range gets 22008.
