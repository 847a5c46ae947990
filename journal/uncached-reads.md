# Point reads from the disk

## Problem

With data ten times its memory, the primary needed 141 µs per transaction, against 53 with cached rows. A read that missed the
page cache started the disk read with `RWF_NOWAIT`, yielded, repeated the lookup, and otherwise repeated it a third time on the I/O pool.

## The kernel's cost

A throwaway program read 4,000 bytes at random offsets of 1 GB, in a control group of 50 MB on virtio-blk. One run of 1.5 s each:

| Read | Page cache, µs of CPU time | `O_DIRECT` |
|---|---|---|
| Blocking `pread` | 41 | 34 |
| io_uring, 64 active, submitted 1, 4 or 16 at a time | 16.6, 17.2, 15.1 | 6.8, 5.7, 6.2 |
| The same with a kernel polling thread | | 13.2 |

So sleeping costs most, then the page cache, and the size of a submission hardly matters.
