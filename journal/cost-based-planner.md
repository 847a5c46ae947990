# A cost-based planner

## Problem

The planner ranked indexes by the shape of their conditions, so `customer_id = 77 AND status = 'delivered'`
could read the status index: 5.5 s at a million orders, against PostgreSQL's 0.5 ms. It also had no way to
use an index for `OR`, `IS NULL` or `LIKE`, to keep an order through a join, or to start from a subquery.

## Options

| Question | Rejected, and not built | Chosen |
|---|---|---|
| Search | A memo of transformations needs a second representation of the statement. Bushy trees multiply the search, and views and subqueries already nest. | Left-deep dynamic programming, narrowed to about 2,000 steps. Operators are shared and cheap, so candidates are real plans. |
| `LIMIT` and orders | Keeping every interesting order for every set of tables. | Plan twice: once for all rows, and once for a `Goal` with an order and a fraction of the rows. |
| Parameters | PostgreSQL plans five times and then may keep one generic plan, which is wrong for the rare value. Planning each execution costs about 40 µs on average (27% of 70 to 255 µs for three uncached statements, by `perf`). | The estimator records each estimate that used a value, as a closure. A plan serves the executions for which all of them stay within a factor of 2.5. A uniform column has no common values, so an equality on it records nothing. |
| `OR`, row comparisons, lists | Matching the keyset pattern `a < x OR (a = x AND b < y)` fails once the plan cache has turned the two `x` into different parameters. | Each alternative is a key range. The scan sorts and merges them at run time, so it stays ordered. |
| Semi-joins | As join inputs they would change the recheck after a row lock. | A subquery can drive an index's ranges, or be probed, hashed or merged. The recheck still evaluates the written condition. |
| Subqueries in `FROM` | Flattening (see subquery-rewriting.md). | Conditions are copied down at planning time. One that can fail is "optional": an index may use it, and no filter evaluates it. |

The recorded closures also carry exact assumptions, which make a partial index or `$1 IS NULL OR a = $1` usable
in a prepared statement.

## Where costs do not decide

Estimates err, and the two errors are not equally bad. A wrong index costs about ten times the scan; a wrong scan
has no bound.

- A queue's ready rows are at the end of its primary key, which no histogram shows. Under a small `LIMIT`, a path
  that uses more conditions therefore beats one that filters.
- A nested loop needs an index on the outer key, and a cross product is the last resort.
- A scan is charged for at least 1,000 rows.

## Wrong guesses

- I treated `a IN (SELECT ...)` as a fixed cost of every plan. With a selective outer side it read 20,020 rows
  instead of 40, so it became a probe too.
- A table without statistics first counted as 1,000 rows, which chose scans in the view tests, and would have done
  so on huge tables during a rolling upgrade. Its scan is now charged for 20,000 rows, or ten million before
  format 4. That charge then made `ORDER BY ... LIMIT 3` sort, so an unfiltered ordered scan is exempt.
- The differential test's only mismatch was PostgreSQL's: for `local = instant` it assumes one local time, although
  02:30 and 03:30 are the same instant on the day that clocks advance.

## Gains of single changes

Server CPU at 100,000 orders, medians of three warm runs on a busy machine. The first two used the testing build.

| Change | Before | After | PostgreSQL 18 |
|---|---|---|---|
| Merge instead of hash for `NOT EXISTS` on primary keys | 78 ms | 20 ms | 39 to 69 ms |
| `count(DISTINCT unique_column)` without a sort | 220 ms | 14 ms | 11 to 14 ms |
| One iterator for the neighboring rows of an index range (8,640 rows) | 5.5 to 10 ms | 2.4 ms | 1.4 to 2.6 ms |

At a million orders, scans stopped building row keys that nothing reads, and integer keys got a direct decoder.
Together, in three alternate runs at a load average of 30, that took an index-only count of 8,640 entries from
1.29-1.52 ms to 0.87-1.11 ms (PostgreSQL 18: 0.76-0.79 ms), and a filter over 20,000 rows from 2.59-3.77 ms to
2.39-3.56 ms (1.6-1.8 ms). The latter's profile is flat: decoding four fields is a third of it.

## Remaining gaps

orm-statements.md has those of a second schema.
Windows do not use an index's order, and regular expressions do not use their prefix. Inner and
left joins cannot merge: `count(DISTINCT o.id)` over a left join of two whole tables takes five times as long.

## Details of the implementation

Statistics come from a sample of each table. Above 16 MiB, a sample reads 600 short key ranges.

## The three slowest order statements

At a million orders on one node, three statements took about 1.5 times as long as in PostgreSQL 18. No plan is the
cause. The figures are from a machine with a load above 100.

- Two `UPDATE ... FROM (VALUES ...)` took 1.0 ms against 0.6-0.7 ms. With a rollback, the first took 0.09-0.12 ms
  against 0.28-0.31 ms. A trace showed two syncs in sequence for each commit: the only voter also syncs
  [`wal/synced`](bugs/damaged-wal-tail-dropped.md).
- A join on an unindexed name has PostgreSQL's plan, and scans 20,000 rows in at least 2.0 ms against 1.4 ms. A
  quarter of that is `decode_row`, whose hottest instruction moves a `Value` that was just stored in parts.
  Constructing it in place showed no consistent gain in 1,500 alternating runs of three scans (minimums of 2.05, 1.54
  and 2.51 ms, against 1.81, 1.64 and 2.36 ms), so it was not kept.
