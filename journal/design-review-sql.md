# Design review of the SQL front end

A model that had written none of it read all of `src/{types,catalog,sql,protocol,server}`. From that
reading it wrote about 340 statements, each aimed at one suspected shortcut, and ran them on Walshift and
PostgreSQL 18. The random differential tests had found none of the faults below.

## Wrong answers

The regression cases are in `sql_cases/binding.sql`, `sql_cases/json.sql` and `test_sql_cases.py`.

| Input | Fault | Fix |
|---|---|---|
| `'2020-01-01 11:00' BETWEEN a_date AND a_timestamp` | Literal extraction made the string one parameter. It got the first comparison's type, and so lost its time. | A parameter that is converted to a second type disables the shared plan. |
| `timestamptz '... GMT+0200'` | Read as a POSIX zone, two hours west, although its writer means east. | Refused. |
| `interval 'PT5'` | Five seconds, not five hours. | An ISO number without a unit is refused. |
| `a_real IN (0.1, 0.2, a_column)` | The column made the constants compare as `double precision`. | The constants of a mixed list get their own common type. |
| `nullif(a_date, a_timestamp)`, inner `JOIN USING` | The result had the other operand's type or scale. | PostgreSQL's rules. |
| `FOR UPDATE OF` a function, join or `WITH` query; `ON CONFLICT (a DESC)`; an unused `WINDOW` | Ignored. | Refused, or bound. |
| `EXISTS (SELECT 1 / 0 ...)` | The select list ran. | The binder removes it unless a sort or `DISTINCT` reads it. |
| `FROM unnest(records)` | One column instead of one per field. | 0A000. |
| `t.* AS x`, `to_json(t)` with column aliases, the JSON path step `"1 "` | Wrong name, key or match. | PostgreSQL's rules. |

Wrong guesses: about 65 statements aimed at index matching, outer and lateral joins, group key
replacement and correlated `WITH` queries found no fault in the planner or executor.

A second reading fixed the input that the first had left accepted (`sql_cases/definition_checks.sql`).

| Input | Fix |
|---|---|
| `CACHE 0`, a column named `xmin`, a key of type `xid`, `INCLUDE (a DESC)`, an unknown `VACUUM` option | PostgreSQL's errors. |
| Sequence bounds, or an identity's type, that exclude the current value | 22023. The value is first clamped to the old bounds, because a failover can skip past them. |
| `ALTER COLUMN ... TYPE` read the strings of a `CHECK` or index as the new type | Both bindings' constants are compared, and a changed value gets 0A000. Refusing every string would have blocked `varchar` to `text`. |
| A setting's value `'010'` was ten, not eight | 22023. |

Differences that remain:

- Dates after the year 294276 cannot be compared with timestamps or passed to `extract`; both are errors.
- The values of `VACUUM` options, which have no effect, are not validated.
- After `ALTER COLUMN ... TYPE`, operators are resolved as if the `CHECK` had been written for the new type.
  If a `numeric` becomes an `int`, `n / 2` truncates, whereas PostgreSQL keeps the cast of `2` to `numeric`.

## Structure

`sql` and `server` each had dependency cycles. Functions, the executor and DDL included `Engine` only to
reach its registries, which `SessionContext` now returns. `CREATE TABLE AS` gets its query from a callback.
A prepared statement receives its `Utility` instead of looking it up. `docs/architecture.md` lists the
resulting order, and `tests/test_module_dependencies.py` rejects a cycle.

These existed two to four times and now exist once: reading statement options, column lookup, collation
checks, the volatility test, a type's name in a cast, sort order parsing and printing, a numeric's scale,
calendar names and `pg_backend_pid`. In Python: reading CPU ticks, the HTTP status client, bit flips and
statement outcomes.

## Kept on purpose

- **Two expression printers.** `binder/deparse.cc` prints parse trees, and its text must parse back.
  `explain/explainer.cc` prints bound trees, where `BETWEEN` and `IN` are already expanded and subplans have
  names. They share only the text of a sort order.
- **Three Python node classes.** `bench.cluster.Node` uses the `cluster` commands, the fault tests' node owns a
  process in a network namespace, and the fleet's has no process at all.
- **Two stream checkers.** The bulk one reads only the pgoutput of a single connection (`stream-checker.md`).
- **`JsonReader`.** simdjson's DOM rejects long numbers and does not keep the source text.
- **Switches over all types,** of up to 80 lines, and the flat directories `types`, `binder` and `ddl`, whose
  files call each other too densely for subdirectories that depend one way.
