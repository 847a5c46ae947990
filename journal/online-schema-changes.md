# Online schema changes

Every `ALTER TABLE` took `ACCESS EXCLUSIVE`, so PostgreSQL's recipes for migrations without downtime blocked
orders for a table scan. Each command now takes PostgreSQL's mode. That alone was not enough:

- The validation of a foreign key read children from a snapshot and parents from the newest state. Beside
  writers, that reports a child that was deleted with its parent. Locking the row for a recheck would block its
  writers until the commit, so a missing parent is looked up again in the children's snapshot.
- A `REPEATABLE READ` writer got 40001 after any change of its table's catalog object. It now compares only what
  a writer must obey.
- `SET NOT NULL` scanned the table although a validated `CHECK` had proved it.

`PRIMARY KEY USING INDEX` on other columns than the old key's still rewrites the table under the exclusive lock,
because rows are stored by primary key and every index entry contains that key. Avoiding it needs a storage key
that is separate from the constraint, which was not built.
