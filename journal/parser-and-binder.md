# Parser and binder

## Problem

Clients send generated SQL with joins, correlated subqueries and `LATERAL`, and asyncpg needs exact parameter types. The same engine must run a keyed `UPDATE` with no per-row overhead, on a coroutine stack of 1 MiB.

## Options

These were chosen by reasoning; the alternatives were not built or timed.

| Question | Chosen | Rejected |
|---|---|---|
| Column references | One frame per statement, with a variable for each column of each `FROM` item. An outer reference is an ordinary read, and reordering joins renumbers nothing. | Offsets into each operator's row need parameters for correlation and a renumbering pass. |
| `BETWEEN`, `IN`, `NULLIF`, row comparison | Expanded into a few node kinds, with `kLet` to evaluate an operand once. The planner sees plain comparisons. | A node kind each repeats three-valued logic in the evaluator and the planner. Copying the operand is wrong for volatile calls and exponential when nested. |
| libpg_query's unchecked recursion | A lexer estimates the depth before the call. | A temporary stack proportional to the input would reserve gigabytes for a large flat `INSERT`. |
| `jsonb` | Its normalized text, which storage and decoding copy unchanged. Each operator scans the value again. | A binary tree format makes `->` cheaper and every delivery to a consumer more expensive. |

## What failed

- **libpg_query 15 omits negative integers from its JSON.** `-1` and `0` are both `{"ival":{}}`, in constants and in options such as `INCREMENT -2`. The adapter reads the value back from the statement text.
- **A limit of 1,000 tree levels did not protect the stack.** The nesting test crashed on a 1 MiB stack until the binder also measured its stack use.
- **A left-deep `UNION ALL` was refused at 200 operands**, while pgjdbc sends one per column. The parser now flattens the chain and the planner balances it; 1,600 operands are tested.
- **A whole-row reference is not a row constructor.** After an outer join, `count(u)` returned 4 where PostgreSQL returns 2, because a row of NULLs is not a NULL row. A `NOT NULL` column now distinguishes them, and the reference is refused without one. The comparison in `tests/integration/sql_cases/` found it.
