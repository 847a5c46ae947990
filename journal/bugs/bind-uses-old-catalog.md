# Bind resolved parameters in an old catalog

- **Found by.** Two independent testers, of the core and of client histories (models).
- **Symptom.** A prepared `nextval($1)` advanced a sequence that had been renamed and replaced. A new name or
  enum label failed, also on a former primary and after a standby had shown it.
- **Cause.** Bind parsed its parameters before the statement took a snapshot, and without the lease.
- **Fix.** For an enum or OID alias parameter, or an array of one, Bind first waits for the lease and takes a
  snapshot.
- **Test.** `test_parameter_is_resolved_in_the_current_catalog` in
  `tests/integration/test_statement_snapshots.py`.
