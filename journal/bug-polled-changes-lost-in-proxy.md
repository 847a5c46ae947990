# Bug: polled changes lost in proxy

Changes from `pg_logical_slot_get_changes` are lost if a proxy dies after receiving them.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
