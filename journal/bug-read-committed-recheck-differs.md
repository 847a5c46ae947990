# Bug: read committed recheck differs

After a lock wait in READ COMMITTED, a reinserted key or `NOT EXISTS` makes a write affect other rows than in
PostgreSQL.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
