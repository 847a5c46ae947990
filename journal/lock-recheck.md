# One rule for lock rechecks

## Problem

The recheck imitated the plan that PostgreSQL would choose: it computed merged lateral subqueries again, scanned
flattened unions again by derived keys, and classified each `EXISTS` and `IN` as a join or not. Five bug entries
each added cases, and three known issues remained. Every misclassification was a silently wrong row.

A generator of statements (`tests/integration/test_lock_recheck.py`) found a difference in that code in three of
its first six seeds, of 60 statements each. In two, it was PostgreSQL 15 that returned a row which failed the join
condition. Its recheck is thus no specification for these shapes.

## Options

| Option | Result |
|---|---|
| More special cases | Rejected: they had stopped converging. |
| Run the same plan with the locked rows substituted | Not built. With only those rows substituted, a join finds other partners, which PostgreSQL never does for a table. With all rows substituted, each scan needs a row identity through every hash, sort and spill, and the result depends on the plan, as in PostgreSQL. |
| 40001 for every changed row of a statement with a subquery | Rejected: a job queue's `WHERE id IN (SELECT ...)` would fail under ordinary contention. |
| Evaluate the conditions on the same rows, and compare the inputs of everything else | Chosen. |

## Design

`plan_recheck` lists the conditions and the other `FROM` items as steps, each with the variables that it reads. A
step whose inputs have not changed still holds, whatever it contains. Filters and outer join conditions are
evaluated again. A subquery test has two possible meanings, a new evaluation and the join that keeps its matched
row; the step has a result only if both agree. Anything else gets 40001.

The planner's classification can therefore be coarse: treating a test as a possible join, or a union as flattened,
only turns a result into 40001. The second plans of unions, the presence variables and the binder's record of
operand types are gone.

## Cost

Some statements that matched PostgreSQL now get 40001, such as a lateral subquery over a changed column, or a
version check against a `UNION ALL` of constants. A `VALUES` list has no such limit.

## Results

The source is 290 lines shorter. Of 9,000 generated statements, all but one gave the result of PostgreSQL 15 or a
permitted 40001. In that one, PostgreSQL skipped a row that satisfies `9 NOT IN (SELECT generate_series(10, 12))`.

My first oracle was wrong in two ways, both through such anomalies. In 8 of 6,000 statements, PostgreSQL skipped a
row whose change affected no condition, so those changes are now compared with a run that does not wait. In 4 of
9,000, a correlated `WITH` query in an expression gave it the rows of another outer row, so only joins use one.

CPU time in µs for each update of one row by eight clients (testing build, medians of five alternating runs, on a
machine with a load of 54):

| Condition | Before | After |
|---|---|---|
| Primary key | 127 | 120 |
| Primary key and a filter | 138 | 137 |
| Unique key and a filter | 150 | 145 |
