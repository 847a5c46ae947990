# Foreign keys gave 42501 after the upgrade from 0.1.0

- **Found by.** An independent tester of operations (a model).
- **Symptom.** If the owner of a table lacked USAGE on its schema, inserts and deletes failed, even for a
  superuser.
- **Cause.** Release 0.2.0 began to check the owner's privileges as PostgreSQL's trigger queries do, the lookup
  of the name included.
- **Fix.** The checks and actions need only the owner's privileges on the table.
- **Cost and scope.** This accepts more than PostgreSQL. An owner whose own SELECT, UPDATE or DELETE was revoked
  still causes 42501, as there.
- **Test.** `test_owner_needs_no_usage_of_the_schema` in `tests/integration/test_foreign_keys.py`.
