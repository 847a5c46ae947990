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
profile is flat, and most of it is reading, verifying and parsing the WAL. Each shard of a backfill also iterates over
all keys twice, to plan and to send; that was not measured.
