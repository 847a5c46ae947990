# The schemas of 17 more applications

## Method

Each application's SQL migrations, or its schema file, from its repository in January 2027, went through `psql` to a new
node and to PostgreSQL 18.6, past each error. The table counts the statements that failed only on Walshift, including
those that needed an earlier failed one. Migrations in Go or Python were left out. PostgreSQL itself failed 35 statements,
in OpenStreetMap (no PostGIS), Synapse, Lago and Lemmy. Only the job queue Procrastinate was also run.

| Application | Statements | Failed before | After | Remaining causes |
|---|---|---|---|---|
| Documenso | 810 | 0 | 0 | |
| ejabberd | 106 | 0 | 0 | |
| Procrastinate | 196 | 0 | 0 | |
| Umami | 221 | 0 | 0 | |
| Supabase Auth | 231 | 1 | 0 | |
| Hyperswitch | 1,105 | 2 | 1 | `COMMIT` and `ctid` in a `DO` block |
| River | 46 | 1 | 1 | A user's function in an index predicate |
| Harbor | 421 | 2 | 2 | `jsonb_path_exists` |
| Kill Bill | 332 | 2 | 2 | An event trigger |
| Lago | 3,869 | 24 | 5 | A materialized view, GiST, `unaccent` |
| OpenStreetMap | 416 | 8 | 8 | GiST, full-text search, `normalize` |
| Synapse | 717 | 13 | 8 | Full-text search |
| listmonk | 165 | 12 | 12 | Materialized views |
| Concourse | 688 | 29 | 29 | Materialized views, inheritance |
| Hatchet | 656 | 33 | 33 | Transition tables, ranges, `SLICE`, `uuid_send` |
| Temporal | 122 | 78 | 77 | One `tsvector` column, whose table the other 76 need |
| Lemmy | 2,732 | 321 | 311 | Materialized views, functions in indexes, `ltree`, transition tables and more |

So 5 of 17 install unmodified, and 489 of 12,833 statements still fail.

| Cause | Applications | Decision |
|---|---|---|
| Materialized views | 4 | Refused |
| GiST or ranges | 4 | Refused |
| Full-text search | 3 | Refused |
| GIN with several keys, `btree_gin` | 3 | Built |
| Transition tables; a user's function in an index | 2 each | Refused. Index builds run outside a session, and so cannot call a function. |
| `SET STATISTICS`, `n_distinct` | 1 | Accepted without effect, like `fillfactor` |
| A cast written as `"Status"('new')` | 1 | Built |
| `WITH GRANT OPTION` to `postgres` | 1 | Accepted, because that role is always a superuser |

## GIN with several keys

The tokens of all keys go into one set, so entries keep their format and a scan stays one range. A token of one column
can then find a row by another, which the condition filters out. Scalar keys, usually a tenant, are not stored. Hashing
them into the tokens would narrow a scan to one tenant, but would make the index useless without an equality on each. This
was not timed.

## What only other checks found

- Hibernate could not start, because pgjdbc's `getSQLKeywords` calls `pg_get_keywords`. No schema shows that. A call of
  every method of pgjdbc's `DatabaseMetaData` found no other error. Flyway's `clean` needed `oidvectortypes`.
- Each dump had `REVOKE USAGE ON SCHEMA public FROM PUBLIC`, so its restore locked out every role but the superusers. The
  schema's `nspacl` was NULL, which means no such privilege. The dump tests ignored all lines about that schema. It showed when
  eleven of these schemas were dumped, restored into PostgreSQL, and compared with the originals.
