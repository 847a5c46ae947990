# Bug: a constructed `oidvector` equals no stored one

**Found by** a reader (a model) of the [withdrawn work](withdrawn-work.md).

**Symptom.** `ARRAY[25]::oidvector = '25'::oidvector` is false, so Rails finds no `lower` in `pg_proc`.

**Cause.** `evaluate_array` gives every array the lower bound 1, but a vector's is 0.

**Fix.** A constructed vector gets the lower bound 0.

**Test.** `tests/integration/sql_cases/evaluation.sql`.
