# Detecting dead clients

## Problem

An independent fault tester (a model) silenced a client's host just after a response. Its row stayed locked for
939 s, although the manual promised two minutes. An idle client took 120 s, and a stream 62 s. The goal is 30 s,
without ending a live client that does not read.

Tests of 0.3.0 showed a second cause. A running statement never looks at its connection, so even a reset or a killed
gateway left the locks of `pg_sleep` or of a lock wait in place.

## What the kernel does

From `net/ipv4/tcp_timer.c` and `tcp_get_info`, in stored copies of several versions:

- The keepalive timer does nothing while output is unacknowledged or unsent. Only `tcp_retries2` then ends the
  connection.
- `tcp_probe_timer` measures `TCP_USER_TIMEOUT` from the first probe of a zero window, whether or not the peer answers.
- Every acknowledgment resets the count of probes, also one that announces a zero window.
- Those probes back off to the maximum retransmission timeout: 120 s, or `TCP_RTO_MAX_MS` from Linux 6.15.

Measured on Linux 7.3, on loopback, with a live peer that read nothing for 130 s:

| Sender's option | Result |
|---|---|
| None | Alive; up to 55 s between two acknowledgments |
| `TCP_USER_TIMEOUT` of 20 s | Aborted after 20.6 s |
| `TCP_RTO_MAX_MS` of 5 s | Alive; up to 5.1 s between two acknowledgments |

## Options

| Option | Verdict |
|---|---|
| Faster keepalives | They miss unacknowledged output, which is the reported case. |
| `TCP_USER_TIMEOUT` | It ends a live client, such as psql behind a pager. |
| Clear that option while a write blocks | Not built. A response can fill the peer's window and still fit into the send buffer, so no write blocks. |
| A `TCP_RTO_MAX_MS` so small that `tcp_retries2` expires in time | Not built. It needs Linux 6.15 for the reported case too, and depends on a sysctl. |
| A shorter `wal_sender_timeout` | Not built. It covers only consumers, and ends slow ones. |
| Poll `TCP_INFO`, and interrupt the task | **Chosen.** No socket option interrupts a running statement, so a monitor is needed anyway. |

`PeerMonitor` checks each client of a node or gateway every 2 s, and ends one that was lost at two successive
checks. A socket's peer is lost in three cases:

- The connection is reset or has timed out.
- It has sent nothing for 16 s, and two probes or retransmissions are unanswered. The time alone would end a live
  client on an older kernel, in the gap between two probes.
- It has sent FIN, no output is queued, and no data has passed for 16 s. FIN alone would end a client that shuts
  down its sending side and then reads slowly.

A relayed session is lost when its stream is closed or its link has failed. Keepalives start after 8 s and repeat
every 2 s, so that an idle client survives the loss of several.

## Results

Seconds until the lock or slot was free, in one run of `tests/integration/test_dead_clients.py` with the testing
build. A socket filter makes the client's kernel silent. On 0.3.0, all five tests of dead clients and gateways fail.

| Client | Direct | Relayed | Gateway |
|---|---|---|---|
| Idle, unacknowledged response, zero window, COPY, stream or slot function | 18.6 | 18.9 | 18.9 |
| Running, or waiting for a lock | 18.6 | 22.9 | 22.8 |
| Behind a stopped gateway | | | 10.0, or 13.0 if running |
| Running behind a killed gateway | | | 3.0 |

The tester's case, in network namespaces, now takes 19.6 s. A node with 2,000 idle sessions used 0.88% of a core,
and 0.3.0 used 0.60%, in one run of 20 s each on a loaded machine.

## A FIN behind unread input

An independent test (by a model) killed a loader whose `COPY` or pipeline was waiting for a lock. Its locks were still
held after 100 s, directly and through a gateway. The FIN waits behind the unsent input, and the client's kernel keeps
answering keepalives.

| Option | Verdict |
|---|---|
| Read ahead until the FIN arrives | Not built. A live client would fill any buffer before it is killed. |
| Send an urgent byte | Not built. A second one makes the first a part of the stream. |
| Send a message that changes nothing | **Chosen.** A closed socket answers data with a reset. |

After 8 s without data and with at least 16 KiB of the receive buffer in use, the monitor asks the task to send a `ParameterStatus`, which
the protocol allows at any time. The task does so at its next check of interrupts, because it owns the TLS state and
knows where a message ends. A replication connection gets no probes.

The first version counted unread bytes (`FIONREAD`), and its test failed once in CI. The kernel frees a segment only
when all of it has been read. Of 125 stalled loaders behind a gateway, three had under 15,000 unread bytes that held
130,000 bytes of the buffer: the window was closed, and no probe was sent. `SO_MEMINFO` reports that memory.

## Other faults

The same test used a network namespace for each client, with TLS, and ran for 100 s. The clients were idle, sent
queries, received a large `COPY`, or streamed a slot.

| Fault | Result |
|---|---|
| The client's link, address or interface is removed | Released after 11 to 19 s, or 16 to 23 s through a gateway |
| Random loss of 5%, 10% or 20% in each direction | All stayed connected. |
| Random loss of 30% in each direction | The `COPY` was ended after 30 s. |
| An outage of 4, 6 or 9 s | All stayed connected. |
| An outage of 12 or 15 s | The idle client was ended. |
| 64 kbit/s, with a queue of 2 or 12 s | All stayed connected. |
| The node is paused for 70 s | All stayed connected. |

## Limits

- Before Linux 6.15, a host that dies behind a zero window is detected after two probes, which are up to 120 s apart.
  This follows from the source; no older kernel was available.
- A client whose packets arrive, but which receives none, counts as alive until its retransmissions are 16 s apart.
  That took 47 s for a query, and 50 s for a stream.
- A network outage of more than 8 s can end an idle session, and one of more than 16 s a busy one.
