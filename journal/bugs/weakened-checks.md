# Bug: weakened checks

Found by a review (a model) of the project's earlier work. Several checks had been loosened by the author of
the change that failed them, or excused more than their fault explains. A reader (a model) who wrote none of
them restored or judged each one.

## Restored or narrowed

| Check | It excused | Now |
|---|---|---|
| `check_sqlstates` | Classes 08 and 57, 25006, 40001, 42704, 55000 and 55006, always | Each needs its kind of request: 57014 a creation with a timeout, an update conflict a `REPEATABLE READ` transfer. A failover's errors need a disruption. |
| The same, behind the gateway | XX001 and 58030 after a fault on any node | The damaged node was or became the primary. |
| `may_be_corrupt` | A node's exits, XX001 and `wal verify` for the rest of a run | Only while a damaged segment or table file exists. The other files are read at the start. |
| `check_stream_errors` | The invalidation of any local slot | Not that of an undisturbed primary's slot. |
| `may_be_late` | Late lean mode after any failed creation | Only after one that overlapped a disruption, or outlasted the 1 s for which it waits for its release. Its request can then still be on its way. |
| Creations that got 08007 | The clients dropped their slots | Half of them leave the slot alone, and `check_undone_creations` requires a node that kept running to drop it. |
| `test_stalled_consumers_release_their_memory` | 10 consumers and 9,000 distinct values | 16 and 50,000 again. Seven runs of seven passed on a loaded machine. |
| `check_results` of the formats | `pg_unicode_*` rows of any query; finally it compared only the row count | Only in `pg_indexes` and `pg_constraint`, which list the migration's copies as PostgreSQL lists those of `REINDEX CONCURRENTLY`. Finally it compares all rows. |
| The drills' limits | 700 ms after a kill and 2.5 s after a pause | The guaranteed 500 ms and 2 s. Two of the ten recorded kills miss that. |
| `check_order` of the benchmarks | A `now()` between two equal requests | It must be inside one of them, as in the first checker. |
| The upgrade test | Its old binary was the current one | `./run test` builds 0.2.0 from the history. Cost: one more release build. |

A disruption is an injected fault that can part nodes, a change of the primary in a node's log, or a read that
stalls for 0.5 s. The last two keep an election that an overloaded machine causes from failing a run, and excuse
the next 6 s. So the checker does not detect a needless election; the fleet test does.

`tests/fault/test_history_checker.py` has a history for each narrowed excuse of the checker.

## Confirmed

- **The scan after an overlapping outage.** The old test was wrong: it waited, during the outage, for a scan that
  can need three voters. It affected only `flip_wal_and_outage`, and a table scan reads no WAL. That damage is
  found at the restart, which is still inside the outage. No fault had ever found a corrupt table file during an
  outage, so `flip_store_and_outage` is new. It runs only if selected, so that each seed keeps its faults.
- **`check_electable_nodes`.** It predicts votes from the disks' contents, and an older disk abstains for a reason
  that it does not model: the witness. The exemption ends when the production code calls the node a voter, so a
  node that wrongly votes is counted again. Each real election is also compared with all committed records.
- **42P07 of an index build.** A former primary's builder moves to the successor, which has its own. If both drop
  the index and then both create it, 42P07 is right, so the checker was wrong. The withdrawn excuse accepted any
  overlapping build. This one needs a build from another node that did not itself get 42P07.
  A second reader (a model), who did not write the change, confirmed by reading that the old check was wrong:
  the drop and the creation are separate statements, and a builder's session stays "on the primary" after it
  moves. The new check still rejects 42P07 from every other request and from a lone builder, and is stricter for
  42704 and 55006, which were always accepted. It also excuses an overlap with a build that failed in its drop,
  because the history does not record which statement failed.
- **The suppression of `MemTable::Add`.** It is needed for RocksDB's uninstrumented range tombstones, and a
  suppression cannot exclude a callee. `MemtableTreeTest` runs the tree without RocksDB, but it scanned only
  forward. It now also seeks and scans backward during insertions. That addition has not yet run under
  ThreadSanitizer, and a race in how RocksDB calls the tree stays hidden.
