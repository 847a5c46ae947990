# Plans for statements that differ only in literals

## Problem

0.1.0 replaced the literals of a simple query with parameters and cached that template's plan. Reading the
code showed that this was all or nothing. One literal that had to stay, as in `ORDER BY 1` or
`numeric(10, 2)`, meant parsing and planning each execution. So did `WITH`, a text above 2 KiB, several
statements in one query, and every Parse message, which is how JDBC sends a `Statement`.

## Decisions

- **A literal that cannot be a parameter stays in the template** (6510753).
- **Key lists.** An expression after `ORDER BY` or `GROUP BY` can have to match one in the select list. A
  mismatch is not always an error: `SELECT generate_series(1, $1) ORDER BY generate_series(1, 3)` is valid, and
  has two series. Giving equal literals one parameter would fail for `1` and `01`, and would make the template
  depend on which values happen to be equal. Such a statement instead gets parameters only in its outermost
  `WHERE`, `LIMIT` and `OFFSET`.
- **Several statements.** PostgreSQL runs none if one has a syntax error. A cached template proves a
  statement's syntax, so only the others are parsed beforehand.
- **Parse** uses a template only for the unnamed statement, and keeps the text. After a schema change or on
  another node it plans that text, because `'02'` is another value once the column is `text`.
- **Many rows** (a6d6ae9). A template with a parameter per literal would differ for each row count and each
  pattern of NULL. Instead one row's plan runs once per row within one statement, as for `COPY`. PostgreSQL
  assigns each item of an `INSERT`'s `VALUES` to its column separately, so the results are equal. All literals
  are converted before the first row is written, and any error there selects the ordinary path.

## Results

CPU time of the session and I/O threads per query, in µs, with one session on a 32-core VM, once. The figures
include the wakeups of an idle server, which are most of what remains in the first four rows.

| Query | 0.1.0 | 5423ca5 |
|---|---|---|
| A point read in `WITH` | 134 | 72 |
| A point read with `ORDER BY 1` | 121 | 72 |
| `BEGIN`, two point reads and `COMMIT` | 118 | 72 |
| A point read in a Parse message | 114 | 67 |
| `INSERT` of 1,000 rows with five columns | 6,869 | 3,335 |

## What failed, and what remains

A character table in the lexer and preallocated vectors did not measurably shorten the extraction, which is 3%
of a warehouse transaction. Matching a text against the segments of an earlier one would avoid the lexer. It
was not built for so small a share.

A statement is still planned each time if a literal has to match a partial index or takes its unit from an
`interval` type, or if a literal follows a key list inside the outermost `WHERE`.

## Details of the implementation

All sessions of a node share the plans of about 1,000 recently used statement texts, with one plan for each
`search_path`. A text above 4 KiB is shared only if it is prepared with a name or with parameters. Past their
[share of memory](../docs/sizing.md#memory), prepared statements keep only their texts, on disk if need be,
and plan again when they run. Simple queries and unnamed statements of up to 32 KiB share a plan when they
differ only in literals, and so do simple `INSERT`s of any number of literal rows. Any schema change, or a
change of `search_path`, makes a statement plan again.

A lookup by a unique key has one fixed plan. Any other statement keeps up to 12, and plans again after new
statistics, or when its values change an estimate by more than a factor of 2.5.
