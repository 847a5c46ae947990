# The text of catalog definitions

## Problem

The catalogs returned stored SQL text, with special cases for strings and sequences. `DEFAULT NULL`
appeared as `NULL`, which Debezium reads as a string. Checks lacked PostgreSQL's casts, and a view's
text kept the old names after a rename.

## Options

| Option | Verdict |
|---|---|
| More special cases | Fixes the known samples only. |
| Store PostgreSQL's form | It depends on the reader's search path and time zone, and existing catalogs would need a migration. |
| Print the bound expression | The binder has already expanded `NULLIF`, `IS TRUE`, simple `CASE` and views. |
| Print the parse tree, and ask the binder's resolvers for types and names | Chosen. Nothing stored changes. |

## Result

`tests/integration/test_catalog_definitions.py` compares generated definitions with PostgreSQL's. The
first version differed on 3 of 600 checks, none of about 300 indexes and 4 of 136 views. The causes
were `length(bpchar)`, the second cast that a modifier adds, and aliases inside `WITH`. Among the defaults,
a literal for an `"any"` parameter stays untyped. Row comparisons, field selections and join aliases
have no rule yet, and keep their stored text.
