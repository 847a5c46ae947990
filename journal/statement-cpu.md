# The instructions of a statement

## Problem

After [two](session-cpu.md) [passes](peak-day-cpu.md) of tuning, the queue for a session thread was still the largest wait on
an 8-core primary. The goal was 40,000 instructions per transaction in the session threads, by removing layers.
**It is missed:** the mix went from 70,000 to 55,000, and the basket mix from 99,000 to 86,000.

## Method

Callgrind ran one node with a profile per thread, and only the session threads count. Library functions are charged to the
module that calls them. Coroutines confuse its call tree above any wait, so the figures are sums of such flat costs. Valgrind
3.19 lacks `epoll_pwait2`, which a preloaded library mapped to `epoll_wait`.

These counts are not immune to load, as we had assumed. When the machine starved the node, the gateway's probes and the timers
doubled the count per transaction, so we discarded those runs. "Before" is 4403c5f with 8-12 sessions. "After" has these
changes on 313f7e9, with 32 sessions and without WAL syncs. The other modules' rows therefore include others' changes and
different batch sizes.

| 1,000 instructions per transaction, before and after | Mix | Basket mix | Checkouts | Forum, unnamed statements | Warehouse, unprepared and direct |
|---|---|---|---|---|---|
| `server` | 12.5, 10.0 | 14.7, 13.4 | 53, 41 | 20.5, 17.0 | 84, 77 |
| `protocol` and the codec | 7.2, 3.1 | 8.8, 4.4 | 31, 14 | 8.7, 4.3 | 31, 14 |
| `sql` | 7.8, 6.8 | 12.2, 11.3 | 47, 45 | 19.1, 14.3 | 351, 239 |
| `types` | 5.6, 3.6 | 8.5, 5.7 | 74, 34 | 14.1, 10.5 | 152, 119 |
| `transaction` | 14.7, 13.0 | 25.1, 23.8 | 69, 65 | 11.9, 10.7 | 144, 132 |
| `runtime` | 11.4, 8.7 | 13.3, 10.4 | 44, 31 | 10.0, 9.3 | 81, 108 |
| All, with storage and the link | 70, 55 | 99, 86 | 388, 294 | 100, 85 | 1,036, 908 |
| Misses of a 32 KiB instruction cache, 1,000 | 3.6, 3.1 | 4.7, 4.3 | 16.5, 14.8 | 4.8, 4.7 | 44, 45 |

## The least work

These are estimates, for a prepared statement with one row. The mix has 2.2 statements and one commit, and would need about 15,000.

| Step | Instructions |
|---|---|
| Any statement: four messages in, four and a resume point out, a clock and a counter | 1,000 |
| Waking the session | 700 |
| `SELECT`: a key, a cached row, the used columns | 1,000 |
| `INSERT`: a row, and for each key a lock, a filter and a write | 1,000 per key |
| `UPDATE`, `DELETE`: a lock, a cached row, the changed columns | 2,000 |
| A commit: the record, its tag, the release of the locks and a wakeup | 4,000 |

## Each change by itself

Instructions of the affected functions. No change was timed alone.

| Change | Unit | Before | After |
|---|---|---|---|
| An unprepared statement is compared with recent ones between their literals (`ShapeCache`) | Statement | 5,700 | 1,250 |
| A lexer with a table of character classes, without that cache | Statement | 5,700 | 4,200 |
| Messages are framed inline, and written with one check of the capacity | Mix | 4,000 | 1,500 |
| The codec's encoder writes in place instead of through protozero | Mix | 3,200 | 1,600 |
| A relayed session does not yield before and after its statement | Mix, `runtime` | 11,400 | 8,700 |
| Rows, keys and integers are encoded and parsed in place; `Value` is passed in registers | Mix, `types` | 5,600 | 3,600 |
| The same, with a table for the digits of a UUID | Checkouts, `types` | 74,000 | 34,000 |
| The write set has a hash table, and sorts its keys only for a scan | Mix | 1,450 | 930 |
| The description of a relayed Parse is built in place | Statement | 1,900 | 750 |

Not counted separately: a Parse of a cached text skips the parse tree, a lookup by key decodes only the used columns, a range
encodes its prefix once, and a statement reads the precise clock twice instead of four times.
`ShapeCache` costs each session thread up to about 1 MB, and a miss copies the template once more.

## Time

313f7e9 and these changes ran alternately on 32 cores, with four nodes and checked results. The first pair's CPUs waited for
the host's. The mix had 1,600 unthrottled sessions behind a gateway, and the unprepared warehouse 256 direct ones.

| | Before | After |
|---|---|---|
| Mix, session threads, µs | 65.9, 52.4, 52.7 | 55.6, 47.4, 49.8 |
| Mix, whole primary, µs | 85.8, 66.2, 66.9 | 73.6, 61.1, 64.9 |
| Mix, 1,000 commits/s | 60, 122, 125 | 73, 126, 124 |
| Warehouse, primary, µs | 1,720, 1,414, 1,402 | 1,561, 1,419, 1,345 |

So 22% fewer instructions save 6-10% of the sessions' time, and the warehouse gains nothing certain.

[The comparison with PostgreSQL 18](../docs/benchmarks.md#other-workloads) ran on the same machine. Two of its 18 cases are slower,
both with 32 prepared sessions. The hotel's primary then needs 331 µs per transaction against 474, and uses 8 cores against 12,
so its sessions wait. The suspects are the waking of threads and the wait of each read for replay. **That gap is not fixed.**

## Wrong guesses

- **There is no plan to keep and reset.** Operators are already immutable and shared, and an execution creates only a frame and
  a coroutine per operator. That and the cursor are about 800 of a statement's 25,000 instructions.
- **An arena could gain about 3%.** A transaction has about 32 allocations of 60 instructions with their release, and the
  allocator's thread cache is warmer than a session's own buffer would be. It was not built.
- **Privileges, triggers, constraints and publications** need about 500 instructions per transaction together.
- **Encoding on the stack and appending once** (built first) still needed 90 instructions for a varint of three bytes, because of
  `std::string::append`. `append_bounded` writes into the capacity, for which it calls a private method of libstdc++.
- We had expected the stages of a batch to help all sessions. They separate system calls, and a relayed session makes none.

## What stands in the way

- Time follows the instruction cache more than the count. A statement runs through about 90 KB of code, whose misses fell by
  only 13%. No function exceeds 5% of the instructions. A [profile-guided build](build-flags.md) is the tool for that.
- Locks, reservations, the commit, the scheduler, the link and storage are 30,000 of the mix's 55,000.
- An `UPDATE` decodes, encodes and compares the whole row: 2,900 instructions of the mix. Patching the encoded row could save
  half. It was not built, because triggers, indexes, foreign keys and error details all read whole rows.
- The resume point's default fields are still sent, and an unprepared statement checks its plan and locks twice.
