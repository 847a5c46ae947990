# Bug: a seed request aborts a node at its limit on threads

Found by an independent tester of the recovery fixes (a model). No release had it. Each source that a
reseeding node tried aborted.

Cause: the new check of an exported store let RocksDB start a thread. Fix: a read-only store opens its files
on the calling thread. Cost: that is slower with many files, which was not timed.

Test: `test_node_survives_the_limit_on_threads` in `tests/integration/test_exhausted_resources.py` takes a
backup.
