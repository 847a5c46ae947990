# COLLATE "C" was accepted and dropped during the upgrade

- **Found by.** An independent tester of operations (a model).
- **Symptom.** A column declared while a node still ran 0.1.0 had Unicode rules after the migration.
- **Cause.** Format 1 has no field for a column's collation, and its encoder omitted it.
- **Fix.** Below cluster version 2, any statement that would store one gets 0A000. The nodes of 0.1.0 could not
  read it.
- **Test.** `FirstFormatTest.RefusesACollationThatItCannotStore`.
