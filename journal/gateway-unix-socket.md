# The gateway's system calls

## Problem

A gateway needed as much CPU time as the primary. At 7,000 basket transactions/s on one core, `send` took 52% of it, `epoll`
and sleeping 18%, `recv` 9%, and its own code about 20%. Entering and leaving the kernel was only 3%. A `send` on loopback
also runs the receiver's side of TCP and wakes the client.

## Options

An echo server with 800 connections and 32 requests of 80 bytes in flight, on a loaded machine. CPU time per request, three
alternating runs:

| Transport | Server, us | Client, us |
|---|---|---|
| TCP, with `recv` and `send` | 12.1; 10.1; 8.1 | 13.9; 10.8; 9.1 |
| TCP, with one `io_uring` submission for all reads of an `epoll` round and one for the writes | 9.1; 8.8; 9.2 | 9.7; 10.2; 10.6 |
| TCP, with Reno in place of BBR | 10.1; 8.2; 9.6 | 10.8; 9.3; 10.3 |
| **A Unix-domain socket** | 4.9; 3.7; 5.0 | 4.8; 3.7; 5.2 |

Batching the calls leaves the work inside them, so the gain of `io_uring` was within the noise, and it was not built into the
gateway. A gateway runs on its clients' host, so it can avoid TCP. It cannot do so by default: the client chooses.

A Unix-domain socket reports that it is writable whenever its peer has read. Sockets therefore subscribe to that event only
when a task first waits for it.

## Result

CPU time per basket transaction, from three runs of each at the same time, with a testing build on a saturated machine and checked results:

| Transport | Gateway, us | Load generator, us |
|---|---|---|
| TCP | 88; 78; 85 | 48; 42; 45 |
| Unix-domain socket | 65; 65; 65 | 30; 31; 31 |

## What stands in the way

Each statement still needs one `recv` and one `send`, because each client has its own socket and waits for each response.
Only pipelining in the client removes them.
