# Bug: the recheck of a union drops a row

Found by an independent tester of the SQL fixes (a model).

After a lock wait, `FOR UPDATE` omits a row if it joins a `UNION ALL` on a column of a later outer join. It did so
before unions were rechecked too.

Cause: since 8bdc5dd, `list_rescan_keys` looks the union's rows up before that join has set the column to NULL.

Fix: a lookup takes no key from the nullable side of an outer join that the recheck reaches after the union. An
earlier outer join has already set its columns, so they remain keys.

Cost: if the union has no other key, each changed row whose old match fails scans it.

Test: `test_recheck_of_a_union_follows_an_outer_join` in `tests/integration/test_isolation.py`.

An independent tester of the fix (a model) compared 98 rechecks with PostgreSQL 18: 37 newly match, and none regressed.
One older difference is open, with no fix tried: `k IN (SELECT k UNION ALL SELECT 0::int8) FOR UPDATE` returns the
changed rows, which PostgreSQL and 0.2.0 omit.

[One rule for lock rechecks](../lock-recheck.md) has since replaced this fix and its tests.
