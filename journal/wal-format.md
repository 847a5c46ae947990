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
