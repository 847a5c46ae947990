# The migration changes the results on a column that 0.1.0 had as COLLATE "C"

- **Found by.** A review (a model) of the manual, the journal and earlier work.
- **Symptom.** `lower`, `ILIKE` and regular expressions follow Unicode rules on such a column after the upgrade.
- **Cause.** 0.1.0 accepted the clause and stored nothing. Its column record has no collation, and its WAL has
  catalog objects instead of statements.
- **Fix.** None is possible: the catalog is the same with and without the clause. Giving every old column
  `COLLATE "C"` would change the results for all others, for which the migration exists. Declaring the collation
  again after the upgrade restores the ASCII rules, and rebuilds the column's indexes.
- **Test.** None.
