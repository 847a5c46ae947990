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

## Open

An array of records is not updated. Each statement that names the array would visit all its elements, so a loop over them
would take quadratic time. The fix is to update only if the catalog's enums differ from those at the start of the
outermost function, which `NestingState` would have to remember.
