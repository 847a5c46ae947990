# Backups

## Problem

A backup must be consistent, come from any node over a client connection, and include every commit
acknowledged before it began. A restored cluster must share no identity with the original.

## Decisions

No alternative below was built or measured.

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

**Only the first node is restored**, as a forced primary, and the others reseed. That works unchanged
for a fleet. Hard links between local nodes would be faster, but one damaged block would hit all copies.
