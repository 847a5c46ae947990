# Bug: a constructed `oidvector` equals no stored one

**Found by** a reader (a model) of the [withdrawn work](withdrawn-work.md).

**Symptom.** `ARRAY[25]::oidvector = '25'::oidvector` is false, so Rails finds no `lower` in `pg_proc`.

**Cause.** `evaluate_array` gives every array the lower bound 1, but a vector's is 0.

**Fix.** A constructed vector gets the lower bound 0.

**Test.** `tests/integration/sql_cases/evaluation.sql`.

**Regression.** The fix changed an immutable expression, so an index from 0.2.0 on a subscript of such a vector
missed its rows. An independent tester of the operator's tools (a model) suspected that. Indexes, checks and row
filters now keep the lower bound 1, unlike in PostgreSQL, and queries do not use such an index.
`test_index_on_a_constructed_vector_survives_the_upgrade` in `tests/integration/test_stored_expressions.py` shows it.
