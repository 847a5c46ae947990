# Journal

Each file records one design decision: the problem, the options with their measurements, what failed, and the choice. A file
describes the code of its time; the [manual](../docs) describes today's. To start, read [consensus](consensus.md),
[slot-state-machine](slot-state-machine.md) and [roofline](roofline.md).

The files `bug-*.md` analyze [open bugs](../docs/known-issues.md), and [bugs/](bugs) has the fixed ones.

## Consensus and replication

[consensus](consensus.md), [membership](membership.md), [zone-quorums](zone-quorums.md),
[zone-survivor-election](zone-survivor-election.md), [non-voters-and-priorities](non-voters-and-priorities.md),
[degraded-primary](degraded-primary.md), [primary-resignation](primary-resignation.md),
[partial-partitions](partial-partitions.md), [older-disks](older-disks.md), [stream-pacing](stream-pacing.md),
[warm-standbys](warm-standbys.md), [switchover-timeline](switchover-timeline.md),
[oldest-peer-version](oldest-peer-version.md)

## WAL and commits

[wal-format](wal-format.md), [group-interval](group-interval.md), [sync-pacing](sync-pacing.md),
[commit-times](commit-times.md), [lsn-jumps](lsn-jumps.md), [evolving-formats](evolving-formats.md),
[parallel-replay](parallel-replay.md), [replay-admission](replay-admission.md), [bulk-pacing](bulk-pacing.md),
[replay-memory](replay-memory.md)

## Disk space, repair and backups

[disk-ledger](disk-ledger.md), [wal-retention](wal-retention.md),
[retained-values-on-a-full-disk](retained-values-on-a-full-disk.md), [disk-recovery](disk-recovery.md),
[damaged-files](damaged-files.md), [block-repair](block-repair.md), [parallel-reseed](parallel-reseed.md),
[backup](backup.md), [wal-archive](wal-archive.md)

## Row store

[row-store](row-store.md), [store-write-path](store-write-path.md), [value-and-row-encoding](value-and-row-encoding.md),
[external-values](external-values.md), [cache-budget](cache-budget.md), [range-cache](range-cache.md),
[key-filter](key-filter.md), [uncached-reads](uncached-reads.md), [compaction-cost](compaction-cost.md),
[compaction-pacing](compaction-pacing.md), [table-files](table-files.md), [many-table-files](many-table-files.md),
[tombstones](tombstones.md)

## Transactions and locks

[early-lock-release](early-lock-release.md), [lock-recheck](lock-recheck.md), [lock-scheduling](lock-scheduling.md),
[hot-row-handoff](hot-row-handoff.md), [reservable-columns](reservable-columns.md), [foreign-keys](foreign-keys.md),
[large-transactions](large-transactions.md), [transaction-parts](transaction-parts.md),
[xid-snapshots](xid-snapshots.md), [bulk-inserts](bulk-inserts.md), [ordered-loads](ordered-loads.md)

## Slots and decoding

[slot-state-machine](slot-state-machine.md), [postgresql-races](postgresql-races.md),
[slots-after-a-loss](slots-after-a-loss.md), [slot-polling](slot-polling.md), [slot-consumption](slot-consumption.md),
[slot-lag](slot-lag.md), [chunked-decoding](chunked-decoding.md), [shared-decoding](shared-decoding.md),
[consumer-memory](consumer-memory.md), [backfill](backfill.md), [shards](shards.md),
[published-values](published-values.md), [publications-of-open-writes](publications-of-open-writes.md),
[capture-isolation](capture-isolation.md), [subscriptions](subscriptions.md),
[subscription-publisher-faults](subscription-publisher-faults.md)

## Planner and executor

[parser-and-binder](parser-and-binder.md), [unread-fields](unread-fields.md),
[cost-based-planner](cost-based-planner.md), [statistics](statistics.md), [subquery-rewriting](subquery-rewriting.md),
[side-effects-in-plans](side-effects-in-plans.md), [view-barriers](view-barriers.md),
[statement-templates](statement-templates.md), [query-execution](query-execution.md), [query-memory](query-memory.md),
[parallel-queries](parallel-queries.md), [parallel-readahead](parallel-readahead.md),
[recursion-and-long-calls](recursion-and-long-calls.md)

## Schema and SQL features

