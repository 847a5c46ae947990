# A built-in function hides a user's function

With `search_path = public, pg_catalog` and a function `public.upper(text)`, PostgreSQL 18 calls that function for
`upper('a')`. Walshift calls the built-in one, as both do with the default path. `public.upper('a')` is right.

A fix must rank functions of equal signature by their schema's position in the path. Stored defaults, checks and
generated columns treat a name without a schema as the built-in function, so they must then store the schema.
