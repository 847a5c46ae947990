# Sessions that outlive their primary

**Problem.** A switchover's write gap was 30-90 ms for one probe, but all 800 sessions were disconnected,
and their TLS and SCRAM handshakes delayed orders by 1.7-4.7 s. The options below were compared by
reasoning. Only the chosen design was built, and its measurements are in the entry on drills.

## Who understands the client's messages?

| Option | Result |
|---|---|
| The relay tracks Parse, SET and transactions, as poolers do | A second implementation of the session, and wrong for `set_config`, savepoints and errors in pipelines. |
| Chosen: the node reports an input offset and opaque state after each response | The relay never parses input and buffers no whole message. The same export serves a former primary. Each response grows by about 25 bytes, and a statement's text travels back once per Parse. |

The next primary gets the unanswered input again and decides: it runs it, fails it with 40001, or
answers it from the log. Ordinary error recovery then keeps a pipeline in step, with no code for that.
Statements are restored as texts and planned at their first use. Eager planning would put 800 times 50
statements into the write gap, and would end a session whose statement names a dropped table.

## How does the next primary know an outcome?

| Option | Result |
|---|---|
| A table of each session's last commit, built by replay | Work for each commit on every node, a checkpoint and seed format, and a rule for removing entries. |
| Chosen: search the WAL | Standbys do nothing. The link reports the applied LSN every 10 ms, so a search covers the request's lifetime and little more. If a checkpoint has just removed that segment, the connection closes. |

Knowing that a request committed is not enough: an autocommit `UPDATE` needs its row count, and
`RETURNING` its rows. The unsent output buffer at commit is exactly that, so the tag logs it. We first
wanted to log the changed prepared statements too. That would have put the text of each unnamed
statement into the WAL. The next primary instead runs only the Parse and Close messages again.

Two faults were found on paper. With a counter per attachment, a second crash during a resumption would
hide the first attachment's commit, so offsets count from the session's start. And a resumption that
the network delays could execute its input a second time, so input waits for the node's reply.

## Effects outside the transaction

A repeated request could refuse `setval` or a slot creation with 40001. But a creation that reports an
error must leave no slot (I6), and the next primary cannot know whether the first attempt got that far.
The node therefore tells the relay first, and waits one round trip. The same wait, extended to the
client's kernel, keeps `pg_logical_slot_get_changes` at least once through a relay.

## Holding transactions

Sessions move only between transactions, and the check precedes the read of the next message, so a
request of any size can move. asyncpg ends a preparation with Flush, which leaves an implicit
transaction open on an idle pooled connection. It would have failed every hold, so a Flush
without a Bind now ends that transaction.

A long transaction must not make each attempt stall the others for a second, and a slow machine must not
turn short transactions into errors. The last attempt therefore holds as long as transactions keep ending.

## Found by the fault test

Two writers hung after their own node was elected again. Their responses had arrived from the former
primary, and the relay returned the sessions to the node without flushing. All directed tests had passed,
because a switchover drains its requests first.

## Found by an independent reading

- **A commit applied twice.** A session between transactions adopted its node's next term. With a request
  delayed on the link, a switchover and a switchover back, the second primary ran the request, and then
  the first ran it too: only an attachment on the node that resumes is fenced. A relayed session now
  belongs to one term. The test found two rows for one `INSERT` before that.
- **node-postgres exited at `end()`.** It sends Terminate, closes its side and keeps reading. The relay
  does not parse Terminate, and answered the end of the input with 08006, which is an unhandled event
  in Node.js. libpq and JDBC never read it. The relay now closes without a message.
- **A commit reported as a refusal.** If the resumption was refused, a request that had committed got
  that error, such as 28000. It now gets 08007, with the cause as its detail.
- **A wrong guess.** `RESET ALL` just after a move seemed to export an empty value that the node would
  not report. The default role is always exported, so the value is never empty. A test covers it.

## Known weakness

Use and revocation of a token are known only to the node that saw them. Someone who kept a terminated
session's token can use it on the next primary until it expires, unless the role has lost LOGIN. Logging
revocations would close that, at the price of the table that the WAL search avoids.

By reading, not reproduced: a standby that has not replayed a password change accepts the old password
on a link, and the primary accepts its token. `require_ssl` is checked at the login, not at a resumption.
An expired token gives 28000 even if the pending request has committed.

## Details of the implementation

A former primary and a gateway run the same relay, which keeps one connection to each member's client port.
Each session is a stream on it with its own 128 KiB window.

- **Resume point.** After each response, the node reports how much input it has answered and how the session's
  state changed. The relay keeps that state and the later input. The next primary checks the state like `SET`
  and `PREPARE`.
- **Token.** The node signs the session's identity with a key derived from the peer secret. A token expires
  after 5 minutes, is renewed while the session is idle outside a transaction, and is replaced at each use. A
  role that cannot log in cannot resume. Only the node that saw a token used, or its session terminated,
  refuses it before it expires.
- **Commit tag.** A relayed commit logs its session's id, its input offset and its unsent response. The next
  primary ends any previous attachment of the session, then searches the WAL since the request was sent.
- **Side effect notice.** Before an effect outside the transaction, the node waits until the relay knows not
  to repeat the request.
