# Slot lag in seconds

## Problem

Lag existed in bytes, and as `flush_lag` only on the node of a connected consumer. A connected consumer that was an
hour late fired no alert.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| The history of the applied watermark | Lost at a restart, and bounded, while the lags that matter are long |
| A time in each confirmation record | Gives the newest confirmed commit, which is old on an idle cluster although nothing is pending; needs a new format |
| Read the first commit after `confirmed_flush_lsn` from the WAL | Chosen: exact, the same on every node, with no new format and no cost for commits |

The slot retains that WAL, and rich commit records have their time. A search usually reads one 64 KiB batch. Its
state is cached by the confirmed LSN, so a stalled slot costs no further reads. The chunks of a large transaction can
put gigabytes before the next commit. A stateless search with a bound would then report nothing for a stalled
slot, for ever, so the search continues over several readings, 64 MiB at a time.

The alert takes the minimum over the nodes, since an isolated node does not learn of confirmations.
