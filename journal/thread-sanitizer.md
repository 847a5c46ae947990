# ThreadSanitizer with coroutines and an uninstrumented RocksDB

## Problem

Sessions had moved to a multi-threaded scheduler, and the caches, the memtable, spills, settings reload
and membership changes were new. None of this had run under ThreadSanitizer (TSan).

## Decisions

- **`Fiber::resume` makes both TSan switches.** The AddressSanitizer hooks are helper functions on both
  sides of a switch. TSan keeps a call stack per fiber, so such a helper would push its frame on one
  stack and pop it from the other. The constructor also switches, because Boost.Context enters the new
  stack once. As a control, 20 coroutines incremented a plain `int`, and TSan reported it.
- **`-O0`, as in `sanitize`,** for a short build; `-O1` was not measured. The cost: the order mix reaches
  191 commits/s on three shared cores, `LargeRecordKeepsThePrimary` (100 MiB) times out, and
  `consensus_test` and `sql_test` (in `MemoryTest`) were stopped after 7 and 10 minutes.
  `tests/run_sanitizer` excludes these three.
- **Suppressions name RocksDB's functions.** A single `race:rocksdb::` would also hide our merge operator,
  file system and listeners, which RocksDB calls. The first runs had no suppressions, and the list comes
  from their reports. It still hides a race of a memtable insertion, which `storage_test` checks without
  RocksDB. An instrumented RocksDB would need no list, and was not tried.

## Results at 37755b0

| Workload | TSan | ASan and UBSan |
|---|---|---|
| 273 integration tests | passed | passed |
| The order mix with 24 sessions and three streams, beside monitoring queries, reloads and checkpoints | passed its checker | passed its checker |
| About 85 s of writes, spills, DDL, cancellations, slot commands, consumers and two switchovers | no abort | no abort |

ASan and UBSan reported nothing. Each TSan report in the server was about memory that RocksDB hands
between threads: through its write queue, its range tombstones or its reference counts.

The one real race was in `MemtableTreeTest`. In libstdc++ 12, `std::atomic<std::shared_ptr>::load`
releases its internal lock with relaxed order, so its read of the pointer races with the next store. The
test now uses a mutex. The server does not use this type.

## A report at RocksDB's opening

At 883cf37, `test_corrupt_wal_of_a_slot_is_repaired` once had two reports in `pthread_mutex_lock`, while
a restarted node was in `open_store`. The fixture keeps only 40 log lines, so the stacks of the accesses
were lost. Twelve repetitions with `log_path` in `TSAN_OPTIONS` did not reproduce them. They did report
a set of strings five times, which matches RocksDB's static `kBuiltinNameAndAliases` and is suppressed.

Restarting a node with three table files in a loop, with `symbolize=0` for speed, gave 86 reports about
that set and 4 in `pthread_mutex_lock`. The mutex is in RocksDB's function-local static `GetRegistry()`.
One file-opening thread allocates it, and the other passes the initialization guard by an atomic load
that TSan cannot see. My guess had been `ObjectRegistry::Default()`. `RegisterCacheDeleterRole` is now
suppressed.

## All integration and fault tests

- **Reports go to files.** The fixture searched the logs for a `SUMMARY` line, and the fault tests did not
  search at all. A TSan report changes only the exit status, which a killed server does not have.
- **No node started under ASan in the fault tests.** ASan's allocator reads the clock while it holds its
  lock. The preloaded `clock_gettime` called `dlsym`, which frees memory. It now uses the system call
  until the library's constructor has run.
- **One new TSan report,** twice: the leader of RocksDB's write queue read another thread's
  `DeleteRange` batch. It is suppressed like `Put`. There was no report in our code, and none from ASan,
  UBSan or LeakSanitizer.
- **The slow servers found three faults in the fault tests.** The checker rejected a correct 58030 from a
  `CHECKPOINT` under `failed_sync`. Consumers that changed nodes every 2.5 s never got past a large
  transaction. A `CHECKPOINT` on a hung disk blocked the thread that starts the consumers.
