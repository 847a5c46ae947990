# DDL, large transactions and foreign keys in the fault history

## Problem

The recorded workload had only small transfers on a fixed schema. DDL, spilled transactions and foreign
keys had tests at chosen injection points, but none under random faults, mode switches and power loss.
The author of this check, a model, had not written the server.

## Decisions

**A model instead of self-describing rows.** A transfer's rows name their predecessors, but a dropped
column or a cascade leaves nothing to describe itself. Each dataset instead has a version row, and a
transaction's statements are a function of its version and a random id. The final list of ids then
gives every version's rows and changes, and an unknown outcome needs no search. Because the id also
selects the keys and values, the remains of an aborted attempt differ from the retry that replaces it.

**The cost is concurrency:** the version row serializes a dataset's writers. The two races that matter
therefore run outside the model: child inserts against a parent's deletion, and a concurrent index build.

**Digests, not rows,** keep 10 MB transactions out of the history. A digest tells that a read is wrong,
but not in which row.

**An option, not a replacement.** The earlier scenarios keep their workload, limits and seeds. For the
same reason `hung_disk` is not among the randomly drawn faults.

**Half of the consumers** subscribe to the datasets, inside the existing cycle of slots. A separate
consumer would keep rich mode on, and no large transaction would be lean.
