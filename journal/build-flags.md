# Compiler flags and RocksDB's version

The release build is `-O2` with a [recorded profile](#a-committed-profile), and both the static and the shared RocksDB of Debian 12 have assertions.

**Method.** One cluster per variant, all at once on the same 32 cores, each with 300 unthrottled sessions.
CPU time of the primary's sessions per transaction, kernel included, in us, in three runs of 10 s. Compare
within a position only. The tables were not checked. The inserts are those of [key-filter.md](key-filter.md).

| Build | Mix | Ascending inserts |
|---|---|---|
| `-O2` | 82.7, 88.0, 95.3 | 67.8, 72.8, 82.6 |
| `-O3` | 83.7, 88.3, 96.0 | 68.2, 73.2, 85.4 |
| `-O2 -flto=thin` | 82.9, 85.6, 95.2 | 67.2, 70.5, 83.0 |
| The same with `-fprofile-use`, trained on the mix and UUID inserts | 76.0, 78.4, 83.4 | 58.9, 63.2, 76.3 |

Only the profile gains, 8% to 13%, and it was not adopted at first. We assumed that it cannot be committed, so each `./run` would build
twice and run a training load in between, and no two builds would be equal. Inlining across modules could
also keep the address of a `thread_local` across a wait, after which a coroutine can be on another thread,
and the test suite runs on a build without it. A profile without ThinLTO was not measured.

**RocksDB 11.8.1** without assertions (conda-forge's shared library) needs three changed calls. That the
assertions were expensive was a wrong guess:

| CPU, us | 7.8.3 | 11.8.1 |
|---|---|---|
| Mix for 30 s, all nodes, per transaction | 120, 148, 129 | 124, 154, 134 |
| [Driver](compaction-cost.md): background, per transaction | 3.95, 4.12, 4.19 | 3.70, 3.95, 3.79 |
| Driver: one uncached read | 26.4, 31.6, 28.1 | 32.8, 35.3, 32.5 |

Both used the same options, so the newer block cache was not tried.

## A committed profile

CPU time is what limits the peak day, so the profile came back, without ThinLTO. Inlining then stays within a file, as in
the tested build. The assumption above was wrong: Clang's indexed profile names functions and has a hash of each one's
control flow, so it can be committed. It has 3.5 MB, or 0.9 MB compressed. A function that has changed is compiled as
without a profile, so an old profile costs only its gain. Builds stay reproducible, and take no second pass.
`./run profile` records it again, from the peak day in 64 MB of memory, three other schemas, each interface and the ORMs'
statements.

The figures are the primary's CPU time per commit in us, from alternating runs of 4 s on a 32-core VM with four nodes, a
gateway, 2,400 unthrottled sessions and checked results. Checkouts are not among the recorded workloads. The first run of
the first two rows had 0.3-0.7 stolen cores, and all others under 0.05.

| Build of 48d5f43 | Reserved basket mix | Checkouts |
|---|---|---|
| `-O2` | 99.1, 89.1, 92.4 | 313, 284, 287 |
| With the profile, and the code on huge pages | 90.7, 80.8, 79.0 | 257, 265, 249 |
| With the profile | 80.5, 85.7, 77.0 | 263, 262, 250 |

The profile saves 13% and 9%. I had expected misses of the instruction TLB to matter in a VM, since the code has 19 MB.
Aligning it and collapsing it with the heap did map 16 MB with huge pages, but gained nothing, and was removed (the commit
"Map the code of a busy node with huge pages").