[catalog-versions](catalog-versions.md), [catalog-definitions](catalog-definitions.md),
[catalog-lookups](catalog-lookups.md), [online-schema-changes](online-schema-changes.md),
[index-builds](index-builds.md), [expression-indexes](expression-indexes.md), [inverted-indexes](inverted-indexes.md),
[partitions](partitions.md), [temporary-tables](temporary-tables.md), [table-variants](table-variants.md),
[views](views.md), [enums](enums.md), [functions](functions.md), [function-compatibility](function-compatibility.md),
[date-styles](date-styles.md), [unicode-rules](unicode-rules.md), [notifications](notifications.md),
[standby-calls](standby-calls.md)

## Sessions and gateways

[coroutines-and-exceptions](coroutines-and-exceptions.md), [client-sessions](client-sessions.md),
[session-scheduling](session-scheduling.md), [thread-placement](thread-placement.md),
[near-clients](near-clients.md), [workload-classes](workload-classes.md), [background-throttle](background-throttle.md),
[session-memory](session-memory.md), [dead-clients](dead-clients.md),
[session-relay](session-relay.md), [link-window](link-window.md), [gateway-unix-socket](gateway-unix-socket.md),
[access-control](access-control.md)

## Operations and clients

[operations](operations.md), [fleet](fleet.md), [fleet-administration](fleet-administration.md),
[operator-mistakes](operator-mistakes.md), [time-accounting](time-accounting.md),
[application-frameworks](application-frameworks.md), [application-schemas](application-schemas.md),
[debezium](debezium.md), [ctid-ranges](ctid-ranges.md)

## CPU time and builds

[roofline](roofline.md), [peak-day-cpu](peak-day-cpu.md), [session-cpu](session-cpu.md),
[commit-path-cpu](commit-path-cpu.md), [statement-cpu](statement-cpu.md), [huge-pages](huge-pages.md),
[interface-costs](interface-costs.md), [orm-statements](orm-statements.md), [superlinear-costs](superlinear-costs.md),
[cost-of-safety-fixes](cost-of-safety-fixes.md), [cost-of-the-fixes](cost-of-the-fixes.md),
[build-flags](build-flags.md), [build-time](build-time.md)

## Tests and benchmarks

[fault-tests](fault-tests.md), [extended-fault-workload](extended-fault-workload.md),
[inventory-fault-workload](inventory-fault-workload.md), [bulk-load-check](bulk-load-check.md),
[final-check](final-check.md), [stream-checker](stream-checker.md), [soak](soak.md), [drills](drills.md),
[differential-tests-and-fuzzing](differential-tests-and-fuzzing.md), [thread-sanitizer](thread-sanitizer.md),
[zone-model-check](zone-model-check.md), [baseline](baseline.md), [peak-day-benchmark](peak-day-benchmark.md),
[separate-machines](separate-machines.md)

## Reviews

[core-review](core-review.md), [data-loss-review](data-loss-review.md), [design-review-core](design-review-core.md),
[design-review-sql](design-review-sql.md), [slot-audit](slot-audit.md), [sql-audit](sql-audit.md),
[library-assumptions](library-assumptions.md), [protocol-assumptions](protocol-assumptions.md),
[untested-bugs](untested-bugs.md),
[operator-trial](operator-trial.md), [withdrawn-work](withdrawn-work.md),
[merge-of-withdrawn-work](merge-of-withdrawn-work.md)

## Measured runs

[runs-0.4.0-development](runs-0.4.0-development.md),
[peak-day-targets](peak-day-targets.md), [runs-0.4.0-isolation](runs-0.4.0-isolation.md),
[runs-0.4.0-final](runs-0.4.0-final.md), [runs-0.4.0-peak-day](runs-0.4.0-peak-day.md),
[runs-0.4.0-releases](runs-0.4.0-releases.md),
[runs-0.4.0-uncached](runs-0.4.0-uncached.md), [runs-0.4.0-zone-loss](runs-0.4.0-zone-loss.md),
[runs-0.1.0-faults](runs-0.1.0-faults.md), [runs-0.1.0-interfaces](runs-0.1.0-interfaces.md),
[runs-0.1.0-large-data](runs-0.1.0-large-data.md), [runs-0.1.0-loopback](runs-0.1.0-loopback.md),
[runs-0.1.0-separate-machines](runs-0.1.0-separate-machines.md), [runs-0.2.0-summary](runs-0.2.0-summary.md)
