# Runs of 0.1.0 for each client interface

These are the individual runs of release 0.1.0. [Performance](../docs/performance.md) has the current
figures and the method, and defines T1 to T9.

Two programs run four Walshift nodes and four PostgreSQL nodes with the same commit quorum on one
machine, and measure them alternately. `bench.interfaces` times each client interface, compares the
answers and counts the decoded rows. `bench.standard` runs pgbench's built-in scripts and sysbench's
`oltp_read_write`, and checks the tables after each run.

```sh
./run build && cmake --build build/release --target ceiling_server
/usr/bin/python3 -m bench.standard --postgres-binary-directory DIRECTORY --seconds 8  # --client-cores 4
/usr/bin/python3 -m bench.interfaces --postgres-binary-directory DIRECTORY --plugins pgoutput test_decoding
/usr/bin/python3 -m bench.interfaces --groups decoding --plugins wal2json  # Debian's PostgreSQL 15
```

`bench.interfaces` also prints server CPU time, which covers all nodes and their background work, has
a resolution of 10 ms per run, and excludes pgbench's connections. `ceiling_server` has Walshift's event
loops and message framing and answers every statement with a constant, so it gives the lowest cost that
a statement could have. It prints its port.

The figures are medians and ranges against PostgreSQL 18, with `memory_budget` and `shared_buffers` of
512 MB and `work_mem` of 64 MB. All nodes and the clients ran on an otherwise idle VM with 8 AMD EPYC
cores and at most 2.2% CPU steal. The tables come from several such VMs, which differ in speed by more
than 2x, so compare times only within a row.

## pgbench and sysbench

Transactions per second in three runs of 8 s. pgbench has scale 10 and the simple protocol, and sysbench
four tables of 100,000 rows. The client either shares all cores, or has four and leaves four to the nodes.

| Workload | Sessions | Cores | Walshift | PostgreSQL | Ratio |
|---|---|---|---|---|---|
| `tpcb-like` | 64 | shared | 6,527 (6,163-6,661) | 1,924 (1,627-2,194) | 3.39 |
| `tpcb-like` | 256 | shared | 8,614 (7,614-8,890) | 1,995 (1,840-2,168) | 4.32 |
| `simple-update` | 64 | shared | 15,118 (12,162-15,703) | 7,934 (7,190-10,094) | 1.91 |
| `simple-update` | 256 | shared | 21,988 (19,208-22,202) | 9,188 (8,650-9,583) | 2.39 |
| `select-only` | 64 | shared | 143,859 (140,281-170,699) | 73,939 (70,578-77,478) | 1.95 |
| `select-only` | 256 | shared | 122,400 (120,793-137,785) | 47,538 (43,453-51,113) | 2.57 |
| `oltp_read_write` | 64 | shared | 2,663 (2,212-2,811) | 2,074 (2,014-2,188) | 1.28 |
| `oltp_read_write` | 256 | shared | 2,224 (2,175-2,257) | 1,765 (1,407-1,960) | 1.26 |
| `tpcb-like` | 64 | 4 + 4 | 10,009 (9,691-11,260) | 2,417 (2,390-2,843) | 4.14 |
| `tpcb-like` | 256 | 4 + 4 | 13,282 (9,458-14,174) | 1,916 (1,803-2,180) | 6.93 |
| `simple-update` | 64 | 4 + 4 | 16,693 (13,401-18,625) | 7,355 (7,004-7,848) | 2.27 |
| `simple-update` | 256 | 4 + 4 | 22,297 (18,277-26,784) | 6,125 (5,289-6,487) | 3.64 |
| `select-only` | 64 | 4 + 4 | 120,319 (98,236-122,763) | 69,646 (61,539-69,911) | 1.73 |
| `select-only` | 256 | 4 + 4 | 121,829 (99,787-140,175) | 31,616 (29,989-36,961) | 3.85 |
| `oltp_read_write` | 64 | 4 + 4 | 3,151 (3,105-3,413) | 1,455 (1,434-1,589) | 2.17 |
| `oltp_read_write` | 256 | 4 + 4 | 3,421 (3,115-3,512) | 1,299 (1,187-1,328) | 2.63 |

## Interfaces

Microseconds of elapsed time in three runs, on tables of 200,000
and 100,000 rows. A ratio above 1 means that Walshift is slower.

