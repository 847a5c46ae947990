# A renamed enum label outside the rows

An enum value is its label's sort key and name, so `RENAME VALUE` must reach every copy of a name. It rewrote rows and
stored expressions. A comparison with PostgreSQL 18 found the other copies.

| Copy | Effect | Now |
|---|---|---|
| Partition bounds | A query for the new name found no row, and inserts went to the wrong partition | Converted |
| A session's bound partition key expression | Inserts went to the wrong partition | The key gets a new identifier |
| The committed type, which decides 55P04 by name | The renaming transaction could not read its own table | Decided by the label's OID |
| The rows of an older `REPEATABLE READ` snapshot | A query for the new name found no row | 40001 |
| A variable of a running function | The old name was stored | Updated when a statement starts, after its locks |

Checking each written value instead would cost every insert a catalog lookup. A lock on the type would not help a function
that renames the label itself.

## Arrays of records and simple expressions

Updating an array of records in each statement that names it would make a loop over its elements quadratic. So it is
updated only if the catalog's enums differ from the committed ones at the start of the outermost function. Catalogs share
their map of enums, so that is a comparison of two addresses. Such a loop is still quadratic in a transaction that has
changed an enum, or after another session has changed one during the call.

The comparison alone misses a rename that an exception handler rolls back, after which the variable has a name that never
existed. So a rename also resets the remembered catalog. Expressions without a cursor, such as `label = 'new'`, had skipped
the update even for scalars, and now share it.
