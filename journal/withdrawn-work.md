# Withdrawn work

Commit 2f34b4c holds work that followed 0.2.0 (7fb19a9): reservable columns, subscriptions, point-in-time
recovery, a background scan of the files, speed work and restructuring. It is unfinished and never passed CI:
a table file that a test deleted on a running standby was not repaired. The owner then asked for bug fixes
only, so f3cb858 restored the tree of 0.2.0.

That commit also has fixes for bugs of 0.2.0. Where one was ported, the bug's file says so, as for
[the publications of older slots](bugs/slot-creation-changes-publications.md).

## Search for bugs of 0.2.0

A reader (a model) went through the prose of that commit's journal and changelog, the names of its new tests
outside those features, and about 40 of its smaller source changes. It did not read the rest of the 57,000 added
lines. Candidates that the project did not list yet were tried on the server, beside PostgreSQL 18 for SQL.

| Candidate | Outcome |
|---|---|
| An `ARRAY[...]::oidvector` equals no `proargtypes` | [A bug](bugs/oidvector-constructor-bound.md) |
| `pg_opclass` is empty | [A bug](bugs/empty-operator-classes.md) |
| A standby fills its disk with a backlog | [A bug](bugs/backlog-fills-standby-disk.md) |
| Seeds from a [restored primary](bugs/restored-backup-never-starts.md); a resumption's [`require_ssl`](bugs/resumption-ignores-require-ssl.md), [password](bugs/lagging-standby-accepts-old-password.md) and [expired token](bugs/expired-token-hides-commit.md) | Already listed |
| A [lossy link](bug-degraded-primary-keeps-role.md), the [peer secret](bugs/peer-secret-not-replaceable.md), a large transaction on a [fuller standby](bug-one-node-invalidates-cluster-slots.md), and the [recheck of `NOT EXISTS`](bugs/read-committed-recheck-differs.md) | Already listed |
| The generated certificate does not name an added host | Already listed [for gateways](bugs/gateway-rejects-added-host.md). A client's `verify-full` fails there, but the printed `dsn` has `verify-ca`; the manual recommends `verify-full` for the operator's own certificate. |
| `pg_constraint` has no NOT NULL rows | As in PostgreSQL 15, whose SQL is the documented one |
| `DateStyle`, `block_size`, `pg_current_snapshot`, `pg_locks`, statistics views, `array_agg` of arrays | Refused with an error |
| `NOT IN` is not hashed | Not shown: 30,000 by 30,000 rows took under 5 s. Its growth was not measured. |
| Groups with long values exceed the memory budget | Not shown: they get 53200 |
| Shared plans for other literals; moving window frames | Not shown: the 68 withdrawn test cases pass |
| The array checker accepts a `now()` between two equal requests | True of the benchmarks' checker, by reading. The stricter one that the withdrawn work had removed is still here. |
