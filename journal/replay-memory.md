# Memory of replay and of the key update log

## Problem

Replay limited a batch to 256 KiB of WAL, which says little about its memory. A row's ninth patch rewrites
it whole, so 640 kB of updates to 100 kB rows made a batch of 600 MB. Reading the apply path for other
small records that stand for wide rows found a second case: each write to a key of an undrained overlay
copies its staged row into the batch. Separately, an old snapshot retained every primary key update in
memory.

## Decisions

- **A batch rewrites at most 1 MiB.** Other rows take one more merge operand and stay due. Splitting the
  RocksDB write was rejected, because one transaction must stay atomic. Never rewriting a wide row needs
  its size, which costs the read that patches exist to avoid. A row's patches are combined before they
  are applied, so a longer chain copies it only once.
- **The applier publishes at 1 MiB of keys and values.** One record cannot exceed that by much: its
  transaction held the same rows in memory without spilling.
- **Key updates beyond 8 MiB move to the spill index**, 256 KiB at a time, in the committing session.
  Ignoring REPEATABLE READ snapshots, which never follow a moved row, was rejected: a long READ COMMITTED
  statement retains as much. A statement reads the disk only if its snapshot is older than what is there.

## Results

Peak resident MiB of the largest of four nodes in `python3 -m bench.memory`, with a budget of 256 MiB and
so a limit of 384. Testing builds on a loaded 8-core VM, one run each.

| Scenario | Change that it exercises | Before | After |
|---|---|---|---|
| `wide_row_replay` | Rewrite limit | 1,018 | 181 |
| `wide_row_updates` | Rewrite limit | 1,558 | 282 |
| `overlay_replay` | Batch limit | 1,828 | 271 |
| `key_updates` | Log on disk | 507 | 201 |
