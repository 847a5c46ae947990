# The WAL archive

## Problem

An accidental DELETE could be undone only to the last full backup. The archive must have no gap across
failovers, whether `wal_archive_directory` is one volume or a directory on each host, and a node cannot
tell which it is.

## Decisions

None of the rejected alternatives was built.

**Every node archives, and the archive is its only state.** A node lists the directory, follows the
files that its own log contains, and appends the rest. The primary waits 2 s and a standby 4 s, so in a
shared directory a standby normally finds nothing to do. Archiving on the primary alone leaves gaps in
private directories. Archiving everything everywhere quadruples a shared one.

**Files are named by both ends, and may overlap.** Segment boundaries are local, so segments cannot be
the unit. Names by start alone would need an exclusive create, and neither `link` nor
`RENAME_NOREPLACE` works on all network file systems. A file ends at a multiple of 16 MiB if it reaches
one, so nodes that race through a backlog choose equal names. Hourly subdirectories bound the regular
listing. A last file without transactions is replaced by the next one, or an idle cluster would add
43,000 files a day.

**Each cluster has a subdirectory named by its system identifier.** A restored copy has a new one, so it
cannot write into the original's files even with the same setting.

**Histories.** Each header has the term history and the checksums of the records at both ends. A
restore follows the newest history that contains the backup. A fork within one history epoch comes from
copied directories: the writer refuses to continue it, and a restore to choose.

**The archive cannot stop the node.** Its syncs throw instead of aborting, because the file can be
written again. Each access runs on a detached thread, so a hung mount delays no shutdown for long.
Nodes retain WAL for each other's archives, so one that loses its disk still completes its own.

**Incremental backups are hard links.** A chain of deltas would make each backup depend on all earlier
ones. The client sends a fingerprint of each table file that it has verified, and the node neither reads
nor sends those. Names and sizes alone would not do, since each node numbers its files alike.

## A wrong assumption

A restore gives the data to one node, and the others were assumed to reseed. They could not: a node
refused to send a seed before its first commit, which needed one of them. Earlier tests had under
16 MiB of WAL, which the peers simply streamed from the start. Any larger restore into several nodes
hung, and so did `force-primary` with empty peers. A primary now always sends a seed.

Two more came from comparing the code with the kernel's behavior. An unmounted volume looks like a missing
directory, which the writer created on the underlying disk; it must now exist. And a file is visible from its
rename on, so the round after a failed directory sync counted it as archived. Ancestors were synced only by the
call that created them, with the same effect. Now every write and every adoption syncs all three directories.
