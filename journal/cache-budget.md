# One budget for the row and range caches

## Problem

Each cache had an eighth of the memory budget. Orders scan nothing, so one eighth was unused, while 64 MB of
rows did not hold the mix's parcels. A miss costs a `Get` on the primary and another on each standby that
stays warm. The row cache also read its untouched index before writing it, which is two page faults and a
TLB shootdown per page.

## Options

Removing either cache was rejected on earlier figures: they triple reads by key
([store-write-path.md](store-write-path.md)) and more than double scans ([range-cache.md](range-cache.md)).
Letting each use what the other leaves free fails after one snapshot's `COPY`, whose pages would stay.
Estimating hit rates with ghost lists would add work to every miss.

So both evict in proportion to their size, and spare what has been read, which equals one clock over both
(17edc86). The row cache's fixed ring became a list of 64 KiB blocks from the common allocator, and its index
grows with the entries. The writer's sequence numbers, which reject a racing insertion, are now per 1/4,096
of the keys instead of per shard, and the writer prefetches the entries of 16 keys at a time.

## Result

These were built together, and measured as in [key-filter.md](key-filter.md), after 16 s of the mix.

| CPU per transaction, us | Before | After |
|---|---|---|
| The primary's sessions | 84, 99, 88 | 79, 93, 84 |
| Replay on three standbys | 11.4, 13.7, 13.1 | 11.3, 13.5, 12.4 |

Warming stayed at its cap of a tenth of a core per standby in all of these short runs. It now reads the
2,400 keys of a summary in order: 21.6, 25.8 and 24.2 us per key against 26.4, 31.6 and 28.1, in a driver.
Listing only keys that were read twice was not tried.
