# A store with 30,000 table files

2 TB are about 30,000 files. A build with files of 6 KB and memtables of 1 MB reached that number with 1.3
million parcels: one node, a budget of 4 GB, tmpfs, a hard limit of 20,000 open files, and an 8-core VM with a
load average near 30. Each figure is one run, and the times are upper bounds.

| Measurement | 22,000 files | 37,000-40,000 files |
|---|---|---|
| Start; stop, s | 1.6; 0.7 | 2.1; 2.1 |
| `CHECKPOINT`, s | 0.5 | 0.8 |
| `backup create`, s | 29, or 1.3 ms per file | |
| Memory after the start, MiB | 55 | |
| Open descriptors | 2,522, the store's eighth | |
| 500 updates/s after a restart: median; maximum, ms | | 11; 244 |

**The background scan broke.** It listed all files, under RocksDB's mutex, for each file that a compaction had
replaced since the pass began. Each published snapshot needs that mutex, and before the restart the same
updates had a median of 178 ms and a maximum of 958 ms. One listing now removes all replaced files from the pass,
and copies only names. That fix was not timed.

**Each flush and compaction costs time in proportion to the number of files**, for sorting and checking the new
version, partly under the same mutex. Here, compactions of a few KB each never caught up, and 3,000 updates/s
were not held. Real files are 10,000 times as large, so the CPU time would not matter, but the pause per
compaction remains and needs a measurement on a quiet machine. Reseeds were not tried.
