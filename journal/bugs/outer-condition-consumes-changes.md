# Bug: a condition outside a view consumes other slots' changes

`SELECT * FROM changes WHERE slot_name LIKE 'search%'`, on a view or subquery with a lateral
`pg_logical_slot_get_changes`, discarded the changes of all other slots.

Found by an independent tester of the core (a model).

**Cause.** A condition that can fail runs after a whole view or subquery, so that it sees no row that those hide.

**Fix.** The rewriter copies it to each volatile item whose source rows decide it. The copy skips the call if it
rejects the row. If it fails, the error is ignored and the original condition decides, so no error reveals a
hidden row. A subquery whose stored rows such an error has cut short raises it again for the next reader.

**Cost.** Such a condition is evaluated twice. In such a view, its running time can depend on a row that the
view hides only after the call.

**Test.** `test_outer_condition_limits_the_consumed_slots` and `test_outer_condition_does_not_fail_on_a_hidden_row`
in `tests/integration/test_volatile_calls.py`.

**Conditions with subqueries.** Substituting a view's columns failed inside subqueries, so such conditions did not
limit the calls on a computed column, or in a sorted or `UNION` view. The
[copy of the joins](lateral-call-beside-left-join.md) now covers them, and also conditions that read only a
clock or a WAL position, such as `pg_current_wal_lsn()`
(`test_join_outside_a_view_limits_the_consumed_slots`).

Any other volatile condition can neither run twice nor see a view's hidden rows, so no plan is safe. It gets 0A000
if it would select the slots (`test_volatile_condition_outside_a_view_consumes_no_slot`). PostgreSQL runs it first.

[slot-consumption.md](../slot-consumption.md) replaces this with a refusal, and names the current tests.
