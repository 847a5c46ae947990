# A soak test in rounds

## Problem

The fault tests replaced their cluster every 25 faults, and their checker holds the whole history in
memory. Nothing tested what accumulates. In 30 minutes at 20,000 commits/s the primary had gone from 332
to 354 MiB, and a standby from 45 to 70 descriptors.

## Decisions

- **Rounds with new tables, not an incremental checker.** The checker defines what has committed by the
  final state, so checking in windows would have been a second checker. A round needs no change to it, and
  returns the nodes to one state, in which samples are comparable. The cost: no session, slot or large
  table lives longer than a round, and about a fifth of the time has no faults.
- **Two nodes are never restarted.** Otherwise a process lives for about a minute.
- **Medians of thirds, not a fitted slope or a maximum.** The WAL is a sawtooth, and faults cause peaks.
- **Processes are compared only when idle.** I first compared them under load too, but there the median
  was 49 or 60 descriptors in different thirds of one run.
- **`dirty_decay_ms:0`.** Idle memory varied from 146 to 192 MiB with jemalloc's default, and from 94 to
  111 MiB with it.
- **60 s for clients to resume, not 10 s.** The first run failed after a minute: the consumers' one Python
  process was parsing large transactions, and had attempted no slot creation on the restarted node.
  `random` keeps the limit of 10 s.

## What it found

| Finding | Cause | Fix |
|---|---|---|
| Two slots in one round skipped transactions that their consumer had received but not confirmed | psycopg2 confirms a keepalive's LSN if the application has confirmed the LSN of the last message. A change of a chunked transaction has its chunk's LSN, which can precede earlier commits. | Inside a transaction, a keepalive repeats the confirmed LSN. |
| A node's files grew from 21 to 766 MiB in two rounds, and as the primary it refused transactions | Its wall clock had jumped. RocksDB's delete scheduler waits for an absolute wall-clock time, so `*.sst.trash` stayed. | Our file system wrapper truncates deleted files by the monotonic clock. |
| Nine more descriptors after a `silence` fault | The clients had given up unnoticed, and the kernel's first keepalive comes after two hours. | Keepalives every 15 s. |

For the second, I rejected a clock that always returns 0 for the `SstFileManager`: its recovery from a full
disk uses the same clock, and would spin. That recovery still waits 5 s at a time by the wall clock.
Truncating in the calling thread would have delayed flushes, whose thread also purges files. The effect of
the new deletion on commit latency was not measured; its steps and its rate are the old ones.

## The growth at a steady load

Three nodes with a budget of 4 GB ran the order mix at 18,600 commits/s for 19 minutes. A standby's
descriptors other than table files stayed at 27, while its open table files followed the files in its
directory, from 6 to between 14 and 16. The primary's memory reached 833 MiB in six minutes and then
stayed between 801 and 856 MiB. The difference between two of its heap profiles, from the middle and the
end, was mostly blocks of table files and the current memtable. Both are bounded.

## Runs with earlier versions of the criterion

None of them violated a guarantee. Their binaries lack the fix for deletions.

| Minutes | Result |
|---|---|
| 39 | Passed 328 faults. Idle memory by third was 103, 106 and 108 MiB on the worse node. Its other files rose from 22 to about 34 MiB after a `full_disk` fault and stayed there; I did not find the cause. |
| 38 | Failed with jemalloc's default: 154, 153 and 169 MiB. Threads failed too, with 25, 23 and 26 against a tolerance of 2. |
| 32 | Failed on descriptors under load: 49, 51 and 65.5. Idle, that node had 27.5, 29 and 29. |

The I/O pool had 2 to 9 threads in idle samples, and the other threads were 22 to 25 on different nodes. The
two are now counted separately, with tolerances of 8 and 3.

## Independent review of the test changes

From the code at cd7f510 and the runs' logs; nothing was rerun. The proposed changes were not made then.

- **Flatness is less strict.** Idle samples and `dirty_decay_ms:0` still expose a persistent leak, and
  the two failures above fit noise and role changes. But threads may now grow by 3 + 8 instead of 2, and
  the self-test's leak was doubled to match. Proposed: sample after the I/O pool's idle timeout of 10 s,
  and restore the tolerance of 2 and the self-test.
