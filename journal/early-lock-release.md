# Early lock release, and what it must not reveal

**Problem.** The busiest inventory row gets about 8% of the orders. A lock that is held until the
quorum answers limits that row to one commit per round trip and fsync. Releasing it at the WAL append
removes that limit, but exposes versions that a failover can still discard. The choices below come
from reasoning and from the schedules in `tests/unit/transaction/concurrency_test.cc`.

**Gain.** 551d1cb holds the locks until the commit is visible. Three interleaved 4 s runs of the peak mix
on one 32-core VM gave 32,200, 29,700 and 30,600 commits/s that way, and 92,600, 94,800 and 90,100 with
early release. With each node on its own machine, a round trip of 2-3 ms and disks capped at 600 IOPS, three
alternating runs made about 55,000 commits each with late release, and 191,000 to 220,000 with early release.

| Question | Rejected | Chosen |
|---|---|---|
| Who owns a pending version? | A copy in the lock table: an allocation per write, and a cleanup pass on the applier thread. | A view into the committer's arena. The committer waits for the apply anyway, and then removes it. A terminated session passes its arena and locks to the applier. |
| Which locks are released early? | All row locks. A row that is locked with `FOR UPDATE` only, as a mutex for other rows, has no pending version. Its next holder would have no dependency and would read a snapshot without the previous holder's writes. | Only the locks of written keys. |
| How does a commit learn its outcome? | Wait for the applied LSN, then compare the WAL's term there. If the new primary's log is idle and shorter than the truncated tail, that wait never ends. | A watermark per term. The first record of a later term resolves every waiter against the old term's end LSN. |
| What happens to locks at a term change? | Cleaning a shared table while old transactions still use it. | Each term has its own lock table and sequence ranges. |
| How does `REPEATABLE READ` detect a conflict? | Comparing row bytes: it misses `SET x = x`, which applications use to force a conflict. | Each stored value starts with the LSN that wrote it. The applier adds it, so it costs no WAL. |
| A waiting `UPDATE` finds that its row's primary key has changed | Treating the row as deleted: the update is silently lost, where PostgreSQL follows the row. | An in-memory log of key updates, kept while an older snapshot exists. |

**Found by comparison with PostgreSQL** (`tests/integration/test_isolation.py`). The first version let
`REPEATABLE READ` insert a key that its snapshot still had, on the assumption that the own write just
hides the old row. It does in the table, but the snapshot's secondary index entries then lead to the
new row. A store clustered by primary key cannot show both rows, so that insert now gets 40001.

**Found by the history checker.** A standby can apply a commit before the primary does, so a read on
the primary missed rows that a consumer had already received (79 of 5,652 reads on an overloaded
machine). The commit LSN at the start of a statement now counts as a dependency: snapshot reads wait
for it, and writes by key still do not.

## Row counts and side effects

**Problem.** We assumed that a row count is harmless until COMMIT. It is not: a client that gets
`INSERT 0 0` from `ON CONFLICT DO NOTHING` discards its message and rolls back, and a failover then
discards the conflicting row. `set_config` and advisory locks also carried pending values out of the
transaction. `tests/integration/test_unconfirmed_commits.py` holds a sync to show each case.

| Option | Why not, or why |
|---|---|
| Every statement waits for what it has seen | It is late release again, a third of the peak (above). |
| ROLLBACK waits | The client has acted by then, and may just disconnect. |
| A statement with a count of 0 waits for all dependencies | It misses partial counts and inserts over a pending delete. It also makes a transaction that holds a hot row wait when it deletes an unrelated absent key. |
| Chosen: the lock entry remembers the last pending commit that created or deleted its key. A statement waits for that one, and for the version of a row that it skipped or whose keys it changed. | Updates of a hot row, its child inserts and `DO NOTHING` on it still never wait. The cost is one more LSN per lock entry. |

Volatile functions wait by default, in one wrapper in the registry, so a new one is safe. Six value
generators are exempt. These options were compared by reasoning, not timed.

## Rechecks and queue order

PostgreSQL runs `EXISTS` and `IN` as joins, and its recheck after a lock wait keeps the joined row. Our
recheck ran the subquery again, and could pair the row's new version with another row of the old snapshot.
It now finds the first match of the old version and tests that. `NOT EXISTS` always passes PostgreSQL's
recheck, and [now ours](bugs/read-committed-recheck-differs.md).

A related fault was found by reading: an update by key saw a row from a pending insert, while its subquery
read a snapshot without that commit. Statements with subqueries now start from the snapshot.

A first-come queue made child inserts wait behind a blocked `FOR UPDATE` of their parent. PostgreSQL lets
them pass, and can starve the waiter. A plain limit on passes would stall all child inserts behind one long
holder. Requests therefore pass as long as the first waiter is blocked by a holder that was granted at
most 100 grants after its arrival.

## Details of the implementation

A written row is unlocked when its commit record is appended, before the quorum has
it. The next writer builds on that pending version, so one row can commit many times per network round trip.
That writer waits for the version to commit before it reads a snapshot, returns rows or an error, calls a
function with a side effect, or reports that it skipped the row. It also waits if the version created or
deleted the key. Only "the row was written" is reported at once, and like any write it counts only if `COMMIT`
succeeds.
