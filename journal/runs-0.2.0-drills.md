# Drills of 0.2.0 with the reserved mix

Commit d6003c6, with the method of `docs/performance.md`. Five sets of six VMs ran at the same time: A, B, D
and E here, and one for [large data](runs-0.2.0-large-data.md). fdatasync took 0.10-0.19 ms, and an idle
round trip 2.0-4.8 ms. Figures are the slowest transaction of each drill, in ms. Every listed run passed the
checker, with no disconnect and no unknown outcome. Steal is a VM's mean over the run.

A script outside the repository added the faults of `tests/fault/preload.cc` to `bench.drill`. With 8 million
parcels or more, it dumped only the scanned ones, verified the others in SQL, and compared the nodes by a
digest of all rows that each node's host computed.

## A change of primary (T12)

| VMs, highest steal, path | Drill | Runs |
|---|---|---|
| A, 5%, gateways ([plot](drills-0.2.0.svg)) | Control | 36; 35; 49; 46; 51; 40; 52; 41; 96; 50 |
| | Switchover | **202**; 109; 126; 98; 137; 121; **213**; 96; 134; 148 |
| | SIGKILL | 394; 378; 388; 505; 419; 396; 448; 420; 587; and on E, 424 |
| | SIGSTOP | 1,518; 1,562; 1,721; 1,505; 1,495; 1,682; 1,739; 1,798; 1,467; 1,565 |
| D, 3%, gateways, between the slow disks below | Switchover | 106; 101; 93; 135; 128; 105; 101; 135; 119; 110 |
| A, 12%, direct | Control | 95; **540**; **744**; **364**; **637**; 177; **502**; 90; 156; 80 |
| | Switchover | **223**; **733**; **867**; **398**; **844**; **217**; **737**; 199.6; 169; **244** |
| E, 1%, direct, run because of the row above | Control | 44; 62; 56; 58; 48; 49; 50; 50; 47; 59 |
| | Switchover | 150; 113; 141; 135; 142; 131; 122; 120; 140; 123 |
| E, 2%, gateways | Control; rolling restart | 40; then 119; 98; 98; 104; 105; 118; 110 for three together; 81 |

- Both misses through gateways moved to the same VM, which had 10-17% steal in those seconds. The drain and
  the election took at most 45 ms. In the direct run on A, each large backlog began while that VM was the primary.
- Switchover commands took up to 3.2 s, most of it the wait for warming. The tenth on A took **14.6 s**,
  probably because its target had restarted 27 s earlier. No host then injected the tenth SIGKILL.
- Each rolling restart waits for a successor's warming, which grew from 13 to 44 s with the working set. The
  last three overran their interval, and the tenth ended after the load, so it was repeated on a new cluster.
- In two further, unchecked switchovers (142 and 135), a profile of the new primary's first 100 ms showed its
  cores 57% idle. TLB shootdowns and the address space's lock were 14-20% of the sessions' samples. On one
  machine, jemalloc's `madvise` calls and copy-on-write faults in its metadata caused nearly all shootdowns.
  They wait for descheduled cores, which may be why steal costs so much. That is not fixed.

## A working set that is only in memory (T13)

On B: 15 million parcels, of which 150,000 are updated and 150,000 only read, and 3,000 IOPS on every node. The
standbys warmed for 9.5 minutes at about 500 reads/s. The table files were then evicted from every page cache.

| Drill | Runs |
|---|---|
| Control | 62; 59 |
| Switchover to each standby for the first time | 121; 118; 167 |
| Further switchovers | 131; 137; 114; 122; 139; 125; 167 |
| SIGKILL, every 20 s | 579; **2,792**; 523; **16,372**; **33,237**; **47,441**; **62,440**; **78,086**; **88,879**; **109,523** |

A restarted node needs those 9.5 minutes again, so from the fourth SIGKILL on no node was warm. The rate fell
to about 4,000/s, and the backlog accumulated.

**The second SIGKILL found a bug.** The restarted node won, as a cold node can, and took 2.6 s to transfer to a
warm one. It first drained its sessions, which were queued for the disk, so all six attempts failed. It now
transfers without a drain, at a warm standby's acknowledgment (2a006e5). That change alone on d6003c6 ran on D,
with 8 million parcels and the same working set and IOPS. One node was restarted with an empty page cache before
each SIGKILL, and the others kept theirs: 531; 462; 530; 427; 374; 460; 484; 411. The cold node won the third
and the seventh election.

## A degraded primary (T14)

| VMs, parcels | Fault on the primary | Transfer after | Runs |
|---|---|---|---|
| E, 15 million | None | | 64 |
| | Syncs take 300 ms, for 9 s | 4.9-6.2 s | 123; 190; 160; 173; 170; 110; 170; 121; 127; 116 |
| | Syncs hang | 4.8-4.9 s | 145; 144; 169; 147; 125; 146; 203; 122; 123; 143 |
| | Reads hang | 1.2-1.3 s | 1,624; 1,567; 1,671; 1,587; 1,588; 1,569; 1,540; 1,575; 1,594; 1,526 |
| D, 1 million | None | | 31 |
| | 30 IOPS for 15 s | 4.9-5.6 s | 131; 99; 94; 122; 114; 133; 118; 129; 132; 121 |
| | The same on all nodes | None | 12,164 |
| D, 1 million, up to 37% steal in single seconds | None | | 1,179 |
| | 10% of its packets are lost, for 15 s | 2.7-6.3 s | 2,594; 780; 367; 458; 359; 301 |
| | The same on all nodes, for 40 s | None | 10,767 |

The losses were 63 s apart, and included the packets to clients. A former primary sends little, so its estimate
of the loss decays slowly. In four of six switchovers back to it, 6-10 s after the loss had ended, it passed
leadership on again within 0.2 s. Each second attempt, 18 s later, stood. These ten switchovers gave 100-266.
