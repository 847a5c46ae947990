# A parameter's default had no dependencies

The default is stored as text with qualified names. `DROP` of a function, enum, sequence or extension did not consider it,
where PostgreSQL gives 2BP01, and a rename did not rewrite it. A call that omitted the argument then failed.

The defaults are now presented as the columns of a table, so the searches and locks for tables serve them too, and no stored
format changed. Two things differ from a column's default:

- Defaults can call each other's functions in a cycle, and finding a dependent binds its text. So `DROP` first collects all
  dependent functions, and removes them together at the end.
- Binding a call binds the callee's defaults. So a rename rewrites the functions before the tables, and takes no locks
  for the rewritten defaults, which would bind texts that still have the old name.
