# Bug: some statements take other locks than in PostgreSQL

Found by independent testers of histories and of clients (models), who compared concurrent sessions on both servers.

| Statement | Walshift | PostgreSQL |
|---|---|---|
| An upsert that assigns a unique column its old value | Does not block `FOR KEY SHARE` | Blocks it |
| An insert of a secondary unique key whose row has an open update | Gets 23505 at once | Waits first |
| The drop of a child table | Does not lock the parent | Locks it exclusively |
| A delete of a parent under a deferred key | Locks a child row at once | Locks it at the check |
| Two `CREATE INDEX` on one table | The second waits | Both run |
| `id = 2 AND id IN (SELECT id ... FOR UPDATE SKIP LOCKED)` | Locks every row | Locks row 2 |

The causes were not examined, and no fix was tried. `test_outcome_matches_postgresql` in `tests/known_issues` shows
each case, and `test_postgresql_has_the_expected_outcome` verifies the last column.
