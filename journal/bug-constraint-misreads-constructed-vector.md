# Bug: a constraint misreads a constructed `oidvector`

Found by an independent tester of the SQL fixes (a model).

`CHECK (v = ARRAY[1, 2]::oidvector)` rejects that value, and a unique index with that predicate admits duplicates.

Cause: 50957de gives the cast the lower bound 1 in stored expressions only, and equality includes the bound. In
PostgreSQL 18 the bound is 1 everywhere, and the equality of `oidvector` ignores it.

Fix: the bound is 1 everywhere again, as in 0.2.0. A query's operators compare slices of `oidvector` operands, and its
sort and hash keys omit the bound. `int2vector` compares with its bound, as in PostgreSQL.

Cost: a comparison of `oidvector` values uses no index.

Tests: `test_existing_constraints_match_a_constructed_vector`,
`test_queries_treat_the_bounds_of_vectors_like_postgresql` and the two upgrade tests in `tests/integration/test_stored_expressions.py`.

Open: existing keys, existing stored expressions and record values still distinguish a constructed `oidvector` from an equal literal,
as in 0.2.0. A change of `compare_values` and the key encoding was considered and not made: stored primary keys contain
the bound, and no migration rewrites them. New unique keys and stored expressions get 0A000 instead
(`test_new_keys_and_stored_expressions_refuse_oidvector`). A plain index that is not unique remains allowed, because no
comparison uses it.

An independent tester of the fix (a model) confirmed that keys are wrong again as in 0.2.0, which 50957de had hidden for
new rows. The fix stays, because that commit also broke checks that 0.2.0 got right. The tester found two older
differences too, which are open: PostgreSQL sorts a shorter `oidvector` first, and an empty one has the lower bound 0
(`test_vector_has_the_order_and_bound_of_postgresql` in `tests/known_issues`).
