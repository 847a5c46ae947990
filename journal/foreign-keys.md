# Foreign keys with one row lock mode

**Problem.** A child insert must keep its parent's key alive until it commits. Rows have only an
exclusive lock, and a row that is locked but not written stays locked until the commit is visible.

**Options.** These were compared on paper; only the last was built, and none was timed.

| Option | Consequence |
|---|---|
| Lock the parent row | The children of one parent commit once per quorum round trip, and block its updates. |
| Add PostgreSQL's four row lock modes | `UPDATE` locks a row before it knows whether the key changes, and pending versions assume one holder. Both are on the commit path. |
| A second lock per referenced key | Tables without foreign keys pay for two `empty()` tests per row. |

**Why it is correct under early lock release.** A reference lock has no written version, so it is
held until its commit is visible. A child writer that has the shared lock therefore sees every
removal of the key in the store. A parent writer that has the exclusive lock sees every child in the
newest snapshot, and no more can appear. It locks each child to learn of pending deletes. If one no
longer matches, it scans again, because the row may only have a new primary key.

**Cost.** The row lock precedes the reference lock, which allows one deadlock that PostgreSQL does
not have (docs/transactions.md).

**Catalog.** A key is stored in its child table. The parent lists child OIDs and tolerates stale
entries, so that dropping a key edits one table. Adding a key always stores the parent again, which
gives 40001 to a `REPEATABLE READ` writer whose snapshot does not have the key.
