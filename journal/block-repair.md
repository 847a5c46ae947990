# Repairing table files without replacing the node

## Problem

One bad byte disqualified a whole node, and each source of its reseed then found its own bad byte and withdrew. With
one on each of four nodes, in different rows, the cluster stayed down. A single fault cost a copy of the whole store.

## Options

| Option | Cost of one bad sector | Fails for |
|---|---|---|
| Copy the file from a peer | 64 MB | Always: nodes compact at different times, so their files differ |
| Copy the file's key range | 64 MB at the last level, but a file of level 0 spans all keys | Upper levels; system keys; a single node |
| Copy the key range of the bad blocks (chosen second) | The rows between the neighboring keys, and a reopening | System keys; a single node |
| Local parity (chosen first) | One read of the file, and 1.35% of the disk | Long extents; truncated and missing files |

Parity lies below RocksDB, so it cannot interact with patches, overlays or snapshots, and the reader sees no error.
Three Reed-Solomon rows over 16 interleaved columns encode at 4.6-5.1 GB/s of one core's time (-O2, SSE2). The
parity is computed from the page cache when RocksDB reports a new file, which is also the background scan's code
path. It is not synced: a torn one fails its checksums, and the scan replaces it.

## A range from a peer

- **Only rows are the same on all nodes.** Overlays drain, values are reclaimed and the catalog's history is folded at
  each node's own pace. So a source sends rows as if all its overlays were drained, and system keys cost a reseed.
- **The store is frozen first.** Rows from LSN L would undo any later local change. Freezing makes replay fail by the
  path that corruption already takes, so the replayer needs no hook.
- **The skip is in the store.** A mutation whose LSN a repaired range includes is dropped. A drained overlay's mutations
  have its commit LSN, so that covers them, and reads skip the same staged keys. Draining such overlays before
  answering was rejected: an elected node does not wait for that, and it can take minutes.
- **The node reopens.** An online installation would have to fail older snapshots, and invalidate four caches and
  RocksDB's table readers. Reopening took 0.15-0.3 s in the tests' logs, for 0.4-1.7 MB of rows on a loaded machine.
- **A range tombstone does not hide the old rows,** because scans ignore those. Each key gets a tombstone, which also
  removes rows that a lost tombstone had hidden.
- **RocksDB 7.8 cannot drop part of a file,** or a file of level 0. A damaged data block is overwritten by a valid empty
  one of the same size. A lost file leaves through `DeleteFilesInRange`, in an opening without `paranoid_checks`.
- **A block of zeros is not a safe empty block.** It has no restart point, so RocksDB's `Get` leaves its iterator's pointer
  to the hash index uninitialized, and then follows it. The model test crashed in about one run of eight. The block is now a
  padded Zstandard frame whose content has one restart point.
- **The lowest frozen node can always be served,** since a source needs an LSN at least as high. So repairs do not wait
  for each other in a cycle.

On a standby with 3 GB of rows, at a load average over 100, one run each:

| Damage | Rows copied | From the detection to the shutdown | Until it listens again |
|---|---|---|---|
| 8 MiB of zeros in a file of 135 MB | 8.3 MB | 0.33 s | 1.5 s more, 1.2 s of it to close |
| A file of 135 MB deleted | 133 MB | 0.25 s | 2.8 s more, 2.2 s of it to close |

With 1.15 GB at a load average of 80, the node was closed for 0.56 s (8 MiB of zeros) and 0.65 s (a deleted file of
67 MB), of which 0.2 s was the shutdown. In the first case it had already refused sessions for 2.3 s while it located the
damage, probably in the direct reads of a busy disk. So the target of no outage holds only for what parity
restores. Beyond that, the node's sessions are lost, and avoiding it would need the online installation above.

## What the randomized tests found

- RocksDB parses the properties block before it verifies the checksum, and "properties unsorted" names no file. The
  parity file's checksum of the footer, which identifies the file then, now covers the last 4 KiB.
- A table file that was truncated while open aborted the process, in an assertion of RocksDB's readahead.
- `test_random_damage` (bad blocks on all nodes, with kills during repairs, an index build and after an upgrade) found
  no fault of the server. Its first form passed without any repair by key range, so it now asserts one. A later run of 30
  seeds, half of them after an upgrade from 0.3.0, passed too.
- With `scale_divisor`, the scaled write rate made the tests take 30-60 s per seed, hence `scales_rates`.

## What a review found

- **A non-voter supplied external values that it had erased.** It gives up cluster slots by itself, and is tried before
  the primary. The recipient installed 12 bytes in place of 400 kB, and its next read of the slot invalidated that for
  the whole cluster. A source that lacks a slot's WAL or values now refuses ranges of values. It still sends rows,
  since it may have their only good copy.
- **A repair without space filled the disk and retried forever,** with a frozen store, because it took 53100 for the
  peer's failure. It now becomes a reseed, which can replace the store in place.

## Not built

Corrupt WAL still costs a reseed, although its bytes are the same on all nodes. A lost file of an upper level could be
repaired from only the peer's rows with recent LSNs, but deletions leave no such trace.
