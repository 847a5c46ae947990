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

## Two T1 runs that failed

Two consecutive runs, of different binaries on one VM, failed because the first slot delivered an order that
lay outside its lifetime. pgbench logs the monotonic clock plus a difference to the wall clock that it
measures once (`epoch_shift` in its source). The harness timed slot creations with the wall clock itself.
Any step during a run therefore separated the two scales.

I stepped the clock of the harness, the clients and the nodes by +1 s with the preloaded library, on the
harness and binary of ea2ed8c, one run each:

| Step | Old harness | Now |
|---|---|---|
| After pgbench started, before the first slot | `slot consumer1: no client sent these values while the slot existed`, for an order: the symptom of the two runs | Passes, and counts one step |
| While the first slot existed | `now() is outside the transaction's duration` | Passes, and counts one step |

That shows a step to be sufficient. It cannot show that one occurred: those runs' seeds and slot times
existed only in memory.

| Option | Outcome |
|---|---|
| Discard a run with a step | Not chosen: it loses a run of 30 minutes, and could excuse a real violation. |
| Preload a library that gives pgbench a fixed origin | Not built: every client machine would need it. |
| Use pgbench's method in the harness, and convert its log | Chosen. Only a step between pgbench's launch and its first output leaves its origin unknown, and that is reported as such. |

A violation now also saves the replayed requests, the seeds, the slot times and the steps.

## Tens of millions of commits

The checker above keeps Python objects for every request and runs on one core. A 30-minute run has 36
million commits and an 11 GB stream.

| Option | Outcome |
|---|---|
| Compare totals, as the check of large tables does | Not used here: it misses order, duplicates that offset losses, and wrong values. |
| Shard the existing checker by key | Not built: real-time order spans keys, and the cost per transaction would stay. |
| Check during the run | Not built: the checker would compete with the servers for the cores. |
| Parse in chunks on all cores, and check NumPy arrays | Chosen. It shares the parser and the interpretation of a transaction with the first checker. |

Matching equal requests is sequential in the first checker. The bulk form assigns every transaction its
earliest request, computes the running maximum of the start times, advances those that contradict it,
and repeats. Each step only raises indexes, so it reaches the same assignment.

xoroshiro128\*\* is linear, so 2,048 outputs are the XOR of 16 precomputed blocks, one for each byte of the
state. That makes the Zipfian sampler's rejected draws cheap.

Whole checks on 8 cores, one run each: 99 s for 21.6 million commits in 900 streams; 327 s for 35.9 million
with six snapshots, much of it on one core for the snapshots. Memory still grows with the commits. That
run fitted in 32 GiB, together with its files and the four nodes.

The plots use gnuplot. Debian 12's python3-matplotlib needs libboost1.74-dev, which conflicts with the
Boost 1.81 that the build uses.

## Details of the implementation

The order checker verifies that each stream is complete. It requires a transaction that overlaps a slot's
creation only if another stream shows its LSN.

## One checker instead of two

The order workload had a strict checker on Python objects, and a faster one on arrays that checked less. The
array checker remains, because the benchmarks have millions of transactions. It gained `test_decoding`, the
agreement between streams, and the exact bounds of holds and releases. We first took it for equally strict, but
a second reading found that it accepted a `now()` between two equal requests. That is fixed and tested.
