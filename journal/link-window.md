# The window of a relayed session

## Problem

In the reference setup, a consumer behind a gateway fell 89 s behind 36,000 transactions/s. It still read only 11 MB/s
once the load had ended, while the gateway and the consumer each used a tenth of a core. A session could have 128 KiB
in flight, and the round trip through both programs was several milliseconds.

## Options

| Option | Verdict |
|---|---|
| A larger window for every session | Not built. Stalled clients would hold that much each, and ten streams would queue 10 MiB in front of the link's orders. |
| The receiver grants more credit to fast sessions | Not built. Credit cannot be taken back, so idle pooled sessions would use up any budget, or need a frame to return it. |
| The node lends from a window that the link's streams share | **Chosen.** Only bytes in flight hold it, and it needs no new frame. |

A stream can have 1 MiB in flight, and all streams of a link 2 MiB more than their own windows. Three stalled clients
can hold all of that; the others then have the earlier limit.

## Input

Input first kept 128 KiB, because a node does not trust a relay with its memory. It now borrows in the same way, from a window
that the node reports in each status: 1/32 of its budget, divided by its links, and only after a login. The node enforces the largest
size that it has reported on a link, so no grant has to be returned. Links that arrive one by one can so hold that share times the
logarithm of their number. A stream that closes returns its part at once, and the node drops its input beyond 128 KiB.

`COPY FROM` of 20 MB over a link with a round trip of 20 ms went from 5.1-5.5 MB/s to 24-27 MB/s (three runs each, testing build, a
loaded machine). The limit of 1 MiB per round trip would be 52 MB/s, without the statement's start and its commit.
