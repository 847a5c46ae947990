# No clause is ignored

Each statement listed the fields that it refuses, so a forgotten field was silently ignored. Now `Node::operator[]`
marks a field, and a walk after binding, or after the execution of DDL and utility statements, refuses any unmarked one.

| Option | Verdict |
|---|---|
| A schema of allowed fields for each node type | A second list that can say "allowed" about a field that nothing reads |
| A set of read fields for each statement | Has to be passed to every reader |
| A flag in the node (chosen) | It fits in padding. Shared trees are written once, with a relaxed store. |

A prepared or cached query is checked when it is planned, and never at execution. Transaction control is exempt, since
an error must not follow a commit. So is DDL of which `IF [NOT] EXISTS` has skipped a part.

The risk is a false refusal. With the check only logging, 523 tests gave 38 kinds of unread field. All were defaults
that the grammar always sets, other spellings, or options that are documented to have no effect; none was an ignored
clause. The exemptions name values where they can, so `frameOptions` passes only with its default. The first exemptions
missed `SET TIME ZONE INTERVAL`, which Sequelize sends at each login, and two other statements; the suites caught them.
54,781 statements of PostgreSQL's regression tests then found four more: `NO INHERIT`, a named `NOT NULL`,
`ALTER VIEW ... RESET`, and `SET (a, b) = (...)`, whose source the grammar copies for each column.

## Overloads in definitions

The same node has a second flag, for text that came from the catalog. The binder could not tell such text from a new
definition, so both read an unqualified name as the built-in function, and `DEFAULT sqrt(4)` ignored a user's
`sqrt(int)`. Refusing every such name would have refused any use of `round` beside the common `round(float8, int)`. A new
definition is now resolved like a query, and is stored with the schema of the function that was chosen.
