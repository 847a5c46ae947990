# Unicode case rules and their migration

## Problem

`'MÜLLER' ILIKE '%müller%'` was false, and a unique index on `lower(name)` took both spellings. Changing
`lower` alone would make every stored index on it wrong, and nodes of two releases would disagree.

## Library

`pg_c_utf8` needs the simple case mappings and the properties Alphabetic, Lowercase, Uppercase and
White_Space. RE2's `\p` classes are general categories, which differ from those. ICU has them all, and
links statically without its data library. Static linking also fixes the Unicode version (15.0), on which
stored indexes depend; a test counts the letters, so that a newer ICU cannot arrive unnoticed. PostgreSQL 18
has Unicode 16.0: among the first 12,000 code points, four case mappings differ from it.

Each function exists twice, and the binder picks one by the collation of its arguments. Nothing is decided
per row, and an index on `lower(a COLLATE "C")` cannot match `lower(a)`.

Regular expressions get their classes as explicit ranges, cut off at the longest encoding in the searched
text, so ASCII text runs as small a program as before. RE2's `\b` knows only ASCII. Refusing `\y` on other
text would have broken working queries, so such text is searched with an ASCII marker around each character.

## Migration

The rules are a flag in the catalog. Plans, standbys and row filters already follow the catalog of their
snapshot, so one commit changes the flag and the indexes for all of them.

| Option | Result |
|---|---|
| Rebuild under table locks in one transaction | Not built. It would stop orders for a whole index build, unasked, and again at each retry. |
| Keep old indexes under ASCII rules for ever | Not built. Queries could no longer use them, and the duplicates would continue. |
| Build copies as `CREATE INDEX CONCURRENTLY` does, then swap their storage in | Chosen. The swap waits at most 100 ms for its table locks, and otherwise tries again. |

A scan looks for conflicts before the copies are built, so a migration that waits can name many rows, where a
failed build would name one. It [keeps its copies](bug-blocked-migration-admits-conflicts.md). DDL under the old rules shares a lock with the swap, which
starts again if an index has appeared without a copy.

The format test showed that `test_decoding` consumers got each step as an empty transaction. The steps now
commit with the xid 0, which the decoder skips.

A new cluster could have been migrated like any other, but its first statements would race with that.
The initial catalog could not simply have the flag either, because a log of 0.1.0 replays onto the same
initial catalog. So a catalog without any change has the new rules, and its first DDL stores the flag if
the cluster version allows it.
