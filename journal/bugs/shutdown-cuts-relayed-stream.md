# Bug: shutdown cuts relayed stream

**Found by** an independent tester that checked recorded histories (a model).

**Symptom.** When a node was stopped, a consumer behind a gateway got part of a transaction and no error. A direct
consumer got all of it and 57P01.

**Cause.** The node closed its links before it ended its sessions.

**Fix.** It first ends the relayed streams, and waits until their output has left the links.

**Test.** `test_stopping_node_finishes_the_transaction_of_a_relayed_stream` in
`tests/integration/test_former_primaries.py`.

**Cost.** With such streams, the other relayed sessions leave a stopping node up to 3 s later.
