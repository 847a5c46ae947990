# Consensus, leases and the replication thread

## Problem

Four nodes commit with two disks and elect with three votes, and one of them receives its WAL from
another standby. The write gap may be 200 ms for a switchover, 500 ms after the primary's process dies
and 2 s after its machine goes silent, with no false election under overload.

## Decisions

**Records travel outside the state machine.** Raft's AppendEntries joins heartbeat, data and truncation,
which does not fit cascading. Here the heartbeat carries the primary's term history and alone causes
truncation. A stream from any node may extend the log if the result agrees with that history.

**Two timeouts.** One election timeout cannot be both below 500 ms and safe under overload. The lease is
300 ms and the election timeout 1.2 s; a closed connection shortens the wait to the lease. A refused
connection is not taken as proof of death, because a firewall can cause it too. Under overload a lapsed
lease delays reads and causes no election.

**Deferral instead of random timeouts.** After a failure every remaining vote is needed, so any two
candidates split the election. A node that grants a pre-vote to a better candidate abandons its own,
once per term.

**No WAL fetch for promotion.** With no primary, the node with the best log wins anyway, and a transfer
follows. That costs a second term and saves a mechanism.

**Votes expire.** A node that has lost its disk asks two peers for the term, but a candidate could still
hold its forgotten vote and win later. So a vote counts for 0.9 election timeouts from its request, and
the node ignores replies to probes sent during its first election timeout.

**One thread for elections and streams.** A second thread would need a mutex around every append and
two wakeups per flush. It was not built or measured. The condition is that nothing on the thread takes
long, which large records broke (below).

## Measurements

Testing build (-O1), four nodes on a shared 8-core VM at a load average near 20, with 64 pgbench
sessions updating random rows. The gap is the longest interval between commits of a probe that retries
on all nodes. Seven runs each; every change of primary took exactly one term.

| Case | Median | Worst |
|---|---|---|
| Switchover | 25 ms | 46 ms |
| SIGKILL | 263 ms | 341 ms |
| SIGSTOP | 1,200 ms | 1,252 ms |

A sender waited for the current local sync, at most 1 ms, before its next batch (`kMaxBatchDelay`). Three
alternating runs with and without that wait:

| Measurement | With | Without |
|---|---|---|
| pgbench as above, commits/s | 5,881; 5,993; 5,816 | 7,142; 4,671; 8,633 |
| The same, replication threads' CPU per commit, us | 31.8; 24.7; 26.6 | 26.8; 31.4; 30.9 |
| Four WALs without SQL, 50,000 appends/s, load average near 30: CPU per record, us | 12.1; 14.0; 13.3 | 18.2; 15.9; 15.0 |
| The same, median commit latency, ms | 16; 47; 19 | 11; 20; 11 |

The wait saved CPU only at the high rate, less than expected, and latency was worse in all three pairs.
Scheduling delays dominate these figures. Three alternating pairs on a quiet 8-core VM (CPU steal at
most 3.1%), with 800 sessions:

| Measurement | With | Without |
|---|---|---|
| Mix at 20,000/s, commit p99, ms | 39.9; 35.7; 23.6 | 33.4; 27.7; 19.8 |
| The same, server CPU relative to the run without | 0.94; 0.99; 0.94 | |
| Scan peak, commits/s | 59,151; 55,660; 50,932 | 54,859; 57,610; 52,758 |

The wait gained no throughput and cost latency in every pair, so it was removed. 1ba8672 has it.

An idle replication thread used 0.2% of a core.

The simulator passed 1,000 seeds of 60 faults for each cluster size from 1 to 6. Six deliberate bugs
were each detected within 100 seeds: committing a record of an earlier term, voting without comparing
logs, no lease after a restart, no lease at all, voting with an empty disk, and accepting a stale tail.

## Failures and wrong guesses

- The simulator first missed the commit of an earlier term's record (figure 8 of the Raft paper),
  because the fault sequence that loses it is too rare. It now checks at each commit that no node
  without the record could be elected.
- The first rule for a stalled disk was that the flush LSN had not reached a target for 2.4 s. One
  230 MB record on a loaded machine then caused a leadership transfer. The flusher now syncs every 4 MiB
  and the rule measures one such step. Copies of large records also moved out of the WAL mutex and off
  the replication thread.

## Details of the implementation

| Event | When |
|---|---|
| Heartbeat | Every 100 ms |
| A standby refuses votes | For 300 ms after a heartbeat, and after its own start |
| The primary answers reads | For 270 ms after sending a heartbeat that a commit quorum confirmed; reads wait for the renewal of this lease |
| Election after the primary's connections close | When the 300 ms have passed |
| Election after silence | 1.2 s |
| A primary without a commit quorum steps down | After 2.4 s |
| Members wait for the successor that a transfer has named | 0.8 s |
| After syncing a term or vote, a node starts no election | Three times the sync, at most 1.2 s |

Each pair of nodes has a control connection for heartbeats, votes, acknowledgments and slot requests. A
standby opens a second connection to its upstream for the WAL. Both ends of every connection
[prove](../docs/security.md#traffic-between-hosts) that they know the peer secret, by HMAC-SHA-256 over two
nonces.

A copy of a node has its secrets, so a member accepts a process only if it also answers at the address in the
membership. A node that does not answer at its own address contacts nobody. Invalid input closes the
connection.

Only the current primary's term history makes a node truncate its WAL.

In a transfer, the target first catches up. The primary then closes its log, waits until the target has all of
it, and resigns, so that the election need not wait for the lease. An empty node learns the term from enough
peers to intersect every election quorum.

A cascading standby acknowledges directly to the primary.
