# The memory of consumers

## Problem

A stream waited for its socket inside the decoder, and so held the WAL record, the row, the value's
text, the message and the connection's copy of it. With `memory_budget=256MB` and rows of 4 MB, 100
consumers that did not read took 2.6 GiB, and their forced reservations made other queries fail.

## Options

| Option | Verdict |
|---|---|
| Only admission to a memory pool | Stalled consumers keep their grants and stop the live ones. |
| Disconnect a stalled consumer when memory is short | A pause becomes a reconnect and a redelivery. |
| Share one copy of the output | Fails as soon as options or positions differ. |
| Drop the output, and decode it again later | Plugins have state, and wal2json's single message would cost quadratic time. |
| Admission, and never wait for the client while decoding | Chosen. What the socket refuses goes to a queue, and past a sixteenth of the budget to a file. |

A SQL function's row is also a value in the executor. The portal discards it before it waits, and the
row's grant comes from a second pool, so that a slow query cannot stop the streams.

## Wrong guesses

- The first version peaked at 392 MiB for streams and 565 MiB for functions (`bench.memory`, limit
  397 MiB). With jemalloc's `dirty_decay_ms:0` the peaks were 169 and 158 MiB, so the rest was freed
  pages. The node's purge above its budget gives 296 and 287 MiB.
- The reader's position was the limit for confirmations, but it can now be a whole record ahead of the
  socket. `test_feedback_is_read_inside_a_transaction` caught that.

## Cost

Server CPU in ms for four drains of a backlog, testing builds, three alternating runs on a loaded machine:

| Backlog | Plugin | Before | After |
|---|---|---|---|
| 4,000 transactions of 50 rows | `pgoutput` | 330, 210, 310 | 270, 300, 280 |
| 4,000 transactions of 50 rows | `wal2json` | 780, 790, 750 | 730, 750, 690 |
| One of 300,000 rows | `pgoutput` | 470, 300, 300 | 380, 440, 280 |
| One of 300,000 rows | `wal2json` | 660, 680, 790 | 730, 670, 700 |
| 60 rows of 2 MiB | `pgoutput` | 360, 350, 350 | 350, 390, 440 |
| 60 rows of 2 MiB | `wal2json` | 680, 730, 620 | 780, 650, 560 |

Wide rows first cost about 15% more: queued blocks were copied three times, and each message's buffer
was regrown for its closing quote.
