# Reseeding, corruption, full disks and a lost quorum

## Problem

A node with missing, corrupt or too old data must rejoin without an operator, and without making a
second fault worse.

## Decisions

**A seed is a crash image.** The source holds its oldest WAL, reads its last checkpoint, exports the row
store and sends the committed WAL. The recipient runs ordinary crash recovery on that, so slots and
schema history need no code of their own. Replacing the store under running sessions was rejected; the
node reopens instead.

**Resume by chunk checksum.** File names and sizes would be cheaper to compare, but two RocksDB
instances give different files the same number.

**Repair is a reseed.** Fetching one WAL segment would be cheaper, but table files differ between nodes,
so the row store needs the full path anyway. The cost is a full copy for one bad bit. Three guards keep
it from destroying a cluster:

- At run time only checksum failures count. Any other XX001 may come from a bug that every node has.
- At run time the node keeps its WAL and its vote until it has the seed. The first version restarted it
  empty; the fault test then corrupted two nodes within a second, and the cluster had no election quorum.
- At startup the old files stay until the node has recovered, and its vote file keeps a nonzero term. The first
  version removed that file; four nodes corrupt at once would have started a new, empty cluster.

**The vote file is overwritten in place.** Replacing it by rename needs free space, so an election would
have aborted a node with a full disk.

**Force a primary, not a membership.** Shrinking the membership needs a way to grow it again, and gives
up the second copy of each commit. Marking empty disks as trusted would let three empty nodes elect one
of themselves. The forced node instead skips one election, in a much higher term.

## Observations and failures

- On a 400 MiB tmpfs, one node with an abandoned slot took 2,500 updates of 100 kB with no error. The
  slot was invalidated, and free space never fell below 36 MiB of a 40 MiB reserve.
- Filling the rest of that disk aborted the process in an assertion of Debian's RocksDB, raised by its
  info logger. The test with a simulated full disk had passed.
- In the fault test, a disk that filled between two free-space checks gave no client 53100: every session
  was already waiting in a commit that could not be written. The WAL now allocates 1 MiB ahead. A
  ballast file was rejected, because the process that filled the disk takes the freed blocks.
- The same hang remained when a RocksDB flush found the disk full first, because RocksDB then rejects
  writes and replay stops. Flushes now wait for space inside the file system wrapper.
- A model review found that an older disk went unnoticed after a restart of all nodes, so that the
  other holder of a commit could be outvoted. That election now prefers unanimity for 1.2 s.
- The first forced primary committed nothing with a second survivor that had restarted, because that
  node still waited for replies from an election quorum.

## Details of the implementation

A process aborts after a failed sync. The next one reads the end of the WAL and the vote from the disk, not
from the page cache.

The source verifies each table file before sending it. A repeated download reuses the 1 MiB chunks whose
checksums match.

| Fault | Reaction |
|---|---|
| Free space below a quarter of the reserve | On a primary, transactions that write get 53100 until there is space. Reads and slot drops continue. |
| No free space | The same. The WAL has 1 MiB allocated ahead for the commits in flight; larger ones wait for space. |
