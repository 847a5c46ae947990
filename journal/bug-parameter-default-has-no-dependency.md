# A parameter's default has no dependencies

The default is stored as text with qualified names. `DROP FUNCTION` and `DROP TYPE` do not consider it, where
PostgreSQL gives 2BP01, and a rename does not rewrite it. A call that omits the argument then fails, with 42704 for a
type. `CREATE OR REPLACE FUNCTION` with a valid default should repair it (not tested).

A fix must treat these defaults like those of columns, both in the search for dependents and in renames.
