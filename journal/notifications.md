# LISTEN and NOTIFY

Six of 19 evaluated applications need them; graphile-worker and Tryton use them for ordinary work. A listener must see
commit order on any node, and a session that moves must miss nothing.

## Where a notification travels

It is a keyless entry of the write set (`kNotification`), in lean and rich records alike. Savepoints, spills, chunks and
triggers of subscriptions therefore needed no code of their own. Replay hands the entries to a `NotificationHub`, which
dispatches them after the snapshot is published and before the commit is confirmed. So a listener that reacts sees the
rows, and a sender has its own notifications before `ReadyForQuery`. A commit without any costs one test per batch.

Duplicates are removed in the sending transaction. Removing them at replay would need no state, but a trigger that
sends one payload for a million rows would then log a million entries and exceed the limit.

## Catching up after a move

| Option | Why not, or why |
|---|---|
| End every listener at a change of primary | Job queues reconnect, but lose wakeups until their next poll |
| Read the WAL from the session's LSN | Each listener would scan all commits of that time, and chunks precede their commit |
| Keep the last 4 MiB on every node (chosen) | A binary search; the bound is stated, and passing it ends the session |

The relay keeps the channels and the LSN up to which the client has everything. A resume point follows each batch of
notifications, and an idle session reports its LSN once a second, so that other channels' traffic cannot outdate it.
The gateway needed no change: it already treats an unknown message without a following point as irrevocable, and ends
the session instead of repeating it.

## Mistakes

The first version subscribed after the commit. The comparison with PostgreSQL showed that `NOTIFY c; LISTEN c` in one
transaction delivers, so the hub now gets the new channels just before the commit.

A session that moved got the history after its LSN, and then everything that its new node published. An idle session stays
on a former primary, whose replay can be ahead of its successor's, so it could get a notification from both. A random fault
run found that once (seed 9101). The session now skips the commits up to its LSN.

The chunks of a large commit are held in memory until its commit record. A standby that restarts in between has lost
some, and ends its listeners at that record. Storing them would have changed the format of open transactions for a case
that lasts seconds.

A commit of `LISTEN` or `UNLISTEN` first replaced the session's whole set of channels under the hub's mutex, so 5,000
separate `LISTEN` commands in one session took 15 s (PostgreSQL: 0.7 s). The hub now adds and removes single channels: 0.8 s.
