# Functions and triggers

`docs/functions.md` has the behavior. This entry has the reasons.

## PL/pgSQL has its own parser

libpg_query 15-4.0.0 parses PL/pgSQL without a catalog, and rejected 5 of 8 valid probes: `RETURN NEXT;` with
`RETURNS TABLE`, an assignment to a field of a `%ROWTYPE`, `INTO` a field of a row parameter, `ALIAS FOR $1` and a
`FOR` loop over a cursor. `sql/plpgsql/parser.cc` reads the statements, and leaves their SQL to libpg_query.

## Design

- A function's statements take a client's path (`sql/nested/invocation.cc`). Variables are declared parameters, so all
  sessions share a plan, whose key has the text, the names and the fields of records. An expression without a table
  needs no cursor.
- The parser and the binder each assume that most of a stack is free. A call that finds over 64 KiB in use
  continues on a new stack.
- Every call waits for the unconfirmed commits that its transaction depends on, because the body can reveal its
  arguments. So a function or trigger on a hot row loses the early release of locks.
- `LockedRow::write_count` and `EnclosingWrite` detect that nested code has changed a row of its caller (27000).
- The function registry, not the binder, refuses the consumption of a slot, so that dynamic SQL cannot avoid it.
- Prefilters, parallel workers and evaluation during planning exclude user-defined functions.
- The OID of a row type is computed from its table's, so old tables have one without a migration.
- `RoutineRunner` is an interface, because the executor calls functions and functions call the engine.
- Foreign keys stay separate from triggers: they need no queue per row, and their violations are checked again
  against current rows. The price is the order of firing, and `DISABLE TRIGGER ALL`.
- A table without triggers pays one null test per row. Deferred events are a log with two counters, which a savepoint
  restores: the queued events, and the fired ones.

## Failures during the work

- Two classes named `Fragment` in one namespace linked, and crashed at run time.
- An empty `LOOP` after the creation of a slot could not be cancelled, because that call turns cancellation off.
- A function could close the cursor that was calling it.

## Timings

Milliseconds, best of 3, one session, the `testing` preset, on a shared machine with a load average of 200. They show
orders of magnitude only.

| | Walshift | PostgreSQL 18 |
|---|---|---|
| 1,000,000 additions in a loop | 217 | 45 |
| 100,000 calls from a query | 74 | 41 |
| 100,000 lookups by key in a loop | 151 | 307 |
| `UPDATE` of 100,000 rows | 293 | 343 |
| The same with a `BEFORE` trigger that sets a column | 453 | 484 |
| The same with an `AFTER` trigger that inserts a row | 632 | 711 |

## PostgreSQL's regression statements

They ran on both servers, with PostgreSQL 18, and are not in the repository. A refusal is 0A000. Most differences
follow from a refusal, such as a missing table.

| File | Statements | Refused | Different |
|---|---|---|---|
| `plpgsql` | 931 | 105 | 38 |
| `plpgsql_{array,cache,control,misc,record,simple,trap,varprops}` | 454 | 40 | 32 |
| `create_function_sql`, `rangefuncs`, `polymorphism`, `rowtypes` | 1,344 | 194 | 55 |
| `triggers`, `plpgsql_trigger` | 1,073 | 230 | 5 |

The remaining differences: a context omits the callers; a statement is planned again where PostgreSQL gives 42804; the
operators such as `*<` and `information_schema.parameters` are missing; a record has no system columns.

## Findings of a review

- **`EXECUTE` was checked only by planned statements.** `ALTER TABLE` (a default, generated column, check or `USING`),
  `ON DELETE SET DEFAULT` and the arguments of `EXECUTE` evaluate expressions without a plan, so any role could run a
  revoked `SECURITY DEFINER` function. A check in each of these would miss the next such caller, so the runner checks
  each call. Its cost per call was not measured. `USAGE` on the schema had the same gap. It belongs to naming a
  function, not to calling it, so it is checked where a new expression is bound.
- **A writer could skip a trigger.** `WHEN` was planned like a query, with the writer's `search_path`: a function
  `sqrt(int)` in that path matched better than the built-in one that the condition named. It is now bound as a stored
  expression.
- **A built-in function hid a user's function** although `search_path` listed `pg_catalog`, or the extension's schema,
  later. Candidates are now added in the path's order. Stored expressions would have to record `pg_catalog` in their
  text to do the same, so they refuse the case.
- **Two callers read the session's role instead of the acting one**: `CURRENT_USER` as a role name, and the check of a
  slot's owner. A deferred trigger of a replication role could read the slots of the superuser who committed.
