# The roofline of one order transaction

A mix transaction averages 2.2 client round trips and 1.6 row writes, which four nodes apply.

**Method.** `perf stat` on each process, and `schedstat` per thread, for 5 s of the unthrottled mix with 800
sessions. All ran on one 8-core VM at 2ab5fc8, with 1% CPU steal, once: 30,700 commits/s, against 93,200 for
`ceiling_server`. Counting system calls slows both. The VM has no cycle counters, so costs are in µs of CPU.

| Per transaction | Lower bound | `ceiling_server` | Walshift |
|---|---|---|---|
| `recv` and `send` on the primary | 4.4 | 4.2 | 4.5 |
| Other system calls on the primary | 0 | 0.3 | 1.2 |
| System calls on three standbys | 0 | | 1.2 |
| Context switches, all servers | 0 | 0.04 | 0.9 |
| `fdatasync`, four nodes | 0.01 (groups of 400) | | 0.14 |
| CPU of the sessions | 39 (the ceiling) | 39 | 92 |
| CPU of the apply, four nodes | | | 21 |
| CPU of WAL syncs, four nodes | | | 18 |
| CPU of replication, four nodes | | | 14 |
| CPU of pgbench | | 44 | 65 |

The ceiling is below 4.4 calls because its rate and its counters come from different intervals. The WAL
is 67 bytes per transaction lean and 235 rich, so 100,000/s need 24 MB/s per disk and link: bytes never limit.

A profile divides the sessions' time as follows.

| Part | Share |
|---|---|
| Kernel, nearly all TCP; on loopback this includes delivery to the client | 39% |
| Reading rows that miss the row cache (RocksDB `Get`) | 18% |
| Protocol messages, parameters, portals | 20% |
| Execution, without that read | 10% |
| Commit: encoding, WAL append, lock release | 9% |

Parsing and planning cost nothing for a prepared statement. No function of ours exceeds 2.2% of the sessions' time.
The largest ones only touch a session's state for the first time, which suggests cache misses among 800 sessions.

## The three limits

1. **CPU.** The protocol and pgbench alone take 83 µs, so 8 cores can do 96,000/s. Everything takes 210 µs.
2. **The client.** Four pgbench threads saturate near 100,000/s of the mix and 200,000/s of the scan. On 32
   cores without consumers Walshift reached 90,000-95,000 and 179,000-197,000. With 16 threads the mix reached
   97,000-121,000, and the scan no more than before.
3. **The busiest row** changes hands at most once per client round trip, so the mix cannot exceed 42 divided
   by that time: 210,000/s at 0.2 ms, and 21,000/s at 2 ms. No server with PostgreSQL's locking avoids this.

What remains on the server is the row read, which needs a faster store than Debian's RocksDB with its
assertions, and the syncs and wakeups of small groups ([session-scheduling.md](session-scheduling.md)).

## With consumers, on 8 cores

T2 reaches only 2.8 times PostgreSQL's rate when everything shares 8 cores. One 4 s profile of the whole
machine at f34789a (24,300 commits/s under `perf`, 9% steal) shows no single cost that would close that gap:

| Threads | Share of the machine |
|---|---|
| Sessions and streams | 32%, of which 12 points send TCP packets and 5.5 are RocksDB's `Get` |
| pgbench and three pg_recvlogical | 20% and 6% |
| Idle | 19% |
| Replay, replication and WAL syncs of four nodes | 5% each |
| Flushes and compactions of four nodes | 6% |
