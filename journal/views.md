# Views stored as text

**Problem.** PostgreSQL stores a view's analyzed query, so renaming or adding a column or table does
not change its meaning. Walshift's bound trees point into registries and have no stored form.

**Options.** Only the last was built.

| Option | Consequence |
|---|---|
| Store the text alone | `SELECT *` grows, and a new column or another `search_path` captures a name. |
| Serialize the bound tree | Every binder change becomes a change of the WAL format. |
| Store the text, and for each relation name its OID and column names at that time | The ordinary binder sees the schema that the author saw. `pg_get_viewdef` shows the old names. |

**Indexes.** The planner pushes no condition into a subquery, so the binder replaces a simple view
with its own FROM item, joined to a lateral projection. In single runs of the testing build on
100,000 rows, a key lookup through such a view took 0.6 ms, and a query that scanned it took 92 ms.
