# Bug: an outer join consumes excluded slots

A lateral `pg_logical_slot_get_changes` in or beside a `LEFT JOIN`, or in a subquery, also consumes the slots
that a later join excludes. Their changes are lost.

Found by an independent tester of the query fixes (a model). Release 0.2.0 has it too. By reading, only
`plan_inner_join` postpones a volatile lateral item, and it treats an outer join or a subquery as one leaf.

The bug is open. The case `outer-join-consumes-excluded-slots` in `tests/known_issues` shows it.
