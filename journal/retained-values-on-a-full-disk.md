# Retained values on a full disk

## Problem

[External values](external-values.md) and the fixes for [full disks](bugs/backlog-fills-standby-disk.md) were written
apart. The fixes free a slot's WAL, but a slot now also retains the values that later commits have replaced.

| Gap | Found by | Fix |
|---|---|---|
| A failed save of the local slots kept a dropped slot's values | Reading | Both positions are kept for each slot. |
| A discard during a backlog kept the values | Reading | It releases them too. |
| A crash after that release could leave a valid slot without its values | Reading; no test | Maintenance invalidates each slot before the last erased value. |
| Only the primary's disk limited the values of a cluster slot | A test | A standby applies that limit too. |
| A standby with a slot never caught up with updates of 100 kB values | A test | Below. |

## The backlog

The standby was paused while incompressible updates wrote 1 to 1.2 times its disk. Release 0.3.0 caught up on 100 and
400 MiB, because its flush drops overwritten rows. With the release of the values alone, the merged code filled 200
and 400 MiB: the WAL took the disk, and the checkpoint then had to write as many bytes of values.

| Attempt | Runs that caught up |
|---|---|
| The pause and the checkpoint count the lesser of the retired bytes and the memtables | 0 of 3 (100-400 MiB) |
| Also count unapplied WAL, discard before the flush, and discard by the size of the values | 1 of 3 (400 MiB) |
| Count unapplied WAL only in the pause, but before the first value is retired too | 0 of 8 (160-400 MiB) |
| Count the whole memtables, and discard after the flush. Chosen. | 160 MiB: 0 of 1; 200: 2 of 3; 300: 1 of 1; 400: 10 of 10 |

My wrong guess was that an erased value needs no space. A trace showed the retired bytes fall from 90 to 32 MiB, so
the stream resumed, while a flush that had already begun went on to write all 90.

A discard goes further by the size of the retired values, because the compaction that frees some of them copies the
others. It can so invalidate a slot whose WAL alone would have fitted.

## Open

A slot may always keep 32 MiB, and the compaction needs room for a copy of that. On a disk under about 320 MiB the
reserve is smaller, and the standby can still fill.
