# Bug: a slow consumer counts as stalled

**Found by** an independent tester of the slots (a model).

**Symptom.** After an invalidation, a consumer that steadily read 10 rows/s got 55000 inside a transaction of
400,000 rows. At 30 rows/s it finished.

**Cause.** Progress is reported only for each decoded chunk, and socket buffers hide very low rates.

The bug is open. No fix was tried. `test_consumer_of_ten_rows_per_second_finishes_its_transaction` shows it by
advancing the node's clock.
