# TLS and access control

Clients had one superuser and no encryption. Both features had to leave the commit path as it was.
The options below were compared by reading the code; none was measured.

## TLS

- **Asio's `ssl::stream` inside `Socket`.** Rejected. The WAL sender waits for the socket's
  readiness, which says nothing about plaintext that OpenSSL has buffered, and `try_write` would
  have to repeat a partial write with the same bytes.
- **OpenSSL with memory BIOs inside `Connection`.** Chosen. Each read is decrypted completely into
  the input buffer, so readiness keeps its meaning and the WAL sender did not change. It costs an
  extra copy in each direction with TLS, and a null check without.

## Privileges

- **An owner and a grant list in each table, sequence, schema and publication.** Rejected. It changes
  four stored formats, and the database, which also has grants, is not a catalog object.
- **A separate `ObjectAccess` object under the same OID.** Chosen. Its absence means that `postgres`
  owns the object, so a cluster without roles writes nothing more.

Plans are shared between roles, so a check at planning time would let one role run a plan that
another had cached. A plan lists the privileges that it needs, and each execution checks the list;
for `postgres` that is one comparison. For DDL, the function that resolves a relation demands
ownership unless its caller names another privilege, so a new statement is restricted by default.

A wrong guess: the binder's table list was assumed to have one entry per reference, but it had one
per table, so `INSERT INTO t SELECT ... FROM t` needed no `SELECT`. The comparison with PostgreSQL
showed it, and the binder now keeps every reference.

## Two escalations in the first version

Checking against the transaction's catalog looked consistent, but a role could keep an exported snapshot
open, lose a privilege, and import the snapshot in a new session to get it back. A former superuser could
make that permanent. Roles and grants now come from the newest catalog, and only the objects from the
snapshot.

`ON DELETE SET DEFAULT` evaluated the child's default as the role that deleted the parent, so the child's
owner could make a superuser call a function. Referential actions now run as the child's owner.
