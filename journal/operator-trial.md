# Following the manual on four hosts

The manual was written page by page, so we followed it from a `git clone` to the installed package on
four one-core VMs. One client inserted rows and `pg_recvlogical` consumed them through a switchover, a
SIGKILL of the primary, a rolling restart, the addition of a node and the removal of the primary. All 609
acknowledged rows were in the table and in the stream. A backup under that traffic was restored onto the
four hosts, and `force-primary` recovered that cluster from the loss of three disks.

| Found | Change |
|---|---|
| The example connection strings gave several hosts one port, but `cluster init` gives each node its own | Corrected |
| The steps were spread over four pages, and none showed how to copy the directory without node data | `docs/tutorial.md` |
| The drill's `cluster up` fails on several hosts without `--host` | Corrected |
| A script could not wait for health without parsing JSON | `status --check`. The default exit code stays 0, because callers read the status of unhealthy clusters. |
| An unknown setting, a misspelled subcommand and a wrong user got no remedy | Hints, and the list of subcommands |
| Key replacement did not say how to get a new key | A temporary `cluster init` |

The VMs have no systemd as process 1, so the unit has only been checked by `systemd-analyze verify`.

## The format fixture

The archive holds the queries with their results, so a later generator can change without affecting
older archives. The node is killed, not stopped, so that recovery must replay WAL.

## Rows that fail a concurrent index build

After `CREATE INDEX CONCURRENTLY ON t ((1 / c))` had failed on `c = 0`, an update or delete of that row
failed too, because removing its entry evaluates the expression. Dropping the index when the build
fails would not cover a failover or a build that is still running. Instead, a data error on the old row
of an invalid index now means that the row has no entry. The new row may also fail only if it keeps its
key: under another key it could be behind the build's position, and the index would become valid
without it.
