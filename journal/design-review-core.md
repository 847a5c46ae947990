# Design review of the modules below SQL

## Method

A model that had not written the code read `common`, `runtime`, `wal`, `storage`, `transaction`,
`consensus`, `replication`, `slot`, `decoding`, `node` and `cli`, and most of their tests. Scripts over all
of `src/` listed the includes between modules, the identifiers that occur only in declarations, and the
functions that no relocation references. A search for repeated lines found nothing to merge: every
duplicate below had different wording, and only reading found it.

## Bugs

| Bug | Cause | Fix |
|---|---|---|
| A metrics scrape after `remove-node` crashed the primary. | The peer list was built from the previous contacts, so it was one membership behind, and the metrics dereferenced a member that was gone. By the same cause, a node that started with an outdated file omitted the added members, and would not have revoked their slots. Membership tests scraped no metrics, and monitoring tests changed no membership. | The list is derived from the membership that is published with it. The disk monitor also counted the file's members, and now uses that list. |
| After a restore, the log said that the primary had ended rich mode. | A `default` label hid the new invalidation reason from `-Wswitch`. | The switch lists every reason. |
| A slot name could forge a line of `wal dump`. | Only a creation validates the name, but a drop is logged too. | The name is escaped. |

`open_node` still counts the file's members before it quarantines corrupt data. That is intended: the
WAL with the membership may be what is corrupt.

## Structure

| Finding | Decision |
|---|---|
| Dependencies pointed one way, but nothing enforced it, and three declared ones were unused. | A test compares includes and forward declarations with the CMake graph. An include directory per module would let the compiler do it, but needs symbolic links or a deeper tree, and misses forward declarations. |
| Retention holds had a kind and a name that nothing read. | The kind is gone. The disk space warning prints the names. |
| Holding the oldest WAL took two calls in three places, one with a retry loop. | `acquire_oldest_hold` is atomic. |
| The CLI had three polling loops, and two copies each of the quorum rule and the port layout. | One of each. |
| The slot service reimplemented `runtime::Worker`; three places built a random integer; SCRAM called OpenSSL beside `common/crypto`. | They use the shared code. |
| The replicator's parts included its header to get its options. | `options.h`, `status.h`, `listener.h` and `failure_log.h`. |
| `transaction_rows.cc` had four jobs, and `make_replication_options` also verified recovery. | Split by job. |
| `src/transaction` had 54 files. | Locks, the record format and the applier have subdirectories. |
| Four tests could pass without checking their subject, and one waited without a timeout. | They now assert the result. |

## Kept

- The poller, I/O pool, memtable, caches, rate limiter and histogram replace library code. Each has a
  measurement in this journal, or names the library's defect or cost in its comment.
- `consensus/messages.cc` and `slot/field_codec.h` both encode tuples, but one format has fixed widths and
  the other varints. Merging them would change a format to save 20 lines.
- The vote file does not use `write_state_file`, because it is overwritten in place on a full disk.
- `run_blocking` is not built on `BackgroundJob`, which would add an allocation and a mutex to each disk read.

## The sanitized consensus test

It took 9.5 minutes of CI. The first guess was that a standby decodes the membership for each message,
but that is only 10% of the profile. The rest is flat: at `-O0`, every standard library call is a
separate instrumented function. With `-O2` for only `consensus` and its test, one seed of the random fault
tests takes 3.2 CPU seconds instead of 11.6, and the whole program 156 s, with the same seeds and
sanitizers (one run each, on a loaded machine). Building the two targets takes about 80 CPU seconds.
