# Publications of open writes

## Problem

A transaction enters the WAL at its commit, and the decoder used the publications in effect there.
PostgreSQL uses those in effect at each write. After `INSERT; ALTER PUBLICATION ... ADD TABLE; COMMIT`
we sent a row that PostgreSQL omits, and after `DROP TABLE` we omitted one that it sends. An update of
a keyless table could be published after it had passed the identity check, which stops a subscriber.

## Options

| Option | Verdict |
|---|---|
| `ALTER PUBLICATION` waits for writers | PostgreSQL does not wait, so a script with two connections hangs. `FOR ALL TABLES` would stall every order. |
| Abort the open writers | Attaching a consumer must not fail orders. |
| Each commit names a catalog version | The slots can pass that version, and the history drop it, while the writer is open. |
| Each commit has its publications | Kilobytes in every record. |
| A commit has them only if they have changed since its first write | Chosen. Other commits pay one atomic load per row and two or three per commit. |

A change that is appended but not yet applied must count too. It is announced before its append, and
`Wal::append` rejects a record that was encoded before the latest announcement.

## My wrong guess

I first took exact equality with PostgreSQL for the goal. It would lose rows. PostgreSQL may omit the
early rows only because the slot for the table copy waits for open transactions, so the copy has them.
Our creation does not wait, and the rows would be in neither the copy nor the stream. A rule for only
the new slot is not enough, because the subscriber drops it and continues on its old one. So a slot
creation after the change makes the whole transaction use the publications of its commit, on all
slots. PostgreSQL has no such schedule to compare with. The primary does not see a local slot's
creation on a standby, so local slots always use that rule, as does WAL from before cluster version 2.

Under that rule an update can still lack an identity. Skipping it makes the subscriber diverge, and
failing the commit fails an order. The record has the old row, so `pgoutput` declares the identity
as full and sends it.

## A second wrong guess

That rule also omitted rows. After `INSERT; ALTER PUBLICATION ... DROP TABLE`, the creation of an
unrelated slot made an old slot skip a row that PostgreSQL sends, and so did every local slot. With
consumers attaching all day, that is the common case.

| Option | Verdict |
|---|---|
| An old slot uses only the write's publications | Loses the rows of a table that a subscriber copies, as above. |
| Every slot uses both | A new subscriber gets a row of a table that it never subscribed to, and stops. |
| A slot created after the first write uses the commit's. An older one uses the write's, and after a slot creation the commit's too | Chosen. No slot omits a row that PostgreSQL sends. |

The slot stores its creation LSN, and the entry has the commit LSN at the first write. The applied
LSN was wrong: a standby can finish a creation that the primary has yet to replay, and the slot then
counted as newer than a write that followed it.

## Since version 4

The rule for older slots leaked values. [Only what a publication publishes](published-values.md) replaces it.
