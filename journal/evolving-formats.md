# Evolving formats

## Problem

Three things kept any format from changing after 0.1.0.

- Consensus messages, slot records and catalog changes each had a codec that wrote fields by position. A
  new field would have shifted the rest, and the slot decoder ignored trailing bytes.
- The handshake required equal versions, so a new message meant stopping the whole cluster.
- With the type byte of one committed insert changed to an unused value and its checksum recomputed, a
  node started, lacked the row, and omitted it from the stream, without a warning.

## The codec

The options were compared by their properties; only the chosen one was built.

| Option | Outcome |
|---|---|
| Protocol Buffers with `protoc` | Generated classes would stand beside the 30 plain structs, with a conversion in each direction, and version 1 would need its own field lists. Unknown fields are kept silently. |
| FlatBuffers, Cap'n Proto | The same second set of types. Their readers cannot tell that a table has fields they do not know. |
| cereal, Boost.Serialization | One list per struct, but positional with a class version: what we had, with a dependency. |
| CBOR through nlohmann-json, which is already linked | Builds a tree of heap nodes for each message, and acknowledgments are on the commit path. |
| protozero | Chosen. Header-only, writes the Protocol Buffers wire format into an existing string, and leaves unknown fields to the caller. |

A struct keeps one `get_fields()` list. A field's number is its index in the list, as in FlatBuffers.
Explicit numbers would allow reordering, which version 1 forbids anyway.

The three old codecs differed in four ways: varints or fixed widths, two lists that ran to the end of the
input, and a membership nested with its size. Keeping a version 1 function for each odd struct would have
listed its fields twice, so these became markers inside the list.

A payload has to say which encoding it has, because the store and `wal/terms` hold payloads of both.
Passing the version down from the record's LSN would have reached every reader. Instead a tagged payload
starts with `FF 00`, an overlong varint, which version 1 never writes. My first choice was `80 00`, but
0.1.0 would read that as a count of zero and start with no slots; it reads `FF 00` as 127 and fails.

Encoding and decoding one acknowledgment took 108, 145 and 116 ns of CPU time in version 1 (46 bytes), and
281, 269 and 363 ns in version 2 (36 bytes), alternated at -O2 on a loaded machine. A standby sends one for
each sync, not for each commit, so I left it at that.

An unknown record type or a newer version is 55000, not XX001. A node answers XX001 by quarantining its
files and reseeding, and the peer's copy has the same record.

## The handshake

0.1.0 compares one version field for equality, ignores what follows the nonce, and includes the whole
hello in its proof. So the old field now carries the lowest acceptable version and the highest follows the
nonce. Both directions work with an unmodified 0.1.0, and the range cannot be changed in transit.

A check in the handshake alone is not enough. An old node can connect to a cascading upstream just before
that one receives the version record, and would then skip the record. Every write to a channel therefore
compares the channel's version with the cluster version: one atomic load.

## The cluster version

| Option | Outcome |
|---|---|
| In the checkpoint, effective when applied | Consensus could not read it, and 0.1.0 would open the directory until the next checkpoint. |
| A field of the membership | Needs no new record, but the WAL would have to parse memberships to version its own file. |
| A record, copied into `wal/terms` like memberships | Chosen. That file is written before the record, is cut with the log, and travels in seeds and backups. 0.1.0 already refuses its version 2. |

It takes effect when appended. Whatever uses it lies later in the same log, so a truncation removes both,
and nobody waits for a commit. Local files follow the applied version instead, which never falls.

The primary counts only connected members. A version remembered from an earlier connection could belong
to a node that has since been rolled back.
