# Bug: the REPLICATION attribute gives away password verifiers

Found by a reader of the manual and the journal (a model). Every consumer's role could take a backup, which
has all verifiers. A stream also outlived its role's `REPLICATION` and `LOGIN`.

Fix: a backup needs a superuser, and a stream checks its role between transactions. Cost: roles that take
backups must become superusers at the upgrade. PostgreSQL permits both.

Tests: `test_backup_needs_a_superuser` in `tests/integration/test_backup.py`, and
`test_stream_ends_with_the_attributes_of_its_role` in `test_slot_streams.py`.
