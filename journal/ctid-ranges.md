# Loads by `ctid` range

## Problem

PeerDB and Materialize split an initial copy by ranges of heap blocks. Walshift's tables are ordered by key and
have no blocks. The first plan was to document each tool's key-based mode. Their sources showed two obstacles:

- Materialize has no such mode. Even with one worker it sends `WHERE ctid >= '(0,0)'`.
- PeerDB computes the block count as `pg_relation_size / block_size`, and copies nothing, with only a warning,
  if that is 0. Its key-based mode reads `block_size` too. Adding that setting alone would have turned an error
  into a silent loss of every table whose estimated size is below 8 KiB.

## Options

| Option | Verdict |
|---|---|
| A hash of the key as `ctid` | Each of N ranges scans the whole table. PeerDB's last range is closed, so rows beyond its block count would be lost, and that count comes from an estimate that changes. |
| Blocks as fractions of the key space, from RocksDB's size estimates | Parallel, but the estimates change with each flush, and the connections of one load would disagree on the bounds. |
| All rows in block 0 (chosen) | Right for every partition of the blocks, at any time and on any node. The other ranges are constant false conditions and read nothing. The copy of one table is serial. |

Only the last was built. `pg_relation_size` is at least one block. Every use that treats `ctid` as a row's
identity, such as `DELETE ... WHERE a.ctid < b.ctid`, still gets 0A000, as does a bound inside block 0.
