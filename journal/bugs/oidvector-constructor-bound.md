# Bug: a constructed `oidvector` equals no stored one

**Found by** a reader (a model) of the [withdrawn work](../withdrawn-work.md).

**Symptom.** `ARRAY[25]::oidvector = '25'::oidvector` is false, so Rails finds no `lower` in `pg_proc`.

**Cause.** `evaluate_array` gives every array the lower bound 1, but a literal's is 0, and equality includes it.

**First fix, reverted.** A constructed vector got the lower bound 0.

**Test.** `tests/integration/sql_cases/evaluation.sql`.

**Regression.** The fix changed an immutable expression, so an index from 0.2.0 on a subscript of such a vector
missed its rows. An independent tester of the operator's tools (a model) suspected that. Keeping the bound 1 only
in stored expressions caused [another bug](../bug-constraint-misreads-constructed-vector.md), whose fix replaces both.
`test_index_on_a_constructed_vector_survives_the_upgrade` in `tests/integration/test_stored_expressions.py` shows it.