| Operation | Walshift | PostgreSQL | Ratio |
|---|---|---|---|
| 800 sessions connect and read, per session | 5,874 (5,654-5,936) | 6,495 (6,134-6,747) | 0.904 |
| point read, simple, sessions=1 | 163 (108-164) | 158 (148-168) | 1.03 |
| point read, extended, sessions=1 | 110 (102-124) | 156 (154-159) | 0.702 |
| point read, prepared, sessions=1 | 111 (107-123) | 118 (106-142) | 0.939 |
| point read, pipelined, sessions=1 | 10.3 (8.52-11.7) | 18.4 (17-20.8) | 0.56 |
| point read, simple, sessions=64 | 6.46 (5.03-8.22) | 17.1 (17-19.2) | 0.378 |
| point read, extended, sessions=64 | 5.44 (3.62-6.19) | 19.6 (18.5-19.6) | 0.278 |
| point read, prepared, sessions=64 | 5.19 (4.37-6.06) | 14.2 (13.7-14.4) | 0.365 |
| point read, pipelined, sessions=64 | 3.15 (3.12-3.2) | 8.56 (7.88-8.6) | 0.368 |
| update, simple, sessions=1 | 998 (953-998) | 1,246 (1,129-1,912) | 0.801 |
| update, extended, sessions=1 | 999 (880-1,288) | 1,495 (1,387-1,988) | 0.669 |
| update, prepared, sessions=1 | 1,006 (940-1,552) | 1,238 (999-1,464) | 0.812 |
| update, pipelined, sessions=1 | 65.7 (61-68.9) | 93.1 (89.4-102) | 0.705 |
| update, simple, sessions=64 | 31.6 (27.7-33.9) | 66.4 (59.2-75.5) | 0.475 |
| update, extended, sessions=64 | 28.9 (25.9-37.5) | 72.7 (69.1-99.7) | 0.397 |
| update, prepared, sessions=64 | 33.6 (28.7-33.8) | 58.2 (55-64.7) | 0.577 |
| pgoutput SQL function, 1-row commits, per row | 1.99 (1.95-2.1) | 4.21 (4.07-4.41) | 0.474 |
| pgoutput stream, 1-row commits, per row | 7.54 (6.74-8.14) | 30.2 (27-33.7) | 0.25 |
| test_decoding SQL function, 1-row commits, per row | 2.03 (1.74-2.39) | 5.53 (5.52-5.56) | 0.368 |
| test_decoding stream, 1-row commits, per row | 7.43 (5.67-8.23) | 30 (29.5-30.1) | 0.248 |
| wal2json SQL function, 1-row commits, per row | 2.87 (2.8-2.96) | 7.89 (5.84-8.38) | 0.364 |
| wal2json stream, 1-row commits, per row | 4.54 (3.95-4.63) | 17 (15.8-21.9) | 0.267 |
| pgoutput SQL function, 200000-row commits, per row | 0.942 (0.865-1) | 2.96 (2.11-3.97) | 0.319 |
| pgoutput stream, 200000-row commits, per row | 2.45 (2.4-2.86) | 11 (7.14-11.6) | 0.223 |
| test_decoding SQL function, 200000-row commits, per row | 0.97 (0.963-1.02) | 5.35 (3.76-5.63) | 0.181 |
| test_decoding stream, 200000-row commits, per row | 2.61 (2.52-3.21) | 12.3 (10.6-12.8) | 0.212 |
| wal2json SQL function, 200000-row commits, per row | 3.05 (2.74-3.77) | 6.22 (5.75-7.05) | 0.491 |
| wal2json stream, 200000-row commits, per row | 4.46 (3.97-4.61) | 5.36 (5.29-5.56) | 0.832 |

An idle session that has run one prepared read takes 29 KiB, and 1,456 KiB in PostgreSQL (one run).

## Queries and COPY

Microseconds of elapsed time in three runs on the same tables. The first `COPY` out of a table, in text
format, starts as soon as its load has committed, so it overlaps the drain.
The loads have ascending keys and no secondary index. With random keys, with a secondary index or
without a primary key, they take 2.1 to 2.5 times PostgreSQL's time.

