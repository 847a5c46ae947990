# Statistics that maintain themselves

## Problem

The planner needs the same statistics on every node and after a failover, at 2 TB, without slowing orders.

## Where they live

| Option | Verdict |
|---|---|
| In the catalog | Not built. Each update would replan every statement, abort `REPEATABLE READ` schema changes, and stay in the schema history while a slot lags. |
| Computed by each node | Not built. Plans would change at a failover. |
| A system key in an ordinary transaction | Not built. Consumers would get empty transactions, and an aborted chunked commit erases every storage id that the catalog lacks, which includes that of the system keys. |
| A WAL record of their own | Chosen. It takes no lock, and is neither lean nor rich. Seven columns of a million orders take 5,324 bytes. |

`ANALYZE` is therefore not transactional. It sees its transaction's rows, since loads often end with it. If other
sessions can see that table, `pg_stats` hides the values, and the table is sampled again after a minute.

## Sampling

RocksDB has no random row. A random key follows gaps rather than rows, and sizes alone give no row count under
compression. The sampler halves the range between its first and last key, divides 600 clusters in proportion to the
approximate sizes, and reads ranges of 12 KiB. Weighting each row by the inverse of its probability makes the count
unbiased whatever the size estimates are. Two tables of a million rows gave 1,011,348 and 1,030,688, in 260 to
540 ms of CPU. The number of seeks grows with the logarithm of the table's size; nothing larger was measured.

Rows of one cluster are related, like the lines of one order, and their repeats would make the estimator of Haas and
Stokes see few distinct values. A repeat inside a cluster therefore counts once. Columns with 20,000 and 100,000
values got 20,647 and 97,685.

## When

The applier counts one in about 32 written keys, on every node, so a new primary knows what is due and sessions pay
nothing. My first version reset the count when the record was applied. That forgot the end of a load that committed
during the sample, for good; the record now says how many changes it covers.
