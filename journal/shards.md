# Shards

**Problem.** One connector applies about 10,000 changes/s. Users divided a stream by row filters, but a new publication
delivers nothing of an existing backlog, which is when they need it, and each filtered stream decoded every row twice.

**Design.** The shard is a field of the slot, so a copy has its source's position and backfill. The decoder hashes the
row's key in the WAL, and decodes nothing else of another shard's row.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is hashed | The stored key, without its storage id | The key's text is easier to compute elsewhere, but needs the decoded row and depends on output settings. `walshift_compute_shard` and the manual's table give the encoding instead. |
| Hash to index | Modulo | Ranges of the hash would allow any split, but `INDEX/COUNT` could not name the parts of one. |
| An option of the stream instead of the slot | No | A consumer that changed it would lose rows silently. |
| Transactions without a row of the shard | Omitted | test_decoding and wal2json would send each shard a Begin and Commit for all of them. |
| A key update between shards under `publish = 'update'` | Sent | As an Insert and a Delete, both halves would be filtered out. |

**Cost.** The aim was twice one whole stream for eight shards. A backlog took 3.3-3.6 µs per transaction against 1.6-2.1,
which is 1.6-2.3 times ([shared-decoding.md](shared-decoding.md) has the method). The first version took five times: all
shards read and parsed each batch at once, and stored rows and messages that no other shard needs. Live, eight shards and
one stream differ by less than the benchmark's noise.

Shards that cannot share miss the aim: one alone takes 0.54-0.78 µs, so eight take about three times a whole stream. Its
profile is flat, and most of it is reading, verifying and parsing the WAL.

## A backfill over shards

The target is 1 GB/s over three standbys, and it is **missed**. `python3 -m bench.backfill --rows 1000000 --plugins pgoutput
--shards 1 3 8 24 --repeats 4` sends 281 MB of cached rows. It ran with the testing build (`-O1`, assertions) on 24 cores of a
32-core VM with a load average of 156-176, so the CPU times, summed over the four nodes, say more than the rates. The table
has the last three rounds; the first overlaps the load's background work.

| Shards | CPU per byte, ns | CPU per row, µs | MB/s | WAL per row, bytes |
|---|---|---|---|---|
| None | 4.0-4.6 | 1.13-1.29 | 270-295 | 1.3 |
| 3 | 5.9-8.3 | 1.66-2.33 | 326-429 | 3.9 |
| 8 | 9.6-11.5 | 2.68-3.24 | 300-327 | 10.3 |
| 24 | 22.3-27.2 | 6.26-7.64 | 131-179 | 30.9 |

A row costs about 0.9 µs once, and 0.25 µs more for each shard. What stands in the way:

- **Each shard iterates over all rows twice,** to plan a chunk and to send it, in one task. With a core for each, N shards
  need 0.25 + 0.9/N µs per row of the table. For these rows that allows 510 MB/s with 3 shards, 780 with 8, 980 with 24,
  and never over 1,120. So the target takes about 30 cores, where the rows alone would take 4.
- **Each shard logs its own chunks,** with an LSN for every row of the range, so the WAL grows with N too.
- A chunk has 1 MiB of the table, not of the shard, and only three are requested ahead. Each shard therefore waits for as
  many commits as a whole stream does. That may explain why 8 shards took 0.9 s with 0.35 s of CPU time each, but so may
  the machine's load. Dividing a request's fill ratio by N is a change of one line; it was not measured, and so not made.

Sharing the planned boundaries between the shards of a node would remove one of the two passes. Removing the other needs
one scan that feeds all of a node's shards, which must then advance together. Shards by key range would read only their
own rows, but would put all new rows of an ascending key into one shard.
