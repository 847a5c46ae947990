# Bug: a consumer is cut off inside a transaction

Found by a reader of the manual and the journal (a model). A slot that was invalidated inside a chunked
transaction kept its WAL for 30 s, so a slower consumer got 55000 without the Commit.

Fix: each decoded chunk restarts the 30 s, unless the disk is below its reserve. Cost: a slow consumer can
keep more WAL than `max_slot_wal_keep_size` until its transaction ends.

Test: `test_slow_consumer_keeps_its_wal_after_an_invalidation` in
`tests/integration/test_chunked_decoding.py`. It has to outlast the 30 s.

Open: a consumer is still cut off if it stalls for 30 s, or needs 30 s more on a nearly full disk, where the
alternative is to stop all writes. A termination or shutdown also cuts it off, after 2 s or with 64 MiB
unsent. Waiting there would let a consumer delay a shutdown without a bound. In each case the consumer sees an
error or a closed connection, and no Commit.
