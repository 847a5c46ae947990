# Enum values that need no catalog

**Problem.** Comparison, key encoding, text output and the output plugins take a value and a type
OID, and no catalog. `ADD VALUE ... BEFORE` must not change stored index keys.

**Options.** They were compared on paper; only the last was built, and none was timed.

| Stored value | Consequence |
|---|---|
| The label's OID, as in PostgreSQL | Each comparison and output needs the right catalog version. Index keys are compared as bytes, so they need another encoding anyway. |
| A sparse integer | It sorts without a catalog, but output needs one, and repeated insertions at one position exhaust a gap. |
| A fractional byte string, a zero byte and the label | It sorts and prints alone, and there is always a key between two others. A value is about two bytes longer than its label, and `RENAME VALUE` would need a table rewrite, so it is refused. |

Only input needs the catalog. An enum has an even OID and its array type the next one, so overload
resolution and casts need no lookup. A process-wide table of type names was rejected because DDL is
transactional. The cost is that errors from code without a catalog say `anyenum`.

**Dependencies.** Stored expressions are SQL text with qualified type names, which a rename rewrites.
Each catalog change of a table locks the types that it uses, in one function, so no statement can
race with `DROP TYPE`.

**Found by the comparison.** wal2json 2.5 copies a type name that starts and ends with a quote into
its output unescaped. Walshift matches it for `"Stage"`, but not for `"Sales"."Stage"`, where the
result is not JSON.
