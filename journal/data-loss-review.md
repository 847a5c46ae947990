# A second reading of the defenses against data loss

A model that had written none of the code read the WAL, consensus, replication, node and command code
after the work in [older-disks](older-disks.md), [damaged-files](damaged-files.md),
[operator-mistakes](operator-mistakes.md) and [evolving-formats](evolving-formats.md). The known faults
no longer occurred. Each fault below was shown on real processes before it was fixed.

## Two logs with one term history

All three nodes were returned to a snapshot, as after a reboot, and one later got its original disk back.
Both histories had started term 2 at the same LSN. With rows of equal size, no log ended inside a record,
which was the only check, so no conflict appeared, whether that log was shorter, equal or longer.

| Option | Result |
|---|---|
| A random step of the term after each reboot | Not built. It changes every term that users see, and misses logs that 0.1.0 let diverge. |
| A running checksum of the log | Not built. Complete, but a new record format and work on the commit path. |
| **The last record's checksum in the stream request** | Chosen. 0.1.0 ignores the extra bytes. It misses logs that differ earlier and end in the same record, and one whose end the primary no longer retains. |
| **Compare the log's end at startup with the first heartbeat** | Chosen too, because a longer log never gets a stream. |

A node that may have served clients reopens on a conflict, and would forget it, serve again and reopen
again. The witness now takes the term across that one reopening.

## A return to 0.1.0 during an upgrade

0.1.0 updates neither the witness nor `wal/synced`.

- A copy from before the return matched the stale witness, and the node helped to elect a primary without
  100 acknowledged rows. Trusting no witness at cluster version 1 would be complete, but a cluster with a
  dead member stays at that version, and each crash of a process would then need an operator. The witness
  now has the ctime of an entry that 0.1.0 deletes at startup. Only a block-level snapshot keeps both.
- 0.1.0 replaced an uncommitted tail that the marker covered, and the next upgrade quarantined healthy WAL.
  The marker now has its term, and is void if a later term has replaced that position.

## An invalid record from a peer

A record with a valid checksum and an unknown entry aborted the standby. Parsing each record on receipt
would add a second parse before every acknowledgment, so the standby now stops replay and reports
`replay_failed`. Two parts of my first version were wrong. It also stopped the node's candidacy, which
blocks the election if that node has the longest log; the existing transfer after a replay stall is enough.
And a slot or status record is published before it is decoded, so the surviving process could have taken a
checkpoint past it.

A commit LSN inside a record is now an error too. Records that decode but contradict the state, such as a
patch of a row that the same batch erased, still fail an assertion; only a bug or a forger produces them.

## Others

- With a primary, one rebooted standby and the rest absent, nothing commits, and the problem's text names
  `force-election`. Both force commands refused, because there was a primary. Stepping down was rejected:
  this primary resumes as soon as any third node returns. The commands now accept a primary that has had no
  lease for 5 s.
- A single node that had read a wrong checksum reported no problem. It now reports `corrupt_data`.

## Changed tests

- The older consensus scenarios had begun to exempt replaced disks from `check_electable_nodes`. They pass
  without the exemption, so it is removed there. The new random faults need it, so every election is now
  also checked directly for all committed records. `are_all_disks_current` is unchanged for the old seeds.
- `TruncatesATornTail` restores the earlier sync marker, without which its tail is no longer a torn one.
- The soak, the fault tests and the storage tests are as strict or stricter. The stream checker widens only
  its check of `now()`, by the measured step of the wall clock.

## Checked and left

- Four nodes with one down upgrade node by node, and survive a crash of the primary meanwhile.
  `cluster restart` refuses that case. With three nodes and one down, the upgraded node waits.
- A read error on the upstream causes no reseed. A lasting one leaves the standby behind until a switchover.
- A hand-written configuration whose directory is absent at its first start after 0.1.0 cannot be told from
  a new one, nor can a fresh copy of the output of `cluster init` on every host. Requiring
  `--create-cluster` for both would break each documented first start.
- `systemctl restart` on all hosts at once takes no lock. The witnesses survive, so it costs only time.
