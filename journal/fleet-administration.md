# Names, settings and credentials of many clusters

An operator's trial of a fleet showed four faults. Every restored or separately initialized cluster was named
`cluster1`. `ALTER SYSTEM` missed stopped and later nodes. A node read its peer secret and member certificate
only at startup and accepted one secret, so replacing it split the cluster during the rolling restart. The
self-signed certificate could not name a host that was added later, which gateways and `sslmode=verify-full`
require. Only the chosen options were built; the others were rejected by the arguments below.

## Names

| Option | Result |
|---|---|
| Name the directory after the cluster | Breaks the documented paths, `tar` patterns and systemd instances |
| Only an option `--name` | Names still collide by default |
| `cluster_name` gets 32 bits of the system identifier; commands keep showing and accepting the directory | Chosen, with `--name` too |

## Settings

| Option | Result |
|---|---|
| A shared file in the cluster's directory | Is only as current as the last copy to each host |
| A command that runs `ALTER SYSTEM` on each node | Misses stopped nodes, added nodes and replaced disks |
| A catalog object or a WAL record type | Needs a new format, and the latter also a place in checkpoints and seeds |
| Entries of the row store, beside those of subscriptions | Chosen: transactional and replicated by existing code |

A thread reads the entries every 250 ms if the applied LSN has changed, so the applier needs no hook. Recovery
needs `memory_budget`, and must not release WAL that the archive lacks, before the row store is readable, so
each node keeps a copy in a file. A node with a new disk has no such copy, and shows `pending_restart` for
`memory_budget`. A change applies without reading other files: a reload that nobody requested could load a
half-copied certificate. Keys contain the system identifier, so a restored copy inherits nothing.

## Secrets

Several lines in `peer_secret` looked simplest, but 0.1.0 takes the whole file as one secret, and
`openssl rand -base64 64` writes two lines: such a cluster would split during its upgrade. Swapping the file
with a second one is not atomic. So `.next` and `.previous` are both written first, and activation is one
rename. The last step empties them, because copying a directory does not delete files.

- The peer handshake is unchanged on the wire: the server tries each value and answers with the one that
  matched.
- SCRAM sends the salt before the proof, so the superuser's verifiers share one salt.
- An idle relay renews its token once a minute. A node therefore accepts tokens of a removed secret for their
  5-minute lifetime. It forgets that secret at a restart, which is why the runbook waits before the last step.
- Using a credential that one member does not accept yet would cut it off at its next connection, perhaps weeks
  later. Nodes therefore report digests of what they accept and of what they use. One digest of all files would
  have refused the repetition of an interrupted step; each step checks the digest that it does not change.

## Certificates

A reissued self-signed certificate needs a new `ca.crt` on every client. A certificate for each node would
separate nothing, because every host gets the whole directory. So there is an authority and one shared
certificate, which `add-node` signs again with the same key: one file changes, and running nodes need no reload.

## Trials

Four hosts on loopback addresses, each with its own directory, were created by 0.1.0, upgraded, rotated (all
three credentials) and restarted, while a client inserted through a new `verify-full` connection each time: 32
of 32 inserts succeeded. A fifth host then passed `verify-full`.

Following the runbook literally restored 100 deleted rows exactly, but the first restore failed because the
archive had not received the WAL yet. The staging procedure omitted copying the directory and starting each
host. Both texts were corrected.

## Details of the implementation

The `cluster` commands use the node's `http_address`. `GET /status` needs the [monitoring
token](../docs/monitoring.md). `POST /promote`, `/force-election` and `/reload` need an HMAC, by the peer
secret, of the node's name and current term.
