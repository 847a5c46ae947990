# Operator mistakes

## Problem

Scripts that made ordinary mistakes lost data on 0.1.0 while `cluster status` said `healthy`. Hosts with
unmounted volumes formed an empty cluster, `cluster1.bak` ran in place of `cluster1`, and `force-primary`
proceeded beside a primary that the local files did not list. All 17 cases of
`tests/integration/test_operator_mistakes.py` fail on 0.1.0.

## Telling a new cluster from missing directories

The nodes cannot: in both cases all report term 0. The evidence must be outside the node directories.

| Option | Result |
|---|---|
| A token that `init` writes and the first start deletes | Copying the configuration again, as configuration management does, brings the token back |
| A key in the TOML file | The same, and 0.1.0 rejects the key after a rollback |
| A marker that the node adds beside its configuration | Chosen. A copy adds files and deletes none. |

The marker is written when the node first knows a primary, which on the primary is before the first
write. Writing it at the first nonzero term would be too early: a crash during the first election would
leave a cluster that has no data and may not be created. Directories of 0.1.0 have no markers, so a
generated one without `layout_version` counts as having run. A hand-written configuration of 0.1.0 gets
its marker at its first start with data.

The first plan was a flag in the consensus state machine. It was unnecessary: an empty node that starts in
term 1 never counts toward a first election, also for peers that run 0.1.0.

## Rolling restarts on several hosts

Each command checked the quorum and then stopped its node, so simultaneous ones all passed the check.

| Option | Result |
|---|---|
| A random delay | Makes the failure rarer |
| A lease through a new HTTP request | A primary of 0.1.0 lacks it, and an upgrade is when restarts run |
| An advisory lock on the primary | Chosen. It ends with an interrupted command. The cost is that `restart` needs an SQL connection. |

A switchover ends the lock, so the command takes it again on the new primary and repeats its check.
Commands that the switchover disconnected wait 1 s, or the new primary's host could switch straight back.
The lock does not cover `systemctl restart`.

## Backup without a primary

Letting `--dsn` succeed was rejected for three reasons. A scheduled backup of an isolated standby would be
stale without an error. A restarted survivor accepts no connection. A seed ends at the commit LSN that the
node has learned, and acknowledged commits can follow it. Copying the stopped node has none of these faults.

## The monitoring token

A random token for an existing cluster would have to reach every host before any node requires it. A token
derived from the peer secret needs no copy, but cannot be replaced alone, and Prometheus would need a job
for each cluster. So the token is a file, random and shared by the clusters of one `init`, and derived only
where the file is missing. The body of every health check was the whole status, and leaked the same names.

## Found by the tests

- With another peer secret, `cluster up` waited without end and without a cause (the test gave up after
  120 s). Hence the problem `disconnected`.
- `cluster up` after `kill -9` looked for the process once, while it still held its lock. It now looks on
  every poll.
- An empty token file at first failed `status` and `down` for every cluster of the directory.

## Limits

Two nodes behind a complete partition cannot be told from lost ones, so `force-primary` still relies on
the operator there. `status` and an alert report the two primaries once one machine reaches both.
