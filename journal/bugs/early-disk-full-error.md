# Bug: a large transaction gets 53100 above the reserve

**Found by** a reader (a model) who compared the pages of the manual with each other and with the server.

**Symptom.** 53100 should occur only when a request would use the disk's reserve. A large transaction gets it
when it would leave 1.5 times the reserve.

**Cause.** `node/node.cc` subtracts that amount from the available space. Without the margin, other writes
during the transaction would reach the reserve, which invalidates slots.

With the [disk ledger](../disk-ledger.md), the transaction reserves its space instead of leaving a margin.
`test_large_transaction_can_use_the_space_above_the_reserve` shows it.
