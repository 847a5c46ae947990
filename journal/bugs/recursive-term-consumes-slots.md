# Bug: a recursive term consumes the slots of a view

Found by two independent testers of the planner's fixes (models). Release 0.2.0 has it too. A recursive term selected
one slot in each iteration from a view that calls `pg_logical_slot_get_changes` for every slot. It consumed all three
slots, and returned only the first one's changes. Without the view, the query is right.

Likely cause: a join with the working table does not limit the view's calls.

The bug is open. No fix has been tried, and it has no test.

[slot-consumption.md](../slot-consumption.md) replaces this with a refusal, and names the current tests.
