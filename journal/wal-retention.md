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

**A standby can fill its own disk** by receiving a backlog faster than it applies it. At its limit it
pauses the stream. Pausing always would delay the moment at which it can join a commit quorum.

**Members report their usable space each second**, outside the consensus messages, which are on the
commit path. A large transaction checks every reachable standby after each 4 MiB, and counts chunks that
the report does not include twice more. An absent standby is ignored, or it would block bulk work.

**The scan reads table files with direct I/O.** A cached page hides a bad block, and evicting pages
would cool the working set. RocksDB's `VerifyChecksum` pins all files for a whole pass, three days at
2 TB, so the scan opens one file at a time. Gradual deletion truncates a compacted file under such a
reader, so a failure counts only if the file is still live and a second read fails too. The repair is
the existing reseed.
