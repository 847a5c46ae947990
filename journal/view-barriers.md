# Views as security barriers

## Problem

The binder replaced a simple view by its tables and conditions, and the planner applied each
condition as early as it could. `SELECT * FROM own_rows WHERE secret::int > 0` therefore failed with
a hidden row's value in the message. `tests/integration/test_information_leaks.py` first ran 27 queries
on 10 views, with and without hidden rows: 6 of the views gave different outcomes. Besides WHERE, the
channels are join keys, LATERAL items, and the select list of a view that the reader defines.

## Options

| Option | Verdict |
|---|---|
| Only views with `security_barrier`, as in PostgreSQL | The default would still leak. |
| Compute each view first (`OFFSET 0`) | A key lookup becomes a table scan. |
| A barrier only if the reader lacks privileges on the tables | Roles share cached plans. |
| Flatten, and order the conditions | My first plan. `v JOIN mine m ON m.id = v.secret_id WHERE m.body::int > 0` has no fallible expression on the view's columns, yet its error shows which row of `mine` matched a hidden row. |
| Plan the view as one join input, and pass only leakproof conditions into it | Chosen. |

## Details

PostgreSQL treats an operand that reads no column of the view as harmless. It is not: in
`secret > 'm' AND grade = 1 / (SELECT 0)`, the error tells whether a hidden row passed the first
condition. But `id = current_setting('app.id')::int` must stay an index lookup. Such a condition
passes only if an index consumes it, and the plan evaluates the operand once before it opens the view.

Join conditions pass too, so a nested loop can still look a key up through a view. Because the
barrier ends the view's joins, computed columns over a join can now be inlined: the test's 12 lookups
use an index on all 7 views that only join and filter, against 3 of them before. The cost is that
the planner no longer interleaves a view's tables with those of the query.
