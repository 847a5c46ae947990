# Warm standbys

## Problem

Replay applies patches without reading, so a standby's caches lack the working set. On separate
machines, with 300,000 hot rows among 15 million and 3,000 IOPS, orders waited up to 32 s after a
switchover and took 100 s to recover.

## Options

The third was built first, from these estimates. The first was built later and is compared below.

| Design | Rows that are only read | Restarted node | Work in a steady state |
|---|---|---|---|
| The standby reads the keys that it replays | Never warm: two thirds of the keys in the measurement below | Learns a key at its next write, and cannot tell when it is warm | A queue entry and a lookup per write: 32,000/s at 20,000 orders/s |
| The primary samples reads into a frequency sketch | Warm, except for what sampling misses | Gets the sketch | A shared write per sampled read, and the whole summary per interval |
| The standby pulls what the primary's caches contain | Warm | Gets all that is cached, in one finite pass | An entry per cache miss of the primary, and per cached range that it scans |

The value cache's ring buffer already is a log of hot keys: a miss appends, and so does a hit near
eviction. A position per shard therefore gives a standby exactly the new keys, and a hit costs nothing
more. The ring had to become traversable, so an entry stores its allocated size, in the same 16 bytes.
A standby reads each key into its own value cache, which replay updates and compactions do not affect.

A hit in the range cache numbers its page, under the mutex that it already holds. Misses and backward
scans go into a ring of 8,192 ranges, with `try_lock`. The standby loads only their first 16 entries,
so a single long scan is not repeated on every node.

Pulling gives flow control, and 32 KiB per reply does not delay heartbeats. The cursors stay on the
primary, because a position from a peer could point into the middle of an entry.

## Measurement

Three nodes and pgbench on one 8-core VM, testing build (-O1), table files evicted from the page cache.
1.2 million rows; updates of 15,000 scattered rows and index lookups of 15,000 others, so 45,000 hot
keys. 45 s at an offered 10,000/s, a switchover, then 10 s more. Three alternating runs:

| | Without warming | With warming |
|---|---|---|
| Pages of 4 KiB that the new primary read in those 10 s | 28,272; 23,049; 39,872 | 0; 12; 63 |
| Duration of the switchover command | 0.08; 0.07; 0.07 s | 0.45; 0.07; 0.08 s |
| Pages that warming read, per standby | | 41,450; 18,479; 20,081 |
| CPU time of warming, per standby | | 3.7; 3.4; 3.3 s |
| CPU time of serving two standbys | | 55; 140; 124 ms |
| Received per standby, at 13-14 bytes per entry | | 0.6; 1.4; 1.4 MB |
| CPU of the warming threads of an idle node | | 0.03-0.07% of a core |

Builds kept the load average at 40-100, so latency and throughput were noise and are not reported. The
cost on the primary's read path was not measured either. These runs precede the second pass below.

## Reading the replayed keys

The commit "Try warming standbys from the keys that they replay" queues each patched key for the same
loader thread and budget. Three nodes on a loaded machine, testing build, 60,000 rows, 150 hot rows of
each kind, three alternating runs. The page counts were equal in all runs.

| | Replayed keys | The primary's hot set (chosen) |
|---|---|---|
| Pages read after a switchover for the updated rows | 0 | 0 |
| For rows that are only read, by key / through an index | 296 / 412 | 0 / 0 |
| The three counts on a restarted standby | 6 / 296 / 412 | 0 / 0 / 0 |
| The loader's CPU time during 20,000 updates | 35; 7; 14 ms | 1; 1; 1 ms |

The restarted standby had loaded none of the updated rows either, but they shared one small new file.

## Mistakes and limits

- A promotion first waited only for the pass in progress. A test then found 162 of 990 pages cold:
  that pass had begun before the primary's last reads. It now waits for one that begins later.
- The budget counts pages, because the kernel reports no requests per thread, and a block usually spans
  two. By extrapolation, 300,000 scattered rows take up to 10 minutes.
- Lookups of absent keys are not listed. Backward scans warm only blocks, which a compaction replaces;
  the next such scan on the primary warms them again.
- A cold node stands for election last, but that alone does little: with one of four nodes down, only
  the longest log can win. A cold winner therefore transfers to a warm standby. A node is cold only if
  its first pass has taken over a second, so a small working set causes no second change of primary.
- That transfer first drained the sessions, which took 2.6 s on a slow disk (`2f34b4c:journal/runs-0.2.0-drills.md`).

## Details of the implementation

Twice a second, each standby asks the primary for the keys and ranges that it has read, and loads them into
its own caches, where replay keeps them current. A restarted or reseeded node gets all that the primary has
cached. A standby spends at most 1,000 disk reads of 4 KiB per second on this, and a tenth of a core, or a
whole one for the first load. It therefore needs minutes for a new working set of 100,000 scattered rows.

Elections and transfers prefer other nodes to one whose first load has run for over a second.
