CREATE TABLE sf (id int PRIMARY KEY, name varchar(10), price numeric(8,2))
INSERT INTO sf VALUES (1, 'a', 1.5), (2, 'b', 2.5), (3, NULL, NULL)
-- Arguments and overloads
CREATE FUNCTION sf_add(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2'
SELECT sf_add(1), sf_add(1, 2), sf_add(b => 1, a => 5), sf_add(NULL), public.sf_add('4')
SELECT sf_add($1, $2)
SELECT sf_add(1.5)
SELECT sf_add()
SELECT sf_add(c => 1)
SELECT sf_add(DISTINCT 1)
CREATE FUNCTION sf_add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_add(a text, b text) RETURNS text LANGUAGE sql STRICT AS 'SELECT sf_add.a || coalesce(b, ''-'')'
SELECT sf_add('a', 'b'), sf_add('a', NULL), sf_add(1, '2')
CREATE FUNCTION sf_add(a int) RETURNS int LANGUAGE sql AS 'SELECT -a'
SELECT sf_add(1)
DROP FUNCTION sf_add
DROP FUNCTION sf_add(int)
SELECT sf_add(id), count(*) FROM sf GROUP BY sf_add(id)
CREATE FUNCTION sf_sum(VARIADIC numbers int[]) RETURNS bigint LANGUAGE sql AS 'SELECT sum(n) FROM unnest(numbers) n'
SELECT sf_sum(1), sf_sum(1, 2, NULL), sf_sum(VARIADIC ARRAY[4, 5]), sf_sum(VARIADIC NULL::int[])
SELECT sf_sum()
CREATE FUNCTION sf_first(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1]'
SELECT sf_first(ARRAY[1, 2]), sf_first(ARRAY['a']), sf_first(ARRAY[date '2020-01-01'])
CREATE FUNCTION sf_pair(x anyelement, OUT one anyelement, OUT two anyarray) LANGUAGE sql AS 'SELECT x, ARRAY[x, x]'
SELECT *, sf_pair(2.5), (sf_pair('a'::text)).two FROM sf_pair(1)
CREATE FUNCTION lower(int) RETURNS int LANGUAGE sql AS 'SELECT 10 / $1'
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'user'$$
SELECT lower(5), lower('A'), public.lower('A'), pg_catalog.lower('A')
DROP FUNCTION public.lower(int), public.lower(text)
CREATE FUNCTION sf_column(id int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sf WHERE id = id AND id <= sf_column.id'
SELECT sf_column(2)
-- Results
CREATE FUNCTION sf_name(int) RETURNS text LANGUAGE sql STABLE AS 'SELECT name FROM sf WHERE id >= $1 ORDER BY id'
SELECT sf_name(1), sf_name(2), sf_name(9)
CREATE FUNCTION sf_rows(low int) RETURNS SETOF sf LANGUAGE sql STABLE AS 'SELECT * FROM sf WHERE id >= low'
SELECT * FROM sf_rows(2)
SELECT sf_rows(2)
SELECT (sf_rows(2)).*
SELECT r.name, r::text, to_jsonb(r) FROM sf_rows(1) r WHERE r.id = 1
SELECT sf.id, r.* FROM sf LEFT JOIN LATERAL sf_rows(sf.id + 2) WITH ORDINALITY r (a, b) ON true
CREATE FUNCTION sf_row(int) RETURNS sf LANGUAGE sql STRICT AS 'SELECT sf FROM sf WHERE id = $1'
SELECT sf_row(1), (sf_row(2)).price, sf_row(9) IS NULL, sf_row(3) IS NOT NULL, sf_row(1) = sf_row(1), sf_row(1)::text, pg_typeof(sf_row(1))::text
SELECT * FROM sf_row(9), sf_row(NULL) other
CREATE FUNCTION sf_label(item sf) RETURNS text LANGUAGE sql AS 'SELECT item.name || ($1).price'
SELECT sf_label(sf), sf_label(sf.*), sf_label(ROW(1, 'z', 3)), sf_label('(1,"x,y",4)'), sf_label(NULL) FROM sf
CREATE FUNCTION sf_table(n int) RETURNS TABLE (number int, square bigint) LANGUAGE sql AS 'SELECT i, i * i FROM generate_series(1, n) i'
SELECT *, sf_table(1) FROM sf_table(3)
SELECT count(*), sum(square) FROM sf_table(30000)
CREATE FUNCTION sf_numbers(OUT number int) RETURNS SETOF int LANGUAGE sql AS 'VALUES (1), (NULL)'
SELECT *, alias FROM sf_numbers() alias
CREATE FUNCTION sf_record() RETURNS SETOF record LANGUAGE sql AS $$SELECT 1, 'a'::text$$
SELECT * FROM sf_record() AS t (a int, b text)
SELECT * FROM ROWS FROM (sf_record() AS (a int, b text), sf_numbers())
SELECT * FROM sf_record()
SELECT * FROM sf_rows(1) AS t (a int)
SELECT sf_record()
-- Writes and snapshots
CREATE FUNCTION sf_insert(int) RETURNS int LANGUAGE sql AS 'INSERT INTO sf VALUES ($1); UPDATE sf SET price = 0 WHERE id = $1 RETURNING id * 2'
CREATE FUNCTION sf_count_stable() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM sf'
CREATE FUNCTION sf_count() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sf'
SELECT sf_insert(id + 10), sf_count(), sf_count_stable(), (SELECT count(*) FROM sf) FROM sf WHERE id = 1
SELECT count(sf_insert(id + 20)) FROM sf
SELECT sf_insert(40), sf_insert(40)
SELECT id, price FROM sf
CREATE FUNCTION sf_delete(int) RETURNS void LANGUAGE sql AS 'DELETE FROM sf WHERE id > $1'
SELECT sf_delete(3)
CREATE FUNCTION sf_stable_write() RETURNS void LANGUAGE sql STABLE AS 'DELETE FROM sf'
SELECT sf_stable_write()
CREATE FUNCTION sf_touch(int) RETURNS int LANGUAGE sql AS 'UPDATE sf SET price = 7 WHERE id = $1; SELECT 1'
UPDATE sf SET price = sf_touch(id) WHERE id = 1
UPDATE sf SET price = sf_touch(3)
UPDATE sf SET price = sf_touch(2) WHERE id = 1
CREATE FUNCTION sf_truncate() RETURNS int LANGUAGE sql AS 'TRUNCATE sf; SELECT 1'
UPDATE sf SET price = sf_truncate()
SELECT sf_truncate() FROM sf
SELECT * FROM sf
BEGIN READ ONLY; SELECT sf_insert(50)
ROLLBACK
CREATE FUNCTION sf_endless(int) RETURNS int LANGUAGE sql AS 'SELECT sf_endless($1 + 1)'
SELECT sf_endless(1)
CREATE FUNCTION sf_depth(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n = 0 THEN 0 ELSE 1 + sf_depth(n - 1) END'
SELECT sf_depth(300)
-- Invalid definitions
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'SELECT now()'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS ''
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'DELETE FROM sf'
CREATE FUNCTION sf_bad() RETURNS sf LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'SELECT $1'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM sf_missing'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'SELEC 1'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE cobol AS 'SELECT 1'
CREATE FUNCTION sf_bad() RETURNS int AS 'SELECT 1'
CREATE FUNCTION sf_bad() LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad() RETURNS trigger LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad(a int, a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad(a int DEFAULT 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad(VARIADIC a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad(OUT a int) RETURNS text LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad(a sf_missing) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql STABLE VOLATILE AS 'SELECT 1'
CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql ROWS 5 AS 'SELECT 1'
SET check_function_bodies = off; CREATE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'SELECT now()'; RESET check_function_bodies
SELECT sf_bad()
CREATE OR REPLACE FUNCTION sf_bad() RETURNS text LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION sf_bad() RETURNS int LANGUAGE sql AS 'SELECT 2::bigint'
SELECT sf_bad()
CREATE OR REPLACE FUNCTION sf_add(x int, b int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION sf_add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
-- Schemas, settings and privileges
CREATE SCHEMA sf_other
CREATE FUNCTION sf_other.sf_bad() RETURNS int LANGUAGE sql AS 'SELECT 3'
CREATE FUNCTION sf_path() RETURNS text LANGUAGE sql SET search_path = sf_other, public SET app.mode = 'inner' AS $$SELECT sf_bad() || current_setting('search_path') || current_setting('app.mode')$$
SET app.mode = 'outer'; SELECT sf_path(), sf_bad(), current_setting('app.mode')
CREATE ROLE sf_user
CREATE FUNCTION sf_definer() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user || count(*) FROM sf'
CREATE FUNCTION sf_set_role() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT set_config('role', 'sf_user', true)$$
REVOKE EXECUTE ON FUNCTION sf_bad FROM PUBLIC
SET ROLE sf_user
SELECT sf_definer(), current_user, has_function_privilege('sf_bad()', 'execute'), has_function_privilege('sf_count()', 'execute')
SELECT sf_count()
SELECT sf_set_role()
SELECT sf_bad() WHERE false IS NULL OR true
SELECT sf_other.sf_bad()
DROP FUNCTION sf_count
ALTER FUNCTION sf_count() STABLE
CREATE OR REPLACE FUNCTION sf_count() RETURNS bigint LANGUAGE sql AS 'SELECT 1'
RESET ROLE
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA sf_other TO sf_user
DROP ROLE sf_user
ALTER FUNCTION sf_definer() OWNER TO sf_user
SELECT sf_definer()
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC
CREATE FUNCTION sf_private(x sf.price%TYPE DEFAULT NULL, y text DEFAULT 'it''s') RETURNS int LANGUAGE sql AS 'SELECT 1'
ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO PUBLIC
ALTER FUNCTION sf_private STRICT COST 5 PARALLEL SAFE SET lock_timeout = '1s' SET search_path = ''
COMMENT ON FUNCTION sf_private IS 'Private'
-- Catalogs
SELECT oid::regprocedure::text, oid::regproc::text, prorettype::regtype::text, proretset, provolatile, prosecdef, proisstrict, pronargs, pronargdefaults, proargmodes, proargnames, proconfig, procost, prorows, CASE WHEN NOT prosecdef THEN proacl::text END, obj_description(oid, 'pg_proc'), pg_function_is_visible(oid), pg_get_functiondef(oid), pg_get_function_identity_arguments(oid) FROM pg_proc WHERE proname LIKE 'sf\_%'
SELECT 'sf_add(int, int)'::regprocedure::text, to_regprocedure('sf_other.sf_bad()')::text, to_regproc('sf_add')::text, to_regprocedure('sf_add(date)')::text, 'sf'::regtype::text
SELECT routine_schema::text, routine_name::text, data_type::text, external_language::text, security_type::text FROM information_schema.routines WHERE routine_name LIKE 'sf\_%'
-- Dependencies
CREATE TABLE sf_uses (a int DEFAULT sf_add(1) CHECK (sf_add(a, 1) < 20), b int DEFAULT sf_other.sf_bad(), c int GENERATED ALWAYS AS (sf_add(b)) STORED)
CREATE VIEW sf_view AS SELECT sf_add(a), t.* FROM sf_uses, sf_table(1) t
SET search_path = sf_other; INSERT INTO public.sf_uses DEFAULT VALUES RETURNING *
SELECT * FROM public.sf_view
SELECT pg_get_viewdef('public.sf_view')::text LIKE '%public.sf_add(%public.sf_table(1)%'
RESET search_path
INSERT INTO sf_uses VALUES (19)
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'sf_uses'::regclass
ALTER TABLE sf_uses ADD d bigint DEFAULT sf_count(), ADD CHECK (sf_add(b) > 0)
ALTER TABLE sf_uses RENAME a TO renamed
ALTER FUNCTION sf_table RENAME TO sf_squares
SELECT * FROM sf_view, sf_uses
CREATE INDEX ON sf_uses (sf_name(b))
CREATE PUBLICATION sf_publication FOR TABLE sf_uses WHERE (sf_add(b) > 0)
DROP FUNCTION sf_add(int, int)
DROP FUNCTION sf_squares
DROP FUNCTION sf_add(int, int) CASCADE
SELECT * FROM sf_view
DROP SCHEMA sf_other
DROP SCHEMA sf_other CASCADE
INSERT INTO sf_uses VALUES (19) RETURNING *
DROP TABLE sf
DROP TABLE sf CASCADE
SELECT proname FROM pg_proc WHERE proname LIKE 'sf\_%'
DROP FUNCTION sf_missing()
DROP FUNCTION IF EXISTS sf_missing(), sf_missing.f, sf_count(sf_missing)
DROP ROUTINE sf_definer
DROP ROLE sf_user
