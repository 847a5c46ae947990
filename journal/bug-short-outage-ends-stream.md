# Bug: a short outage of a standby ends its streams

**Found by** a reader (a model) who compared the pages of the manual with each other and with the server.

**Symptom.** A consumer should keep its connection unless its node fails or has no primary for 10 s. Its stream
ends with 55000 once the primary has not reached that node for 1 s. By the manual, a reseed closes the
connection too.

**Cause.** The primary revokes the node's acquisitions, so that the consumer can resume elsewhere. It does so
even if no other session asks for the slot.

The bug is open. `test_stream_survives_a_short_outage_of_its_node` shows the first case.