- **A slow leak is not excluded.** Runs of 15 to 18 minutes detect only 80 to 96 MiB an hour. In all five
  complete runs without decay, node4 grew by 2 to 3 MiB in the last third. That may be warmup; a run of
  two hours should decide. The unexplained 12 MiB of files is far below its tolerance.
- **60 s is less strict, and unnecessary.** ce2e9f8 fixed the consumers' overload. In the seven runs of
  15 minutes or more, the slowest of 1,416 recoveries took 7.3 s. Proposed: restore 10 s.
- **Abandoning `CHECKPOINT` is less strict, and hides a server fault.** A demotion only interrupts a
  session, and `run_blocking` ignores interrupts, so on a hung disk the client never gets the documented
  57P01. The test also disconnects under every other fault, and `check_levels` ignores that outcome.
  Proposed: the server shuts down a demoted session's socket after a timeout. The test keeps the
  connection, continues its cycles, and requires an answer within the recovery timeout after the fault.
- **The sanitizer runs are stricter.** Neither newly suppressed function calls our code; `DeleteRange`
  can hide only a race on the key bytes that it copies. No test that ran before is excluded. The older
  `MemTable::Add` entry still hides races in `MemtableTree`. Proposed: run the deep `UNION` case too, and
  accept 54001 at depth 20 under a sanitizer.

Two proposals are now adopted. The recovery limit is 10 s again. A former primary shuts down the sockets
of its remaining SQL sessions after 6 s, and the test no longer abandons a `CHECKPOINT`. The `UNION`
case is unchanged.

## The thread tolerance is 2 again

The I/O pool reuses its most recent thread, so the others end 10 s after a burst. Idle samples now wait
11 s, all threads are one series again, and the self-test leaks one thread per sample. In one run of 20
short rounds (32 faults, testing build, no order load, no extended workload), the medians by third were
23, 23, 24 on one long-lived node and 24, 24, 24 on the other. A run of two hours has not been repeated.

A series with fewer than nine samples used to print a line and pass, so a soak of eight rounds checked no
process at all. It now fails the run.

## Details of the implementation

The soak test never restarts two of the nodes, since that would hide a leak. It needs at least nine rounds,
each of which creates and drops its tables. A resource's median in the last third of the run may exceed that
of the second third by 8 MiB of memory, 64 mappings, 8 table files, 4 other descriptors, 2 threads, 32 MiB of
WAL or 64 MiB of other files. It does not detect memory that a session frees when it ends.

## A run before release 0.4.0

On 4403c5f, beside a load average of 50-190, the soak passed 24 rounds, and failed in the 25th, after 69 minutes and 419 faults. A large
transaction got 53100 during `abandoned_slot`. The refusal was right, but its message did not name the large transaction, which the checker
requires; it now does. No other promise was violated. The run ended before the resources were compared.

## Later runs

All but the first had a release build and the default limits, and ran on four cores, beside a load average of up to 365.

| Commit | Minutes | Result |
|---|---|---|
| Between 894c450 and 03c5dee | 51 | A large transaction got 53100 as a standby began to reseed, with 885,044 usable bytes of 1 GB. The logs were lost. The [ledger](disk-ledger.md#shortages-that-were-none) no longer refuses for such a node. |
| 2bb90a3 | 13 | The checker found no cause for a 42704 of an index build. After a switchover, a second builder had dropped the index, and then got 42P07 itself, for which the checker disregarded it. It now accepts that pair. |
| 2c6a16c with 6ffe71a and its parent | 52 | It passed 19 rounds and 287 faults, and the idle files stayed at 28-37 MiB, except for up to 73 MiB on a node that twice kept an `unrecovered` directory. Then a primary aborted in a rollback while its WAL writes failed. A random fault run had found that too, and d704e95 fixes it. |
| 32f4a33, with `--seconds 3720` | 42 so far | No violation in 16 rounds and 255 faults. Its end is not recorded here. |

The second run also showed why 1 GB had not sufficed. A node's idle files other than WAL had 33, 51, 67 and 79 MiB after
its four rounds, because [small dropped tables](tombstones.md#small-dropped-tables) were never freed. At that rate, a
quarantine and a seed would each have had about 300 MiB of them after 51 minutes. I had first blamed only the seed's reservation.

No run of two hours has passed. Only an operator deletes an `unrecovered` directory, so two of them on one node could
exceed the tolerance of 64 MiB without a leak.
