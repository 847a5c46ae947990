# Bug: binder ignores interrupts

A statement of 2 KB with 40 nested `WINDOW` clauses occupied a thread of the event loop without end. One with
30,000 aggregates overran its timeout.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** Each named window was bound once more to check it, which doubles the work per level. The binder
checked no interrupts, and for a long text ran on a thread that received none.

**Fix.** Only unused windows are bound for the check. A window that several calls use is still bound for each,
but that is charged as memory and ends with 53200. The binder's loops that can be quadratic yield and check
interrupts, and `run_interruptible` forwards interrupts to the other thread.

**Test.** `test_nested_named_windows_are_bound_once`, `test_binder_obeys_statement_timeout` and the case `named
window` in `tests/integration/test_expansion_limits.py`.
