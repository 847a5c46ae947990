# Backups

## Problem

A backup must be consistent, come from any node over a client connection, and include every commit
acknowledged before it began. A restored cluster must share no identity with the original.

## Decisions

No alternative in this section was built or measured.

**A backup is a seed.** `send_seed` and `receive_seed` take a transport of two functions. With COPY OUT
as a one-way transport, the recipient's list of reusable chunks is always empty and nothing else differs.
A logical dump would have to rebuild every index, and would be a second format to maintain.

**Freshness by a logged no-op.** A standby's commit LSN can be old, and so can that of a deposed primary.
The node submits the slot state machine's sync command and waits until it has applied that record.

**libpq is the client.** It supplies connection strings, password files, SCRAM and TLS verification.
The cost is that the one binary, and so each server process, maps libpq and its dependencies.

**Restore appends three records:** a term start, the new membership, and a slot command that invalidates
all slots. Editing the checkpoint's slot state would miss the slots that the backup's WAL creates. The
term start also aborts any chunked commit that the backup cut in half.

**New ids continue after the old ones.** An empty node can replay the old membership records. With a
reused id, it could take a live member for a removed one and make it exit.

**The first node starts as a forced primary.** Nodes on other hosts reseed from it. Hard links between local
nodes would be faster than copies, but one damaged block would hit all of them.

## In parallel

A backup verified, sent, wrote and synced one file at a time, and then read everything again for its manifest. A
restore filled one node, and the others then copied that.

- **COPY BOTH makes a client connection a seed's transport,** so backups use the seeds' requests and threads. The one-way
  form remains for the clients and nodes of 0.3.0. Client connections have no checksums, so each frame has its own.
- **The control connection also serves files.** A second login can fail, or reach another node behind a load
  balancer, and neither should fail a backup. Exports have random ids, so that another node refuses instead of sending
  its own files. This also replaced the seeds' special case for the limit on threads.
- **A file is checksummed for the manifest as soon as it has arrived,** while it is cached.
- **A restore reads each table file once and writes it to all local nodes.** They get the first node's WAL after the three
  records, because a term start has a random nonce. With `--hosts` only the first node is filled: four copies would
  not fit on one host, and its link is the limit for `scp` as for the concurrent reseeds.

1,150 MB of random rows, cached, on eight cores of a machine with a busy disk and load averages of 73 to 93. Builds with
-O1, alternated, and every restored node's row count and size checked. Seconds, in the order of the three runs:

| | Before (4403c5f0) | After |
|---|---|---|
| `backup create` | 3.86, 2.18, 1.96 | 1.21, 1.15, 1.25 |
| `backup verify` | 0.25, 0.21, 0.24 | 0.07, 0.08, 0.07 |
| `backup restore --nodes 3` | 4.08, 1.48, 1.21 (one copy) | 1.98, 1.68, 1.73 (three copies) |
| From its start until all three nodes answer | 8.69, 4.21, 4.34 | 2.38, 2.11, 2.12 |

Each connection is capped at 256 MiB/s, so with 17 files of about 70 MB the backup's limit is three rounds, or 0.8 s.
Cold files and separate machines were not measured.
