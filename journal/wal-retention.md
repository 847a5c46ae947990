# Retention by disk space, and the background scan

## Problem

Peers retained 4 GiB for an absent member: 15 minutes of rich WAL, against a three-hour reseed of 2 TB.
Corruption stayed hidden until a read, which on a standby comes with a failover.

## Decisions

**Three quarters of the otherwise free space.** Retaining up to the 1 GiB reserve was the obvious rule,
but an absent standby would then starve compactions, refuse large transactions and invalidate slots.
The limit counts the present WAL as free, so it does not oscillate, and it falls as the tables grow.

**Seeds and backups no longer carry all retained WAL**, which can now be hundreds of gigabytes. A backup
starts at the checkpoint or the oldest slot, and a seed at most 4 GiB earlier, unless an archive needs
more.

**A standby can fill its own disk** by receiving a backlog faster than it applies it. The first design paused
the stream whenever 64 MiB were unapplied at the retention limit. It ignored that commits can need the node, so
the bounded pause of release 0.3.0 replaced it. A report of usable space each second gave way likewise to that
release's, which is part of each acknowledgment.

**A working archive must not lose WAL to a small disk.** A standby with 100 MiB and a backlog of 200 MB, and a
primary with 150 MiB and a burst of 200 MB, each left a gap in a healthy archive. A round waited 2 or 4 s however
much WAL was pending, and retention fell to its minimum as soon as the free space dipped below the reserve, where a
standby that catches up routinely is. Now the archive's limit falls gradually, a round starts when a quarter of it
is pending, and a standby with as large a backlog pauses at that point. Pausing a standby that keeps up was
rejected on paper: a slow archive would then delay commits.

**The scan reads table files with direct I/O.** A cached page hides a bad block, and evicting pages
would cool the working set. RocksDB's `VerifyChecksum` pins all files for a whole pass, three days at
2 TB, so the scan opens one file at a time. Gradual deletion truncates a compacted file under such a
reader, so a failure counts only if the file is still live and a second read fails too. The repair is
the existing reseed.
