# Foreign keys and row lock modes

## First design: a second lock per key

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
not have.

**Catalog.** A key is stored in its child table. The parent lists child OIDs and tolerates stale
entries, so that dropping a key edits one table. Adding a key always stores the parent again, which
gives 40001 to a `REPEATABLE READ` writer whose snapshot does not have the key.

## Current design: PostgreSQL's four modes

**Problem.** Applications need a `FOR SHARE` that is shared, and the reference lock gave three
two-session schedules another ending than PostgreSQL's: `FOR UPDATE` of a parent did not block child
inserts, removing a key waited for updates of its children, and a waiting delete could deadlock.

**The two objections above were wrong guesses.** PostgreSQL's row modes conflict exactly like four of
its table modes, which the lock table already had.

- `UPDATE` takes `NO KEY UPDATE`, the lock that it always took, and upgrades only where index upkeep
  has already found a changed unique key. `DELETE` asks for the strongest mode at once. Neither adds
  a lock table call to the order workload. The change was not timed.
- Pending versions still have one writer. Only the two exclusive modes are released early: a shared
  lock does not exclude the next writer, so its release could overwrite a newer pending version.

The reference lock is gone. A transaction that wrote the parent takes no lock for its children. A
later deleter gets that parent's pending version and waits for it before it scans for children.
`test_isolation.py` compares every pair of modes, and the three schedules, with PostgreSQL.

## Deferred keys

Django declares every foreign key `DEFERRABLE INITIALLY DEFERRED`, so its schemas were refused.

PostgreSQL queues one event per written row until commit. That queue must spill, follow savepoints
and block DDL. Walshift instead runs the usual check at the end of the statement, and records only
the key values that fail. At commit each of them must have a parent or no child. That test reads the
current rows. A rollback to a savepoint discards the later entries, and a transaction that writes
parents first records nothing.

The cost is that the parent's `KEY SHARE` lock is taken earlier than in PostgreSQL: a concurrent delete
of the parent waits and then fails, where PostgreSQL can let it pass and fail the child's commit.
