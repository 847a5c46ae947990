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
can hold all of that; the others then have the earlier limit. Input keeps 128 KiB, because a node does not trust a relay
with its memory, so `COPY FROM` through a gateway is still limited to that much for each round trip.
