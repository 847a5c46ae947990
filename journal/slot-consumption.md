# Consuming a slot is not an ordinary function call

## Problem

`pg_logical_slot_get_changes` destroys what it reads, but the planner treated it as any volatile function. Release
0.3.0 answered each loss with a special case. `join_prefilter.cc` (568 lines) ran a copy of the enclosing joins before
each call, and recognized the functions by substrings of their names. The rewriter merged subqueries, and the executor
cached the results of volatile conditions, to match PostgreSQL's call counts. Views and recursive terms still lost
changes, and the cost-based join search had none of those special cases.

## Options

| Option | Result |
|---|---|
| Port the special cases to the new search | Not built. Each earlier round of them was followed by a new loss. |
| Only at run time: consume when the scan has returned its last row | Built, and kept. It covers `LIMIT` and any plan that stops early, but not a sort, a hash join or a late filter, which read every row and then discard some. |
| Advance over each whole transaction that was read | Not built. A `LIMIT` would make progress, but repeat part of a transaction, and stall at one above the limit. `upto_nchanges` has neither fault. |
| Refuse every position in which the plan decides what is consumed | Chosen: `planner/effect_check.cc`, on the binder's output, by `Function::effect`. |

The rules for lateral calls also cover the functions that drop or advance a slot or interrupt a session. The deleted
code had protected them too, so without a refusal a filter outside a view would have dropped every slot.

The check relies on the planner to run an item with side effects once, and a lateral one after the conditions on the
items that it reads.

## Wrong guesses

- That the prefilter of lateral functions only limited calls. It also keeps `jsonb_array_elements` in a view from
  failing on a row that an outer condition rejects; three cases of `condition_order.sql` failed without it.
  `planner/prefilters.cc` now does that.
- That a join before a lateral call is harmless if it precedes the call. With three matching rows, 0.3.0 repeated one
  stored result for each. The new planner calls three times, and only the first row gets changes. That form is refused.
- That only a transaction block can hold unfetched rows. A cursor `WITH HOLD` outlives it, and consumed the rows that
  its client never fetched. The slot now stays in use until that cursor ends.

## Tests

`tests/integration/test_slot_consumption.py` lists the allowed and the refused forms. `test_volatile_calls.py` keeps
the call counts that the manual promises.

In one run of 2,500 random joins, filters and subqueries around a call, 893 were refused and consumed nothing. The
other 1,607 returned the same rows as with the peek function, and left the unselected slot unchanged.
