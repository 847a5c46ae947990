# DDL messages, origins and slot owners

**Problem.** Consumers could not see a schema change, a purge could not be kept from them, and a team could fail the
application's updates with a row filter or drop another team's slot. The options below were compared on paper.

## DDL messages

The decoder derives them from the catalog changes that the WAL already has, so writers pay nothing and a copied slot gets
them for its backlog. Logging the statement's text instead would need a parser in the consumer, and would show unpublished
columns. One message covers all tables of consecutive changes, because an entry has one LSN, and a consumer that resumes by
LSN loses messages that share one.

## Origins

An entry before the first write after each change of the session's origin marks the rows. A mark in the commit record
is simpler, but `setup; DELETE; reset` in one query string commits after the reset, and would leak the purge. A rollback to a
savepoint can remove the entry, so the next write repeats it. A reservation is logged at its commit, hence the refusal to
change the origin after one. The origin is no setting, because PostgreSQL's functions are not transactional; a session
that has one therefore cannot move, and ends instead of continuing without it.

## Owners

A command carries the roles whose privileges its session has, and the state machine compares them with the owner. A check
in the session would race with a drop and a creation of the same name, and an acquisition before the check would let a
stranger block the owner.

A slot that a superuser creates belongs to that superuser. That differs from PostgreSQL, where an administrator often creates
the slot for a connector's role, and five existing tests did so. Leaving such slots without an owner would leave the usual
case unprotected, so `walshift_set_slot_owner` exists instead, and the error's hint names it.

## Row filters

The check was PostgreSQL's, which lacks the old row's other columns. It remains only for a table without a replica identity,
whose update fails either way.
