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
