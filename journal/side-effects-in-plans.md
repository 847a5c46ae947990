# Side effects and guards in cost-based plans

## Problem

Release 0.3.0 ordered joins by rules, several of which imitated PostgreSQL's counts of volatile calls. The
cost-based search had none of them, so statistics could decide how often a `LATERAL` call ran, which rows a
locking subquery locked, and whether a cast ran before the condition that guards it.

## Position of a LATERAL item with side effects

| Option | Result |
|---|---|
| Port the greedy orderer for volatile `FROM` clauses | Not built: a second join planner, only for the imitation. |
| Keep the written order | Not built. The target of `UPDATE t ... FROM q, LATERAL (... FOR UPDATE) x` comes first, so the item would run for each pair of `t` and `q`. |
| Run it after the items that it reads and the earlier ones connected to them, and before all others | Chosen. It only adds predecessors to the join graph, which the search already respects. |

A second such item runs once for each result row of the first. Any other item with side effects is hashed, and
never the inner side of a loop. A table under `FOR UPDATE` has none in this sense, since its locks follow the joins.

## A condition outside a view guards a function inside

`jsonb_typeof(a) = 'array'` may not enter a view, where its errors could reveal hidden rows, yet it must precede the
view's `jsonb_array_elements(a)`. We first deleted the operator for that with the imitation, wrongly taking it to
limit only volatile calls; three SQL cases then failed.

| Option | Result |
|---|---|
| The operator of 0.3.0, with a pass that attaches conditions to functions (commit 4100bbc) | Correct. About 130 lines, and a second meaning of `FromItem::condition`. |
| A copy of the condition that is true on an error | Chosen. It is infallible, so the existing pushdown takes it to the table's scan. |

The first version missed a view's computed columns, which are evaluated outside its barrier.

## Other guards

A key that can fail is not used for the ranges of an `OR` beside a condition that does not read the table, nor for a
semi-join beside another correlated condition. The guards of an `ON` clause that read only the outer row run
before a lookup. An index key is still computed before a guard that reads the looked-up table: giving up the
lookup would make `t.id = o.id + 1 AND t.kind = o.kind` read the whole table.
