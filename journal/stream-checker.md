# Checking the streams of short-lived slots

**Problem.** A stream must hold every acknowledged transaction after its slot's start. The load
generator is stock pgbench, which reports neither parameters nor commit LSNs, and most slots live
for under a second.

| Option | Outcome |
|---|---|
| Compare with a permanent reference slot | Not built: the slot would keep rich mode on, and a decoder bug would affect both sides. |
| Apply the stream to a snapshot and compare with the tables | Not built: under continuous traffic there is no table state at the stream's end, and a later update hides a lost one. |
| Check only each row's counter sequence | Kept as one check. Alone it misses a lost update of a row that occurs once in the stream, which is the usual case. |
| Write a load generator that records its requests | Not built: the checked traffic would not be the measured traffic. |
| Recompute the parameters from pgbench's seed and log | Chosen. |

Each pgbench client has its own generator, and the log names each transaction's script, so a copy
of xoroshiro128\*\*, the distributions and `permute` gives every request with its start and
acknowledgment times. A mistake in them cannot pass unnoticed: the tables would not match. The tests
run the checker on stock PostgreSQL.

**Equal requests.** Two holds of one parcel are indistinguishable. Matching them in order of their
start times would reject a correct stream when one interval contains the other. The checker sorts
starts and ends separately: the k-th commit lies between the k-th start and the k-th end.

**Cost.** One run of 13,635 commits, on a shared 8-core VM: 0.8 s of CPU to recompute the requests
(spread over a process pool), 0.1 s for the tables and 0.3 s for each stream. pgbench's Zipfian
sampler rejects about 120 candidates per order at parameter 1.001, by calculation. Streams with
identical bytes are parsed once.

## A false violation from pgbench's clock

The checker once rejected a stream of stock PostgreSQL for its order. It took a transaction's start to be
the logged time minus the latency, but pgbench reads the clock separately for the two, and on a loaded
machine it had lost up to 4 ms in between. A fixed tolerance would be both unsound and lax. The start is
now the later of two provable bounds: the client's previous log line, and the computed start minus the
time since its thread's previous line.
