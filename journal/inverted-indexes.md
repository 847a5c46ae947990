# GIN indexes

One GIN index on `jsonb` was all that still stopped Medusa's migrations. Accepting the statement without an index would
have turned its lookups into table scans without notice.

An inverted index is stored like an index on an integer, with an entry for each token of a row. A token is a 40-bit hash
of a scalar and its path of keys, of an array element, or of a top-level key. So the write set, the WAL, sorted builds,
change logs, repair and scans stay as they are; only the code that computes a row's entries is new. An update writes the
entries that differ.

| Choice | Alternative | Reason |
|---|---|---|
| An entry per token and row | Posting lists | A list is one key that all writers of a common token would lock |
| Scan one token and filter | Intersect all tokens | One range returns a row once, in any existing scan. It loses where all tokens are common but their combination is rare. |
| Find the rarest token at execution, by reading up to 1,000 entries of up to 16 | Statistics | Parameters and skew need no new plan |
| One more entry in every row | Fall back to a table scan | A plan is chosen before it is known that a parameter is `{}` |

A trigram is any three bytes, with ASCII letters in lower case, and not PostgreSQL's three characters of a padded word.
That serves `LIKE`, and does not depend on the version of Unicode, but could not serve `similarity`.

Several columns, `&&`, `?|` and `?&` are not built.
