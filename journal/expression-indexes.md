# Partial and expression indexes

**Problem.** The transaction module maintains indexes and cannot depend on the SQL evaluator.

| Option (compared on paper, not timed) | Consequence |
|---|---|
| Hidden stored columns | `CREATE INDEX` would rewrite the table, and rows and the WAL would grow. |
| Each writer passes the computed keys | Inserts, upserts, referential actions, COPY, rewrites and builds must all do so. |
| The transaction calls the session's `IndexEvaluator` (chosen) | One call site. A plain index pays one test per entry. Compiled expressions are cached by storage id, so a type change of a column that one reads rewrites the table. |

**Shared plans hid the constants.** Simple queries have their literals replaced by parameters, so
`status = 'new'` could never match a predicate. Disabling that for each table with such an index
would plan every lookup by primary key again. Instead the binder marks a statement only if one
condition has both a parameter and a column that an index combines with a constant. Only those
statements are planned from their exact text. Parameters that a client sends still do not match;
PostgreSQL handles them with a plan per execution, which Walshift does not have.

**Check.** A wrong implication loses rows silently, so `test_indexes.py` compares 1,800 random queries
over 60 random indexes with a table that has none.
