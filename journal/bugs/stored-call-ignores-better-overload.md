# A stored call ignores a user's overload that matches better

With a function `public.sqrt(int)`, PostgreSQL 18 calls it for `DEFAULT sqrt(4)`. Walshift does so in a query, but
calls the built-in `sqrt(float8)` in a default, check, generated column, trigger condition, `USING` or argument of
`EXECUTE`. `public.sqrt(4)` is right.

The stored text gets its schemas from names alone, without the argument types. Refusing each name that both kinds of
function have would also refuse a common and correct case: `DEFAULT gen_random_uuid()` beside a user's function of
that signature. A fix must bind a new expression like a query, and write the chosen function's schema into its text.