- At `-O0` with ASan, 20 levels of `UNION ... EXCEPT` exceed the stack limit and get 54001, so the script
  deselects that case.

| At 7dafc68, on 8 cores | TSan | ASan and UBSan |
|---|---|---|
| 829 integration tests | passed in 14 minutes | passed in 5 minutes |
| `random --count 50`, for ASan with `--extended` | passed | passed |
| The 100 tests in `tests/fault`, after those fixes | passed | passed |

`tests/run_sanitizer sanitize` passed from start to finish at 2a5b822. With `thread-sanitize` it passed at
39029cb, with the unit tests and 105 selected tests. As a control, with an empty suppression file three
tests passed and the script failed on their servers' reports.

## The threads added since 0.3.0

These runs used 31d13ab2 and took 30 minutes, at a load average of 150 to 400 on 32 cores. They are a sample: the
integration tests came from 31 files about the new threads, two test functions of each file in turn.

| Workload | TSan | ASan and UBSan |
|---|---|---|
| Integration tests | 93 passed, 8 failed | 129 passed, 2 failed |
| Selected scenarios of `test_faults.py` | 3 of 3 ended in time and passed | 10 of 10 ended in time and passed |
| `random --zones --extended --inventory`, 2 sessions at 20/s, `--recovery-timeout 180` | 1 run lost its primary during setup; 2 timed out, after 9 recoveries in all | 1 run of 5 faults passed; 2 timed out |
| `runtime_test`, `transaction_test`, `storage_test` | 48, 64 and 114 of 122 passed before a time limit; the 7 file and uncached read tests passed separately | in CI |
| 100 s on one node: 18 sessions with locks, reservations, notifications, DDL, COPY, cancellations and system views; 5 streams with backfills and a shard | no report | no report |
| 100 s of large batches on a standby with 3 replay helpers, readers and streams, without the `MemTable::Add` suppression | no report | not run |

The last two rows used an uncommitted script that checked no results. The later random runs added `--bulk-loads`, and
had 2,000 parcels and 400 s for the clients' start. As a control, a run without suppressions reported `Version::Unref`.

ASan and UBSan reported nothing. TSan had two new reports. Neither is a real race, and neither needed a suppression:

- **OpenSSL** parses an authority's extensions in the first handshake, and publishes them through the atomic
  `ex_cached`. Two links of a gateway met there. `load_authorities` now parses them.
- **`run_on_loop`** shared an exception between the replication loop and its caller, and libstdc++'s reference count
  decided which freed it. The caller now takes the only reference.

Each appeared once, so its absence afterwards proves little. With both changes, 59 more integration tests passed under TSan.

The slow servers also showed these:

- **`test_incremental_backup_copies_only_new_files` was flaky.** RocksDB rewrites the first table file after the next
  write, in the testing build too (3 of 3 runs), and the second backup only usually came first. The test now holds an
  older snapshot, which prevented the rewrite in 3 of 3 runs.
- **Two standbys stayed at one LSN for two minutes** after `kill:all` under TSan, and their streams kept timing out.
  The probable cause: `matches_last_record` scans a whole segment before the sender's first keepalive, and the receiver
  waits 1.2 s. It was not confirmed or fixed; 0.3.0 has the same check.
- `test_load_of_an_aborted_transaction_is_erased` nests 160 operators and gets 54001 under ASan, so the script deselects it.
- Besides the backup test, TSan's failures were two timeouts in `test_reseed`, a lost primary in `test_index_builds`, a
  closed stream in `test_shared_decoding` (probably `wal_sender_timeout`), and three tests that started a server during a
  relink. Under ASan, four tests failed at first and passed unchanged in a second run; their errors were not saved.
- That relink also caused seven reports with implausible stacks: running servers read their symbols from the new file.
  With the addresses corrected, each matched an existing suppression.
