# Flushes, compactions and the memtable

## Problem

At peak, flushes and compactions took 6 us per mix transaction on each node, and 13 us with UUID keys: more
than replay, and the largest cost of a standby. Their profile is flat, and proportional to rewritten keys.

## Options

A throwaway driver wrote 6,000,000 transactions like the mix, or 2,700,000 with two random keys, to a `Store`
with a budget of 512 MB, in batches of 100. All variants ran at once on a 32-core VM, on tmpfs. Medians of
three runs, in us of CPU; the runs of a variant differ by up to 20%. The last column is one uncached read.

| Variant | Mix: writer | Background | Random: writer | Background | Read |
|---|---|---|---|---|---|
| 16 MB memtables, 4 files in level 0, ratio 10, LZ4 | 2.35 | 6.4 | 4.13 | 10.4 | 43 |
| 32 MB memtables | 2.48 | 5.0 | 4.38 | 7.5 | 40 |
| 8 files | 2.35 | 5.1 | 4.11 | 8.0 | 44 |
| **Both** | 2.53 | 3.7 | 4.32 | 6.7 | 42 |
| 64 MB memtables | 2.65 | 3.7 | 4.66 | 5.9 | 38 |
| Level ratio 5 | 2.39 | 6.1 | 4.09 | 10.1 | 41 |
| Level 1 four times as large | 2.32 | 6.6 | 4.03 | 11.5 | 39 |
| No compression in the upper three levels | 2.33 | 6.0 | 4.09 | 10.0 | 40 |
| 8 KiB blocks | 2.34 | 6.2 | 4.05 | 10.2 | 40 |
| Universal compaction, 8 runs | 2.35 | 4.7 | 4.11 | 7.4 | 44 |

Twice the memtable fits the old share of memory while at most two exist. A third and a fourth are charged to
the caches. Level 1 is half of what the driver used, since a larger one was worse. On clusters that ran the
mix side by side for 30 s, three standbys spent 7.2, 4.0 and 5.5 us per transaction against 12.7, 10.3 and
14.2. The price is up to twice the replay after a crash, and four more files for an uncached scan to seek in.
Neither was measured.

## The memtable

Insertion was a quarter of replay in a profile, apparently waiting for nodes. Descending for 16 keys at once
to prefetch them (fa98786, removed in 67c9ab4) gained nothing: the writer took 2.35 and 4.13 us with it, and
2.34 and 4.10 without. That profile came from an overloaded machine, whose caches were always cold.

The two casts in `memtable.cc` stay. RocksDB's own `MemTableRep::Get` would allocate an iterator per read, and
nothing public allocates in its `Arena`. Without them, only the skip list remains, which was 60% slower.
