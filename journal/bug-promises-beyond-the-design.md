# Bug: three promises that the design does not keep

**Found by** a reader (a model) who compared the pages of the manual with each other and with the server.

**Symptom.** A dead standby should delay commits by at most 200 ms, but stops them in a cluster of two.
`memory_budget` is called the node's limit, but a node can use 1.5 times as much. Any problem should raise an
alert, but `stale_configuration` raises none.

**Cause.** A commit of two nodes needs both disks. The shares of the budget add up to all of it, and plans and
statement pools come on top. `stale_configuration` is a state of the operator's copy of the directory, which no
node's metrics describe. The other two problems that only `cluster status` finds have alerts of their own, for
several primaries, and for an unreachable standby or no primary.

The bug is open. `test_dead_standby_of_two_nodes_stops_no_commit` shows the first. No test marks the others,
because each needs another design, whose behavior a test would have to guess.
