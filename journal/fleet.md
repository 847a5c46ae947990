# Fleets: credentials, idle cost, and what 1,000 nodes found

## One certificate per cluster

The peer handshake proved a shared secret but encrypted nothing. The options were:

| Option | Decision |
|---|---|
| An authority, and a certificate per node | Rejected. Adding a node needs the authority's key, which would be in the directory that every host gets, so it protects nothing more. |
| One authority per fleet | Rejected. Any cluster could impersonate another to clients that use `verify-ca`. |
| One self-signed certificate per cluster, shared by its members | Chosen. A new member needs only the files. `ca.crt` is separate, so that it can hold two certificates during a rotation. |

The HMAC handshake stays. Clusters on loopback need authentication without paying for encryption, and the
same secret signs `POST /promote`.

The first `cluster status` over TLS took 1.0 s for 240 nodes, 4 ms of CPU per node. I suspected OpenSSL 3's
certificate decoding. The profile showed generic big-number code instead: the system's OpenSSL configuration
preferred P-384 for the key exchange. With PostgreSQL's default groups, and a thread per 128 nodes, 1,000
nodes take 0.7 to 1.2 s. I did not measure the two changes separately. That is still 2 to 3 s of CPU time,
so a machine with one core would miss 2 s.

## Idle cost

An idle node's CPU time is wakeups: 80% on the replication thread, 11% for slot maintenance and 7% for the
disk monitor. With TLS and 240 nodes on one VM, the median was 0.49% of a core and the maximum 0.61%. One
keepalive timer for all connections, with slot maintenance every 500 ms in lean mode, gave 0.39% and 0.53%
(measured together); a later run gave 0.35% and 0.47%. On the 2-core VMs the maximum is still 1.14%. The
rest is mostly the 100 ms heartbeat, on which the lease and the failover time depend, so I left it.

## Elections that overtook each other

In the first complete run of 60 clusters, every history was correct, but 9 clusters had extra elections at
a switchover, one of them six. The logs showed steps of 200 to 400 ms around each sync of the vote file. A
candidate's retry timer expired during its own sync, and the voters waited only 300 ms for it. With an
injected sync delay of 400 ms on one cluster:

| | Switchover time, three runs | Terms used |
|---|---|---|
| Before | Not finished in 10 s | 9 to 11 |
| After | 2.3 to 2.5 s | 1 |

A node now postpones elections by three times the duration of its own sync, and members wait 0.8 s for a
named successor. I did not lengthen the wait after every vote, because that would slow the recovery from a
split vote on fast disks. Three later drills of 60 clusters had no extra election.

## A hang in RocksDB's rate limiter

In the first run of 250 clusters, one schema load never finished, and two other clusters stopped switching
modes. I first suspected a lost wakeup in our scheduler, then a dropped flush request. On all three nodes,
a debugger showed a thread waiting in `GenericRateLimiter::Request`. On the one examined in full, it was the
flush thread, in the wait without a timeout, with no other thread left to wake it. The memtables filled,
and replay stopped for good. The store now has its own limiter, which only sleeps until a computed time.
The second run had no hang.

`cluster status` called these clusters healthy, because lag was relative to the primary and did not affect
health. It is now relative to the most advanced member, and over 16 MiB means `degraded`. A primary whose
replay hangs while its WAL still syncs does not give up leadership by itself.

## A copied configuration is not durable

After the power loss in the first run, a failed machine could not start its nodes: configuration files that
had been unpacked minutes earlier were empty. `cluster up --host` now syncs before a node's first start.

## The test's own mistakes

- Unpaced, the recording clients and the races of 30 clusters overloaded both the clients and the servers
  with TLS and SCRAM logins, and the order rate fell to zero. `--slowdown`, and a limit on concurrent races
  per client machine, fixed that.
- Latency from the scheduled time reached 40 s without switches and 58 s with them: it measured the client's queue
  on saturated machines. The test now reports latency from the first statement, beside the offered and
  achieved rates.

## What did not help

Sixty clusters keep eight cores fully busy even at 40 commits/s each, a fifth of their peak, at over 100,000
context switches per second. I guessed that the many session threads were the cost. With
`worker_threads = 1`, alternated with the default, the median cluster made 1,000 and 1,160 commits/s per
core, against 1,730 and 1,770. The default stays.
