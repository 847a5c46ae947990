# Not evaluating what a query never uses

## Problem

`SELECT unit FROM (SELECT quantity, total / quantity AS unit FROM lines) s WHERE quantity > 0` got 22012,
and PostgreSQL returns rows. A subquery in `FROM` was computed whole. Running PostgreSQL's regression
statements on both servers showed the same for unused columns, `WITH` queries and `HAVING`.

## Options

| Option | Result |
|---|---|
| Flatten subqueries into their parent, as PostgreSQL does | Not built. The outer conditions could then run before the subquery's own, so `(SELECT ... WHERE b <> 0) s WHERE a / b > 1` could newly fail, and a view could leak rows. |
| Store an error as a value, and raise it when it is read | Not built. Each read of a variable would pay a test, and sorts, hash tables and spills would need a new kind of value. |
| Move expressions only to where they see no further values | Chosen: nothing that worked can start to fail, and the executor is unchanged. |

## Design

`planner/rewriter.cc` runs these passes over the bound statement:

1. A `WITH` query with one reference becomes a subquery. A first version left out those that a correlated
   subquery reads, to keep them from running once per row, and so still failed on their unused rows. They
   are now rewritten too, and turned back into `WITH` queries at the end.
2. An output that can fail moves up to its readers, and the subquery returns its operands. That covers
   joins and `CASE`, which no moved condition does. Below an outer join, a constant column tells a missing
   row from a row of NULLs.
3. Unused outputs, aggregates and windows are removed.
4. Conditions are copied down, for what cannot move up: sort keys, aggregates and `UNION` operands. One
   that cannot fail joins the subquery's `WHERE` and can use its indexes. Any other becomes `late_filter`,
   which follows that `WHERE` and all joins, and it does not pass a `HAVING` or a condition that stayed
   behind. Grouping treats 1.0 and 1.00 as equal, so only comparisons pass it for such types.

Copies are limited to a few hundred nodes, because nested subqueries that each read a column twice
would otherwise grow exponentially.

## Remaining gap

A join condition reaches a subquery only through the constants that it implies.