| Operation | Walshift | PostgreSQL | Ratio |
|---|---|---|---|
| range of 10 rows, prepared, sessions=1 | 115 (105-115) | 148 (137-156) | 0.772 |
| range of 5000 rows, prepared, sessions=1 | 2,464 (2,115-2,544) | 5,598 (4,790-5,862) | 0.44 |
| range of 10 rows, prepared, sessions=64 | 7.23 (6.95-8.11) | 22 (19-28.3) | 0.329 |
| range of 5000 rows, prepared, sessions=64 | 736 (674-767) | 1,040 (1,032-1,060) | 0.707 |
| count | 7,147 (6,906-7,989) | 16,113 (15,340-26,594) | 0.444 |
| filter and group | 12,808 (12,487-15,408) | 32,729 (30,005-35,149) | 0.391 |
| numeric arithmetic | 13,280 (13,087-15,427) | 26,853 (24,633-28,035) | 0.495 |
| sort with LIMIT | 10,801 (9,678-11,254) | 26,572 (24,145-28,022) | 0.406 |
| sort | 67,579 (58,250-73,475) | 89,269 (68,689-92,321) | 0.757 |
| hash join | 61,901 (57,528-62,942) | 72,975 (61,587-75,508) | 0.848 |
| secondary index range | 1,757 (1,361-1,949) | 858 (533-938) | 2.05 |
| index join | 1,119 (947-1,137) | 40,773 (39,757-42,721) | 0.0274 |
| join on a key | 101,248 (98,856-108,120) | 72,153 (70,473-88,514) | 1.4 |
| COPY out 10 rows, text, per row | 15 (11.8-15) | 11.1 (8.97-15.6) | 1.35 |
| COPY in 10 rows, text, per row | 57.3 (55-69.6) | 63.6 (59-69.9) | 0.9 |
| COPY out 10 rows, csv, per row | 12.2 (12.1-13.8) | 36.9 (35.4-39.4) | 0.332 |
| COPY in 10 rows, csv, per row | 61.2 (57.9-65.6) | 56 (53.8-63.8) | 1.09 |
| COPY out 10 rows, binary, per row | 10.8 (10.5-14.6) | 34.4 (32.6-40.8) | 0.315 |
| COPY in 10 rows, binary, per row | 55.4 (55.4-60.1) | 56.2 (55.7-64.1) | 0.986 |
| COPY out 200000 rows, text, per row | 1.64 (1.5-1.68) | 0.872 (0.803-1.03) | 1.88 |
| COPY in 200000 rows, text, per row | 3.54 (3.42-4.3) | 3.67 (3.09-3.96) | 0.965 |
| COPY out 200000 rows, csv, per row | 0.918 (0.852-0.926) | 0.96 (0.943-0.981) | 0.957 |
| COPY in 200000 rows, csv, per row | 3.51 (3.27-4.45) | 4.22 (2.75-4.92) | 0.833 |
| COPY out 200000 rows, binary, per row | 0.721 (0.715-0.928) | 0.7 (0.651-0.722) | 1.03 |
| COPY in 200000 rows, binary, per row | 3.3 (3.26-3.68) | 3.2 (2.91-3.37) | 1.03 |

## Beyond the range cache

Three runs with `--parcels 1300000 --rows 1100000 --statements 6000`. The scanned table is five times
the size of Walshift's range cache and still fits PostgreSQL's
buffers. No commits run meanwhile, so both servers scan in parallel.

| Operation | Walshift | PostgreSQL | Ratio |
|---|---|---|---|
| range of 10 rows, prepared, sessions=1 | 153 (136-213) | 156 (143-210) | 0.98 |
| range of 5000 rows, prepared, sessions=1 | 6,981 (6,174-7,059) | 5,385 (3,894-5,844) | 1.3 |
| range of 10 rows, prepared, sessions=64 | 16.3 (15.7-17.6) | 32 (25.1-35.3) | 0.509 |
| range of 5000 rows, prepared, sessions=64 | 1,338 (1,220-1,516) | 1,306 (1,270-1,380) | 1.02 |
| count | 140,462 (131,601-141,096) | 80,786 (76,748-90,259) | 1.74 |
| filter and group | 167,424 (158,112-178,109) | 164,338 (142,404-172,857) | 1.02 |
| sort with LIMIT | 154,352 (142,957-165,984) | 124,701 (103,807-125,947) | 1.24 |
| join on a key | 336,009 (310,705-354,423) | 253,180 (195,226-278,271) | 1.33 |
| COPY out, text, per row | 1.93 (1.26-2.16) | 0.923 (0.892-0.925) | 2.09 |
| COPY in, text, per row | 4.09 (3.83-4.52) | 3.31 (3.09-3.31) | 1.24 |
| COPY out, csv, per row | 0.741 (0.725-0.789) | 0.937 (0.923-0.978) | 0.791 |
| COPY in, csv, per row | 4.08 (3.91-4.1) | 3.58 (3.12-3.84) | 1.14 |
| COPY out, binary, per row | 0.634 (0.616-0.65) | 0.661 (0.569-0.714) | 0.959 |
| COPY in, binary, per row | 3.71 (3.68-4.1) | 3.09 (2.95-3.15) | 1.2 |
