# Reservable columns

**Problem.** With remote clients the mix peaked at 6,000-14,400 commits/s on a half-idle primary, and at about
30,000 with uniform keys. One row commits about 500 times a second at a round trip of 2 ms, so the server's
share of a handoff is already negligible. Only a lock that does not span the round trip helps.

## Design

These options were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How does a later request test earlier conditions? | Evaluating other sessions' expressions: hundreds per grant, under a mutex. | Each statement reduces its guards, checks and overflow limits to lower bounds on sums of columns. The escrow keeps a sorted set per sum and tests only the strictest. `OR` and `<>` keep the alternative that holds now. |
| Where does the escrow live? | A table of its own, which needs a protocol against exclusive writers. | In the lock entry, exactly while somebody holds the mode `kReserve`. |
| What orders the commits of a row? | An exclusive lock, which would wait for the other reservations. A mutex, which cannot be held across a disk read. | A second mode, `kApply`, taken in key order. It conflicts with itself and not with `kReserve`. Both have the conflicts of existing table lock modes. |
| Savepoints, cursors, "has this transaction written?" | A second counter beside each write count. | A marker in the write set, without a WAL entry. |
| An upgrade by the holder | Writing the deltas when the row is locked: a failed condition could then not release the lock. | The locked row shows them, and they are written just before the first real write. |
| Other columns beside the delta | Counting readers and writers per column: a request can read the row just before a writer commits and leaves. | A column keeps its use (interval, read or assigned) as long as the escrow lives. That also makes it safe to change the option beside open transactions. |
| Arithmetic | `numeric` throughout, which is text. A 128-bit integer, which can overflow during a release. | 64-bit integers that become `numeric` on overflow. |
| `pg_dump` | Emitting the option, which PostgreSQL rejects. | `attoptions` is null for that application name. |

## Mistakes

- **A reservation revealed unconfirmed commits.** A sale of 120 from a stock of 100 reported `UPDATE 1` at once
  while a delivery was unconfirmed. A wait in every such reservation would cost the hot row a commit per
  statement. It now tests its bounds and read columns on the confirmed row too, and waits only if they fail there,
  if the transaction has reserved the row before, or if the table has a `NOT VALID` check. That costs one read of
  the store, which the measurements below do not include.
- **A waiter kept waiting after its row was deleted or moved,** behind the inserter of a new row with that key. It
  now shares the wait of the other row locks.
- **A wrong guard.** The first version exempted all of a transaction's own decrements from the lowest value
  that its statement can see, instead of only that statement's. A guard could then be false at commit. Twelve
  seeds of the serial model and the oversell test passed; 3 of 76 seeds failed. Half of the schedules now
  concentrate on one row, and 300 seeds pass (c10b823). The first regression test passed on the faulty build,
  because the other session's equal condition hid the fault.
- **Upgrades went to the front of the queue.** With a foreign key to the hot row, every order holds a key share
  first, so every reservation would have been an upgrade and starved an ordinary writer. An upgrade now passes
  only requests that wait for its owner.
- **A warm-up of 4 s** gave a maximum of 1,866 ms at 20,000/s, which fell steadily to 184 ms. It was the backlog
  of pgbench's synchronous connects and prepares on 6 threads. The runs below have 16 threads and exclude 9-10 s.

## Measurements

Five 8-core VMs with TLS, 800 sessions, alternating runs, each verified by the checker. The build was 8dc0703
with the reservations of e12dcb7, so it lacks later work on CPU cost. PostgreSQL 18 has TLS, 8 GB of buffers
and, at 2 ms, the better of 64 and 800 sessions. Commits/s:

| Server, load | Round trip 1.9-2.7 ms | 11.6-12.8 ms (10 ms requested) |
|---|---|---|
| Reserved mix | 27,029; 27,624; 29,217 | 20,181; 21,541; 17,878 |
| Uniform mix | 28,309; 28,116; 27,899 | 20,021; 21,617; 16,638 |
| Mix | 11,629; 13,602; 13,934 | 3,897; 3,866; 3,493 |
| One row, reserved | 12,856; 13,744; 13,327 | 9,662; 9,768; 8,722 |
| One row, locked | 484; 546; 485 | 47; 46; 37 |
| Reserved mix offered at 20,000/s | 19,954; 20,081; 19,969 | 20,942; 19,820; 16,174 |
| Its maximum latency, ms | 79; 76; 72 | 1,598; 1,526; 4,484 |
| 0.1.0, mix | 14,088; 12,022; 12,192 | 5,341; 5,046; 4,722 |
| 0.1.0, uniform | 27,256; 27,552; 27,429 | 19,539; 20,572; 16,978 |
| 0.1.0, one row | 474; 522; 506 | 46; 45; 38 |
| PostgreSQL, mix | 6,111; 5,830; 5,970 | 3,480; 3,271; 3,039 |
| PostgreSQL, uniform | 9,812; 10,125; 9,954 | 10,137; 10,717; 8,812 |
| PostgreSQL, one row | 136; 140; 145 | 35; 34; 29 |

At 12 ms, the mix's 2.2 round trips and its commit let 800 sessions offer only about 21,000/s whatever the keys,
so the startup backlog never drains. Two other figures of that column are distorted. The plain mix is faster
until its sessions have piled up at the row, which takes 33,000 transactions, so the 9 s runs of 0.1.0 and
PostgreSQL overstate it more than the 20 s runs do. The locked row is below its limit of 85/s, probably because
most sessions commit only once, and pgbench prepares their `COMMIT` while they hold the lock.

**5,000 sessions**, relative to 800. The reserved mix kept 90%, 96% and 48% on separate machines, with 0.6%, 5%
and 16% CPU steal on the client. The plain mix showed 143-216%, which is the same pile-up and means nothing. On
one 8-core VM: 88%, 91% and 85% before (7fb19a9); 96%, 98% and 82% after; 100%, 90% and 90% reserved. The 32-core
setup that gave 70-77% was not repeated.

**Tables without the option.** Eighteen alternating pairs on one VM, whose speed varied by a factor of two, gave
a median of 1.03 times the CPU per transaction of 7fb19a9 (0.82-1.33). Eight runs of both builds at the same
time gave 1.01 in total (0.93-1.10). Instruction counters were not available.
