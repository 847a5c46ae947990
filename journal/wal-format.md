# The WAL's framing and files

## Problem

One log serves as the redo log, the Raft log and the source of change capture. An LSN must mean the same
on every node, a lean order transaction should take about 150 bytes, and an idle node should hold little
disk because a test machine runs hundreds. These choices were reasoned, not benchmarked against each other.

## Decisions

**No term in a record.** Raft stores a term with each entry, 8 bytes here, or 5% of the budget. Each
primary's first record states its term instead, and `TermHistory` maps LSNs to terms. The history has its
own file because segment removal deletes old term-start records. It is written before the records, and
recovery drops entries beyond the log's end. The header is 9 bytes.

**Records do not span segments.** PostgreSQL's fixed-size segments need continuation records and page
headers. Here a segment is named after its first LSN and ends between records, so a reader gets
contiguous bytes and a sender forwards them without parsing. The cost: a large transaction makes a large
segment.

**Zeros 256 KiB ahead.** A sync that grows the file also commits the file system's journal. `fallocate`
does not avoid that, since the first write to an unwritten extent changes metadata. Zeroing whole
segments would cost 16 MiB per idle node.

**A trailer with the synced LSN.** An invalid record near the end is either a torn write, which is
harmless, or lost acknowledged WAL, after which the node must not vote. The first idea was to call it
corruption whenever valid data follows. That is wrong: a power loss can persist the later pages of one
write without the earlier, and after a power loss on all nodes none could vote. A separate file with the
synced LSN doubles the syncs. The trailer travels in the same write as the records. It cannot vouch for
the last group, so the flusher rewrites it after 100 ms without appends. Corruption of the last group
together with a crash in that interval still looks like a torn write.

**Readers share the insertion buffer.** Appends copy into immutable 256 KiB blocks, which the flusher,
the senders, the replayer and the decoders read without another copy. After a truncation a block's space
is not reused, because a sender may still hold the old bytes.

## Details of the implementation

Fixed-size integers are little-endian, and sizes in parentheses are in bytes. A varint is LEB128, and a string
is a varint size and its bytes.

`control`, `local_slots` and `wal/terms` are replaced atomically. Each holds an XXH3 checksum (8 bytes), its
format version (4 bytes) and a payload. `vote` holds its format version, its payload and a checksum. It fits
in one sector and is overwritten in place.

| File | Payload |
|---|---|
| `control` | System identifier (8), node id (4), redo LSN (8), whether the level is rich (1), the cluster slots as a string |
| `vote` | Term (8), the id voted for (4), whether the node is recovering (1), whether it is a forced primary (1) |
| `committed` | Term (8) and LSN (8), framed like `vote` |
| `wal/terms` | A [struct](evolving-formats.md#details-of-the-implementation) |

| Part of a segment | Fields |
|---|---|
| Header | format version (4 bytes), first LSN (8), checksum (8) |
| Each record | size with this header (4), checksum of the type, payload and LSN (4), type (1), payload |
| Trailer | zero (4), the LSN up to which the log had been synced (8), checksum (8) |
| Padding | up to 256 KiB of zeros, written ahead so that most syncs change no file metadata |

Each write replaces the trailer. At startup, an invalid record after the redo LSN is corruption if the trailer
or `wal/synced` covers it, or if a trailer follows it and each of its sectors was written. Otherwise it is a
torn write, and is truncated.

| Record type | Payload |
|---|---|
| `term_start` | The term. The first record of each primary; other records carry no term. |
| `lean_transaction` | The net effect on each key: put, patch of the changed columns, or erase. While a member archives, it starts with a set bit and 23 bits of microseconds since the last `time` record. |
| `rich_transaction` | The xid and commit time, then the changes in statement order, with table OIDs and old rows |
| `lean_begin`, `rich_begin` | None. Its LSN identifies a large transaction. |
| `chunk` | That LSN (8), then at most 512 whole entries, lean or rich, in statement order |
| `commit`, `abort` | That LSN, and for a rich commit the xid and commit time. A `term_start` aborts all open transactions. |
| `statistics` | The planner's statistics of one table, from version 2 |
| `sequence` | A reserved range of a sequence, of xids or of OIDs |
| `status` | 1 (on) or 0 (off) |
| `slot` | An operation on a cluster slot, as a [struct](evolving-formats.md#details-of-the-implementation) (`src/slot/command.h`) |
| `membership` | The members and the removed ids, as a [struct](evolving-formats.md#details-of-the-implementation) (`src/consensus/membership.h`) |
| `time` | The primary's clock (8). From version 2: before a lean `commit`, and each second while a member archives. |
| `cluster_version` | The [version](../docs/storage-formats.md#versions) that later records may use (4) |

A transaction's changes are entries (`src/transaction/record/commit_record.h`). An entry has its type (1) and
then those of these fields that the type uses: table OID (varint), key, value and old row (strings). DDL is an
entry that holds the changed catalog objects as a [struct](evolving-formats.md#details-of-the-implementation)
(`src/catalog/change.h`). From cluster version 2, a rich transaction also has its publications if they changed
before its commit, and a [relayed](../docs/gateway.md#how-it-works) commit starts with its tag
(`src/server/relay/commit_tag.h`).

RocksDB stores its applied LSN with each batch, so replay skips the transactions that it already has.

- `wal/terms`: The LSN at which each term starts, and a copy of each membership and cluster version record.
- `wal/*.wal`: WAL segments, named after their first LSN in hexadecimal.
- `wal/synced`: A lower bound of the synced LSN, its term, and the number of `terms` entries before it.
- `wal/lost_records`: Empty. Marks that startup found synced WAL missing.

Segment boundaries are local: a node starts a new segment after about 16 MiB, always between records.
