# Reseeding faster, resumably and in place

## Problem

A reseed used one connection on the replication thread of each side, and reached 521 MB/s. A resumed one read
everything again on both sides, and a source that was down for a second lost the whole download. On a disk without
room for two copies it filled the disk and retried forever.

## Files from one peer, or rows from several

Nodes' files differ, so several sources at once need rows, as in a repair (block-repair.md). That was not built:

- Sources would decompress and merge every row, and the recipient would write every file again. One thread writes
  table files at about 1.2 million rows/s, so narrow rows of 20 bytes would need 50 threads for 1.2 GB/s. This is an
  estimate; a copy of files takes 2.6-3.9 s of CPU time per GB on both sides together.
- The recipient's disk and link are the limit as soon as one source can fill them.
- System keys must come from one node anyway.

What is lost: a source that is gone for good costs the download so far. The recipient waits for it as long as that
download would take again at 500 MB/s, so a restart of the source costs only the files that it has compacted. The next
source's files of the same name and fingerprint are kept too, which nodes share after a reseed or restore. Completing a
lost source's store by key ranges was rejected on paper: a repair is limited to 4 GiB, at a tenth of a reseed's rate.

## Measurements

A store of 3.1-3.3 GB of random rows, in the source's page cache. Both nodes had eight cores of one machine, whose
other cores and disk were busy (load average 105-116). Builds with -O1.

| Version | Time | Rate |
|---|---|---|
| One connection, one run | 7.0 s | About 450 MB/s |
| Eight connections with their own threads, three runs | 2.25, 2.32 and 2.36 s | 1,410-1,470 MB/s |

Each connection is capped at an eighth of 2 GiB/s, and verifies a file before it sends it. Separate machines were not measured.

`bench.reseed` times all of it, from `cluster up` until the node answers, with four idle nodes on a quiet 32-core VM:

| 2.36 GB | Time | Rate |
|---|---|---|
| In the source's page cache | 3.32 and 3.50 s | 709 and 672 MB/s |
| Evicted from it | 3.68 and 3.70 s (the last run's rows were not checked) | 640 MB/s |

At this size that misses 1.2 GB/s. On a loaded machine, the log showed 1.45 s before the node's first message and 0.15 s for its
reopening, which do not grow with the store. There, at a load average of 140, the download of 1.18 GB alone ran at 1,209 and
1,363 MB/s, and at 1,016 and 1,042 MB/s uncached. The limits are the cap
of 2 GiB/s and that disk's 2.2-2.5 GB/s, which an uncached source on the same machine shares.

## Resuming without reading

A table file's last 16 KiB have its random id, which incremental backups already use as a fingerprint. That proves the
contents only if the end is written last. So the recipient syncs a file before its last chunk, and cuts off the end of
an existing file first. Without the cut, a download from a second source that is interrupted within a file of the same
name would leave the first source's end after the second one's blocks, all with valid checksums.

## In place

Replacing the store file by file would keep nothing usable, since a store with missing files serves no reads. So the node
deletes it at once, and takes the existing path of an empty node, which cannot vote. Its WAL stays in quarantine (I8).
The decision is kept only in memory: a marker file could be obeyed at a later start, when the peers are down.

Two standbys of an idle three-node cluster first deleted their stores at once, since each saw the other connected and no
commit stalled. That left one copy, and a primary that answered no query. A source now permits one recipient at a time
to do so, and an empty peer does not count toward the quorum that must commit without the node. Waiting for a commit
as proof was rejected: an idle cluster would never reseed.
