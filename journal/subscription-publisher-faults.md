# What a subscription assumed about its publisher

A review (a model) compared the subscriber of 2f34b4c with PostgreSQL's source and found six faults. Each now has
a test in `tests/integration/test_subscriptions.py` that fails on 2f34b4c with PostgreSQL 18. Rejected options
were compared by reasoning, and not built.

## A rewrite emptied the copy

All tables share a snapshot. PostgreSQL shows a table that was rewritten later as empty, and streams nothing for
the rewrite: the test's copy had 0 of 1,000 rows, without an error. A Walshift publisher had all of them.

| Option | Outcome |
|---|---|
| Lock all tables before the snapshot | A queued `ALTER` has an xid, and the slot's creation waits for it: a deadlock. |
| A snapshot for each table | One slot creation per table, and still a window before the lock. |
| Compare files after the `COPY` | A harmless `VACUUM FULL` would waste a whole copy. |
| Lock each table before its copy, and compare the snapshot's files and partitions with the current ones | Chosen. |

A table that differs is skipped until the next attempt. An error would cancel the other copies, so a table that
is truncated hourly could keep a large one from ever finishing.

## A new timeline skipped commits

A promoted standby that lagged keeps the system identifier and reuses LSNs, and a stream sends nothing before the
requested one. The progress now has the timeline's id and start, because two promotions can choose one id. A
subscription stops if its LSN, or that of a copy, is after the fork.

- A stream from a standby crosses that standby's promotion without a message, which the plain rule would report as
  a loss. There, a slot that is confirmed beyond the fork shows that the stream followed it.
- A restored disk keeps its timeline. That is visible only until its WAL passes the applied LSN, so the
  subscription disables itself instead of retrying. If it first connects after that point, it sees nothing.
- The applied LSN also advances over WAL without changes, so a stop does not prove that a row was lost.

## A missing publication only caused a warning

PostgreSQL 18 and Walshift omit the changes between `DROP` and `CREATE PUBLICATION`, and the subscriber confirmed
them. Stopping at every such warning would block each subscription that adds a new publication during a
backlog. The progress therefore lists the publications that existed at its LSN. A warning is harmless if it names
another one, none of the listed ones was removed, and the stream has not reached the position of the connection.

That position is known only from the preceding message, so a publication that was dropped right after it was added,
or during the copy of its tables, was tolerated too. The progress now has the OID that the worker first saw, and a
warning is harmless only if a second connection still finds that OID. A translated warning with other quotation marks always stops
the subscription.

An error between two source transactions used to discard the open batch. With a lasting error, the changes just
before it could stay unapplied, so the batch now commits first.

## Smaller ones

- **A standby that was listed first** refused every attempt. Trying the next host after that error needs a second
  parser of host lists. "The primary, or else any host" could create the slot on a standby and later look for it on
  the primary. A list of hosts now defaults to `target_session_attrs=primary`.
- **Every error of the publisher was transient,** so a denied `COPY` created two slots a second and ignored
  `disable_on_error`. Only listed classes are now. Walshift ends a stream with 55000 both for a revoked and for an
  invalidated slot; that counts as transient, and the next start tells them apart.
- **A `wal_sender_timeout` above 2 min** lets a stream be silent for longer than the receiver's 60 s. The sessions
  now lower it, and clear two more timeouts. The test reads the settings through a row filter. The restarts
  themselves were not reproduced.
