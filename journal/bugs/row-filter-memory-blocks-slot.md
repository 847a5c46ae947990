# Bug: a row filter's need for memory blocks a slot

**Found by** an independent tester of the slots (a model).

**Symptom.** With `memory_budget = 64MB`, a filter that splits a row of 4 MB into an array got 53200 at each
attempt, and the slot stayed valid.

**Cause.** `is_permanent_error` in `decoding/publication_filter.cc` takes each 53200 for transient, even a need
above the whole budget.

**Fix.** The slot is [invalidated](../published-values.md) if the filter fails twice while it has the budget to itself.
Test: `test_filter_that_exceeds_the_memory_budget_invalidates_the_slot`.
