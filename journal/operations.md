# Reloading, metrics and packaging

The operators accept no restart of a cluster, and a node read its settings only at startup. None of
the choices below was benchmarked; each rests on the reason given.

## Reloading

A reload builds a complete new snapshot (values, certificate, password verifier) and publishes it only
if every file is valid. PostgreSQL instead applies the valid values of a partly invalid file, which
leaves a state that no file describes. A session compares one atomic version when a request begins, so
the commit path takes no lock for it.

`RESET` used to copy the default into the session's overrides. That was invisible while defaults were
constant, and would have frozen the old value across a reload. It now removes the override.

A running stream adopts only `wal_sender_timeout`. Refreshing all of its settings was rejected, because
streams share decoded output by format, and `TimeZone` is part of the format.

`ALTER SYSTEM` is per node, as in PostgreSQL. Replicating it through the WAL would keep nodes equal, but
`memory_budget`, paths and WAL limits legitimately differ by machine, and a node without a quorum could
not be reconfigured. Its file is in the data directory, the one place that a node can always write.

`memory_budget` still needs a restart, because the row store sizes its caches and memtables when it opens.

## Metrics

prometheus-cpp provides the data model and the text format. Its registry is unused: reading the node's
state during the scrape needs no hooks, and leaves no series of a dropped slot behind. Its `Histogram`
has a mutex, which every committing thread would share, so `DurationHistogram` has 64 shards chosen by
thread. A commit pays two clock reads and two uncontended atomic additions.

`pg_replication_slots` waits for replay on the primary. A scrape must not, since it matters most when
replay is stuck.

The default `max_slot_wal_keep_size` is unlimited, so an alert on PostgreSQL's `safe_wal_size` would never
fire before a full disk invalidated the slot. `walshift_slot_safe_wal_bytes` takes the lower of both limits.

A standby does not know the end of the primary's WAL, so `/replica?lag=` is refused and not approximated.

## Package

CPack reuses the install rules, so the package and `cmake --install` cannot diverge; a test compares
them. The notices are derived from `packages.txt`, so a new library brings its own. The unit reads
`/var/lib/walshift`, not `/etc`, because the `cluster` commands expect configuration and data in one
directory. debhelper's default of restarting units on an upgrade would restart a whole fleet at once.

## Rolling restarts under systemd

`cluster restart` started detached processes, which systemd would not supervise. The options were compared by
reasoning, and the chosen one was tested only with a thread in place of systemd.

| Option | Verdict |
|---|---|
| Run `systemctl restart` | Needs root, whereas the command runs as the owner of the files. |
| The node executes the new binary in place | Works under any supervisor, but an unchanged pid does not show the restart. |
| A signal makes the node exit with status 75, and the unit restarts it | Chosen. The same signal kills a node of 0.1.0, which the unit restarts too. |
