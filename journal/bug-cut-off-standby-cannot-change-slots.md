# Bug: a standby that is cut off from the primary cannot change slots

Such a standby [receives WAL from another member](partial-partitions.md), and serves reads. Its slot commands go only
over its own link to the primary, so a creation or confirmation waits for that link. Nothing is lost.

The bug is open. A fix would forward the commands through the member that sends the WAL.
`test_slots_behind_a_partition` in `tests/known_issues` shows the creation.
