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

## Findings

| Suspect | Result |
|---|---|
| A primary whose replay hangs | It kept its leadership for the 60 s of the test, and nothing committed. Only the WAL flusher was monitored. Fixed; `test_stalled_primary.py`. |
| A primary whose syncs never return | No fault: it transfers leadership. |
| Two standbys once vanished during large transactions | Not reproduced. Every exit status was recorded, and each was a requested kill or a removal. |
| Commits of 1.2 s beside a remote `COPY` | The client's machine or link. With a second client machine as the control, its one-row commits took at most 33 ms while the orders of the sending machine took 722 ms. |

## Errors in the test

- The first consumers never confirmed a dataset's transaction, and ended a stream after about a second. On
  separate machines twelve of them shared one Python process, each needed 3.5 s for one 10 MB transaction, and
  each new stream began with the same one. The run timed out. They now confirm those too, and only one
  cycle's consumers receive the datasets at a time.
- psycopg2 prints a `SystemError` when a FATAL error ends a `COPY`. I took it for a dead client and added a
  handler, but the exception that it raises is an ordinary one.
- `check_sqlstates` rejected a correct 58030 from a `CHECKPOINT` on a node whose sync had failed.
