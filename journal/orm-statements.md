# A second set of statements, from ORMs

## Problem

The planner was built against 44 statements on one schema, so they no longer showed how it treats others. A model
that had not read the planner wrote the schema of `bench/sql/shop/`, and recorded 62 statements that Django, Active
Record, SQLAlchemy and Sequelize generated for it. `bench.orm_statements` runs each with literals and prepared, which
gives 124 ratios to PostgreSQL 18. The target for each is 1.5.

The statements are stored, rather than generated in each run, so that the benchmark needs no ORM and their versions
cannot change it. Writes commit, since a rollback would skip Walshift's apply.

## First result

This is the first complete run, before any change: 100,000 orders, a release build, and an 8-core machine with a load
of about 40. All rows were equal. The geometric mean of the elapsed times' ratios was 0.555, and 14 exceeded 1.5.
These statements had a ratio of CPU times above 1.5:

| Statement (prepared) | Walshift, ms | PostgreSQL, ms | Cause |
|---|---|---|---|
| deep offset | 8.97 | 1.21 | A backward scan read RocksDB, not the range cache |
| JSON containment | 2.72 | 0.798 | Both operands were parsed for each row |
| repeat customers | 11.9 | 5.02 | An index entry's key is parsed twice, and ordered groups are hashed |
| customers without orders | 9.15 | 4.35 | The same parsing |
| JSON path | 0.383 | 0.185 | jsonb is text; rows are decoded before their filter |
| daily revenue | 32.3 | 16.6 | A table scan for 20% of the rows: no statistic says that the index is in table order |
| upsert (SQLAlchemy) | 0.474 | 0.254 | Not examined |
| annotated page | 0.0905 | 0.0526 | A backward scan |
| best sellers (with literals) | 10.3 | 6.6 | Row lookups |
| required include, busy | 0.437 | 0.285 | A backward scan |

An earlier attempt stopped at a false alarm: it compared the order of eagerly loaded child rows, which is undefined.

## Changes

Each affects different statements. The times are CPU times of alternating runs on the same busy machine.

| Change | Before | After | PostgreSQL |
|---|---|---|---|
| Backward scans read and fill the range cache (deep offset) | 13.3 ms | 4.9 ms | 1.4 ms |
| `@>` first searches for one string of its operand (JSON containment) | 3.2 ms | 1.0 ms | 0.96 ms |
| `UNION ALL` merges ordered operands (a page of 6 from 40,001 rows) | All rows read | At most 7 | |
| `(a, b) IN (SELECT ...)` in `WHERE` treats NULL as false (20,000 by 200,000 rows) | Over 30 s | One probe per row | |

## Search for wrong answers

Reading found one. A hash join did not store a column that the statement reads only once, assuming that this read is
its key. The key can also come from a condition that the planner copies into a subquery, as for
`$1 IS NULL OR (s.a = s.b AND t.id = 1)`, and then the one read is the subquery's output, which returned another
row's value. Derived conditions now count as reads. No release had this planner.

These comparisons with PostgreSQL 18 found no wrong answer, not even that one:

- About 33,000 executions of random statements, with outer and lateral joins, subqueries, views, parameters, and
  descending, partial and expression indexes. Two timed out, of which one was the row test above. The other, a join
  on a cast inside nested `EXISTS`, was not examined.
- 15,000 conditions across types, at values such as NaN, -0, padded strings and ambiguous local times.
- 32 joins, groups and set operations of up to 170,000 rows, with a `memory_budget` of 16 MB.
- 92 rechecks after a lock wait, of which four lock through a view and get 0A000. One differs: PostgreSQL deletes a
  row whose new version fails its `NOT EXISTS`, and Walshift does not.

No hidden row caused an error in 70 statements on security barrier views.

## Figures on a quiet machine

These are from a release build of 5677381, on one VM with 32 cores.

### The second set

Each server has four nodes with 512 MB. The figures are medians of three elapsed times.

| Orders | Geometric mean | Ratios above 1.5 | The same two for CPU time |
|---|---|---|---|
| 100,000 | 0.484 | 7 | 0.571; 16 |
| 1,000,000 | 0.474 | 8 | 0.539; 15 |

| Missed (literals; prepared) | 100,000 orders | 1,000,000 orders |
|---|---|---|
| deep offset | 3.68; 1.83 | 2.20; 2.70 |
| customers without orders | 1.65; 2.19 | 1.68; 1.84 |
| repeat customers | 1.78; 2.25 | 1.76; 2.62 |
| JSON path | Met; 1.97 | Met |
| full sales report | Met | 4.04; 4.02 |

The deep offset now spends most of its time decoding and copying the rows that it skips. Loading a million orders
took 76 s, against 32 s.

### The first set

Scripts outside the repository ran once, on single nodes with 256 MB, and several at a time. They compare the CPU time
of Walshift's whole process, including compaction after the load, with that of one PostgreSQL backend without workers.

| Measurement | Walshift | PostgreSQL | Target |
|---|---|---|---|
| 44 statements, 100,000 orders (medians of three warm passes) | Geometric mean 0.37 | | **Missed** by 2, and by 11 in the first pass |
| The same, 1,000,000 orders | 0.69 | | **Missed** by 10, and by 20 in the first pass |
| Its worst: a join on an unindexed name; a count by status; one day's orders, ms | 16.5; 488; 8.2 | 1.5; 87; 1.6 | |
| Outbox for 200 s, ms per job, first; last interval | 0.42; 0.34 | 0.51; 0.42 | Met |
| Its jobs, with four sessions | 470,313 | 582,702 | Met |
| Ten dequeues right after loading 20,000; 200,000 jobs, ms each | 0.62; 1.69 | 0.40; 0.32 | **Missed** |
| Insert of 100 rows beside 0; 250 open large transactions, ms | 1.65; 3.22 | 0.96; 1.23 | **Missed** |
| `TRUNCATE` cycle, first; last of 10,000, ms | 1.16; 1.15 | 2.47; 2.06 | Met |
| Update beside 100 KB of jsonb, lean; rich, WAL bytes | 20; 52 | 277; 262 | Met |
| Its ms | 0.46; 0.36 | 0.25; 0.24 | **Missed** in lean mode |

Of 25 cases that run at two sizes, ten **miss** the target at the larger one: cascaded deletes (8.2 times, and 4.4 for
a chain), a bulk upsert (2.2), a load with random keys (2.9), long lists (2.4, 3.1 and 5.1, though flat in their
length), 5,000 `OR` terms (9.6), and a field (4.2) and a containment test (10) on large jsonb values. Two more do not
finish: 5,000 open cursors get 53200, and 20,000 dequeues in one transaction, which are quadratic on both servers,
exceeded the script's 25 s where PostgreSQL took 18 s.

### Beside an outbox and a report

`bench.side_loads --seconds 12` alternates three runs of each. The report, which reads all parcels and orders, took
3.6-3.8 s and was repeated throughout. The outbox completed 98.7-99.4% of 5,000 jobs/s.

| The mix at 20,000/s, with mode switches | Alone | Beside both |
|---|---|---|
| Commits/s | 19,915-19,992 | 19,944-20,007 |
| Median, ms | 1.58-1.65 | 1.67-1.78 |
| p99.9, ms | 4.7-5.5 | 9.2-12 |
| Maximum, ms | 7.8-12 | 14-17 |
| p99.9 over the ceiling's (limit 3), median | 2.19 | 5.09: **missed** |
| p99.9 in switches over that between them (limit 1.2), median | 1.02 | 1.43: **missed** |

The machine was 71% idle. Which of the two loads lengthens the tail was not measured.
