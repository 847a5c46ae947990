# Memory of sessions

## Problem

Each message and statement was exempt from the budget up to 16 MiB, with no total. With a budget of
256 MiB, 800 asyncpg sessions that prepared the same 50 statements of 4.3 KB took a node past 3.5 GiB,
because texts above 4 KiB shared no plan. A parse tree and a plan are about 170 times their text.

## Decisions

**Running statements wait.** Charging them to the work memory alone would make one burst of `INSERT`s
fail every hash join, so they have pools of their own and borrow at most half of the work memory. One
pool for everything deadlocks: sessions hold their messages while they wait for parse memory. So each
stage has a pool, they are used in one order, and a session releases later stages after waiting 100 ms
for a message.

Admitted statements can wait for a lock whose holder needs admission. I expected `Task::is_urgent` to
identify that holder, but it marks waiters. Instead any transaction that has run a statement may borrow
all free work memory once the pool stalls, and a timeout resolves what remains.

**Prepared statements give up their plans.** Weak references to the cache for all of them would add two
shared atomic writes to each point `UPDATE`. So plans are resident up to a total, and the others keep a
deduplicated text, which can spill.

**Rows are admitted where their size becomes known.** A read that finds a large value and no memory
drops the value, waits and reads again. Admission in `Value::from_bytes` would have covered computed
values too, but that function can run under a mutex.

Peaks in MiB of 100 sessions with one 4 MiB row each (one node, testing build, one run on a busy machine):

| | Messages and results admitted | Also reads, writes and commits |
|---|---|---|
| `INSERT` | 841 | 299 |
| `INSERT` in a transaction block | 1,132 | 300 |
| `SELECT md5(body)` | 488 | 182 |
| `UPDATE` of the key | 1,801 | 350 |

**Guarantees have totals.** 800 open transactions, each with 256 KiB guaranteed for its write set and
as much for a query, peaked at 538 MiB, and a query of 450 KB got 53200. With a shared overdraft and a
pool for small queries, the peak was 309 MiB and nothing failed. That run also had the next change.

**The allocator is purged above the budget.** 300 concurrent `INSERT`s peaked at 333 MiB with 80 MiB
admitted. `dirty_decay_ms:1000` gave 185 MiB and `narenas:4` 183 MiB, on a busier machine, so freed
pages in each thread's arena are the likely cause. Both settings would also affect the order workload,
whereas a purge above the budget does nothing below it.

## Not solved

Computed values and the blocks of concurrent scans are not admitted: the former get 53200 at the
budget. Each thread caches 32 regular expressions, of up to 8 MiB each, outside the budget.
