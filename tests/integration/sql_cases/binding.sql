-- One statement per line. Each must give PostgreSQL's description, rows or SQLSTATE.
CREATE TABLE t (id int PRIMARY KEY, a int, b bigint, v varchar(5), c char(3), n numeric(6,2), tags text[])
CREATE TABLE u (id bigint, a smallint, w text DEFAULT 'x' || -1, CHECK (u.a NOT IN (-1, -2)))
CREATE TABLE g (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, k int UNIQUE, hits int DEFAULT 1)
INSERT INTO t VALUES (1, 1, 10, 'one', 'a', 1.005, '{x,y}'), (2, 1, NULL, 'two', 'b ', -2, '{}'), (3, NULL, 30, NULL, NULL, NULL, NULL), (4, -4, 40, 'four', 'a', 4.5, ARRAY['z', NULL])
INSERT INTO u VALUES (1, 1, 'p'), (2, 5, DEFAULT), (9, NULL, NULL) RETURNING *

-- Constants, casts and column names
SELECT -1, - -1, -2147483648, 2147483648, -9223372036854775808, 9223372036854775808, 1e2, .5, 'a', NULL, true
SELECT 'abcdef'::varchar(3), 'a'::char(3), 1.555::numeric(4,2), 125::numeric(3,-1), text(1), int8('5'), '1'::int::text
SELECT v::varchar, n::numeric, c::text, tags[1], tags[2:], CASE WHEN true THEN 1 ELSE a END, (SELECT max(w) FROM u), EXISTS (SELECT), ARRAY[a, b], ROW(a, v), nullif(a, 1), coalesce(v, c) FROM t
SELECT (SELECT * FROM (SELECT 1 AS x) s), (VALUES (1)), ARRAY(SELECT id FROM t ORDER BY 1), ARRAY[]::int[], ARRAY['1', 2.5]::int[]
SELECT current_user, user, current_schema, current_catalog, session_user, current_role
SELECT current_timestamp, current_timestamp(2), localtimestamp, localtime(1), current_date LIMIT 0
SELECT interval '1 day 2 hours', date '2020-01-02' + 1, timestamp(0) '2020-01-01 10:00:00.6'
SELECT 'x'::int WHERE false
SELECT true::date
SELECT 1::missing
SELECT ARRAY[]
SELECT ARRAY[1, true]
SELECT a[1] FROM t
SELECT 1 COLLATE "C"
SELECT v COLLATE pg_catalog.default, 1 OPERATOR(pg_catalog.+) 2 FROM t
SELECT
SELECT *

-- Predicates
SELECT a IN (1, NULL), a NOT IN (1, 2), a NOT IN (2, NULL), a IN (id, 1.5), v IN ('one', 'x'), c IN ('a  ', 'q'), a IN ('1', 2.5) FROM t
SELECT a = ANY ('{1,2}'), a <> ALL (ARRAY[b, 1]), a = ALL ('{}'), 'x' = ANY (tags), a = ANY (NULL), v LIKE ANY (ARRAY['o%', 'f%']) FROM t
SELECT a = ANY (1) FROM t
SELECT a IN (1, true) FROM t
SELECT a + 1 BETWEEN 0 AND b, a NOT BETWEEN 2 AND b, a BETWEEN SYMMETRIC b AND 0, a NOT BETWEEN SYMMETRIC 3 AND 0 FROM t
SELECT a IS DISTINCT FROM b, a IS NOT DISTINCT FROM NULL, NULL IS DISTINCT FROM NULL, (a, b) IS DISTINCT FROM (1, NULL) FROM t
SELECT x IS TRUE, x IS NOT TRUE, x IS FALSE, x IS NOT FALSE, x IS UNKNOWN, x IS NOT UNKNOWN FROM (VALUES (true), (false), (NULL)) s (x)
SELECT (a, b) = (1, 10), (a, b) <> (1, 10), (a, b) < (1, 20), (b, a) >= (30, 0), (a, b, id) > (1, 10, 0), (a, v) IN ((1, 'one'), (-4, NULL)) FROM t
SELECT (a, v) IS NULL, (a, b) IS NOT NULL, t IS NULL, t::text, (t).v, (t.*).a, ROW(t.*, 1) FROM t
SELECT t::text, t IS NULL, (t).a FROM u LEFT JOIN t USING (id)
SELECT count(t), count(t.*), count(u) FROM t RIGHT JOIN u USING (id)
SELECT (1, 2) = (1, 2, 3)
SELECT nullif(a, 1.0), nullif(a, b), nullif(v, 'one'), nullif(c, 'a'), nullif('a', 'b'), greatest(a, n), least(v, 'p') FROM t
SELECT CASE a + 0 WHEN 1 THEN 1 WHEN -4 THEN 2.5 END, CASE WHEN a = 1 THEN v ELSE c END, CASE 'a' WHEN c THEN 'y' END FROM t
SELECT CASE WHEN 1 THEN 1 END
SELECT CASE WHEN true THEN 1 ELSE true END
SELECT FROM t WHERE a
SELECT id FROM t WHERE 'yes' AND NOT NULL IS NOT NULL

-- FROM and name resolution
SELECT * FROM t JOIN u USING (id)
SELECT * FROM t NATURAL FULL JOIN u
SELECT id, t.id, u.id, j.id FROM t RIGHT JOIN u USING (id) AS j
SELECT j.* FROM (t JOIN u USING (a) JOIN t t2 USING (a)) j (x)
SELECT t.id FROM (t JOIN u USING (a)) j
SELECT * FROM t JOIN u USING (w)
SELECT * FROM t JOIN u USING (a, a)
SELECT * FROM t, u JOIN g ON t.id = g.id
SELECT * FROM t, t
SELECT a FROM t, u
SELECT public.t.id, public.t.* FROM public.t
SELECT t.id FROM t x
SELECT * FROM u x (p, q, r, s)
SELECT * FROM t_pkey
SELECT * FROM t, (SELECT t.id) s
SELECT t.id, s.* FROM t, LATERAL (SELECT t.id * 2, w FROM u WHERE u.id <= t.id ORDER BY u.id DESC LIMIT 1) s
SELECT id, tag FROM t LEFT JOIN unnest(tags) tag ON true
SELECT * FROM t RIGHT JOIN LATERAL (SELECT t.id) s ON true
SELECT t.id, x FROM t, u JOIN LATERAL (SELECT t.a + u.a AS x) s ON x > 0
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']) WITH ORDINALITY s
SELECT * FROM ROWS FROM (generate_series(1, 2), lower('A')) s (x), abs(-1), coalesce(NULL, 'c') c
SELECT s, s.s FROM generate_series(1, 2) s
SELECT s FROM generate_series(1, 2) s (x)
SELECT id, unnest(tags), generate_series(1, id) + 1 FROM t
SELECT FROM t WHERE generate_series(1, 2) = 1
SELECT CASE WHEN true THEN unnest(tags) END FROM t
SELECT * FROM count(*)
SELECT * FROM sum(1)
VALUES (1, NULL), (2.5, 'a') ORDER BY column1 DESC LIMIT 1
VALUES (1), (1, 2)
TABLE u

-- Grouping and ordering
SELECT a + 1 AS x, count(*), sum(b) FILTER (WHERE id > 1), string_agg(v, ',' ORDER BY id DESC) FROM t GROUP BY x ORDER BY 1 NULLS FIRST
SELECT -a AS a, count(*) FROM t GROUP BY a ORDER BY a
SELECT (a + 1) * 2, CASE a + b WHEN 11 THEN 1 END, id IN (1, 2) FROM t GROUP BY a + 1, CASE a + b WHEN 11 THEN 1 END, id IN (1, 2)
SELECT t.*, count(u.id) FROM t LEFT JOIN u ON u.a = t.a GROUP BY t.id
SELECT id, v FROM t JOIN u USING (id) GROUP BY id, v
SELECT a, (SELECT count(*) FROM u WHERE u.a = t.a) FROM t GROUP BY (a, b) HAVING EXISTS (SELECT FROM (SELECT t.a) s WHERE s.a > 0)
SELECT unnest(tags) AS tag, count(*) FROM t GROUP BY 1
SELECT unnest(tags), count(*) FROM t GROUP BY unnest(tags)
SELECT 'k', NULL FROM t GROUP BY 1, 2
SELECT 1 FROM t GROUP BY ()
SELECT 1 FROM t HAVING true
SELECT DISTINCT count(*) FROM t GROUP BY a ORDER BY count(*)
SELECT string_agg(DISTINCT v, ',' ORDER BY v), array_agg(DISTINCT a ORDER BY a DESC) FROM t
SELECT DISTINCT ON (a) a, id FROM t ORDER BY a, id DESC
SELECT DISTINCT ON (a) id FROM t ORDER BY id
SELECT DISTINCT a FROM t ORDER BY id
SELECT id FROM t ORDER BY a USING >, id OFFSET '1' LIMIT 1.6
SELECT id FROM t ORDER BY id LIMIT ALL OFFSET NULL
SELECT id FROM t ORDER BY id LIMIT (SELECT count(*) - 1 FROM u)
SELECT id FROM t LIMIT id
SELECT id x, a x FROM t ORDER BY x
SELECT id FROM t ORDER BY -1
SELECT id FROM t ORDER BY 'a'
SELECT id FROM t ORDER BY count(*)
SELECT count(*) FROM t GROUP BY 1
SELECT sum(count(*)) FROM t
SELECT FROM t WHERE count(*) > 1
SELECT count()
SELECT abs(DISTINCT 1)
SELECT count(*) FROM t FOR UPDATE
SELECT id FROM t FOR UPDATE OF u
SELECT t.id FROM t JOIN u USING (id) FOR UPDATE OF t SKIP LOCKED

-- Windows
SELECT id, row_number() OVER w, rank() OVER (ORDER BY a), lag(v) OVER w, lead(a, 2, 0.5) OVER w, sum(b) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), last_value(id) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM t WINDOW w AS (ORDER BY id)
SELECT a, sum(count(*)) OVER (ORDER BY a), count(*) OVER () FROM t GROUP BY a
SELECT DISTINCT rank() OVER (ORDER BY a) FROM t ORDER BY rank() OVER (ORDER BY a)
SELECT rank()
SELECT rank() OVER w
SELECT abs(1) OVER ()
SELECT FROM t WHERE rank() OVER () = 1
SELECT rank() OVER (w ORDER BY a) FROM t WINDOW w AS (ORDER BY id)

-- Subqueries, set operations and WITH
SELECT a IN (SELECT a FROM u), a NOT IN (SELECT a FROM u WHERE a > 0), a > ALL (SELECT a FROM u WHERE false), (id, a) = ANY (SELECT id, a FROM u) FROM t
SELECT (SELECT id FROM t)
SELECT (SELECT 1, 2)
SELECT 1 IN (SELECT 1, 2)
SELECT a AS x, v FROM t UNION SELECT 1.5, 'q' UNION ALL SELECT NULL, w FROM u ORDER BY x, 2
(SELECT a FROM t ORDER BY id LIMIT 2) EXCEPT ALL SELECT DISTINCT id FROM u INTERSECT SELECT '1'
SELECT 1 UNION SELECT 1 UNION SELECT 2 UNION SELECT 2 UNION ALL SELECT 1 UNION ALL SELECT '3' UNION ALL SELECT 2.5 UNION ALL SELECT 4 EXCEPT ALL SELECT 3 EXCEPT ALL SELECT 1 UNION ALL SELECT NULL
(SELECT 1 UNION SELECT 2 UNION SELECT 3 ORDER BY 1 LIMIT 1) UNION SELECT 4 UNION SELECT 5 UNION SELECT 6
SELECT NULL UNION SELECT NULL UNION SELECT 1
WITH RECURSIVE r (i) AS (SELECT 1 UNION SELECT 5 UNION SELECT 7 UNION SELECT i * 2 FROM r WHERE i < 9) TABLE r
SELECT 1 UNION SELECT true
SELECT 1 UNION SELECT 1, 2
SELECT 1 x UNION SELECT 2 ORDER BY x + 1
WITH t (x) AS (SELECT a, id FROM t), s AS (SELECT * FROM t) SELECT * FROM s JOIN t USING (x)
WITH RECURSIVE r (i, s) AS (SELECT 1, 'a' UNION ALL SELECT i + 1, s || i FROM r WHERE i < 4), p AS (SELECT 1 UNION SELECT 2.5) SELECT * FROM r, p
WITH RECURSIVE r (i) AS (SELECT 1 UNION SELECT i + 0.5 FROM r) SELECT * FROM r
WITH RECURSIVE r AS (SELECT * FROM r) SELECT 1
WITH RECURSIVE r (i) AS (SELECT 1 UNION SELECT (SELECT i FROM r)) SELECT 1
WITH RECURSIVE r (i) AS (SELECT 1 UNION SELECT r.i FROM r, r s) SELECT 1
WITH s AS (SELECT 1), s AS (SELECT 2) SELECT 1
SELECT id, (WITH s AS (SELECT t.id * 2 AS x) SELECT sum(x) FROM s) FROM t
SELECT (r).f2, (r).* FROM (SELECT ROW(id, v) AS r FROM t) s

-- Writes
INSERT INTO g DEFAULT VALUES RETURNING *
INSERT INTO g (k) SELECT '5' RETURNING id, k + 1, 'done'
INSERT INTO g VALUES (7, 7)
INSERT INTO g OVERRIDING SYSTEM VALUE VALUES (70, 7) RETURNING g::text
INSERT INTO g OVERRIDING USER VALUE VALUES (80, 8) RETURNING g.*
INSERT INTO g AS x (k) VALUES (5), (6) ON CONFLICT (k) DO UPDATE SET hits = x.hits + excluded.k WHERE x.hits > 0 RETURNING k, hits
INSERT INTO g (k) VALUES (5) ON CONFLICT ON CONSTRAINT g_k_key DO NOTHING
INSERT INTO g (k) VALUES (5) ON CONFLICT (k) DO UPDATE SET hits = hits + 1
INSERT INTO g (k) VALUES (5) ON CONFLICT (hits) DO NOTHING
INSERT INTO g (k) VALUES (5) ON CONFLICT DO UPDATE SET hits = 1
INSERT INTO g (k, k) VALUES (1, 1)
INSERT INTO g (k) VALUES (1, 1)
INSERT INTO g (k) VALUES (hits)
INSERT INTO u (a) VALUES (-2)
INSERT INTO t (id, v) VALUES (9, 'too long')
INSERT INTO t (id, v) SELECT 9, w || 'too long' FROM u
INSERT INTO t (id, a) VALUES (9, 'a'::text)
WITH s AS (SELECT 20.4 AS x) INSERT INTO u (id, w) SELECT x, x FROM s RETURNING *
UPDATE g SET id = 1
UPDATE u SET a = 1, a = 2
UPDATE u SET (w, a) = (DEFAULT, id) WHERE id = 9 RETURNING *
UPDATE u x SET w = t.v FROM t WHERE t.id = x.id RETURNING *
UPDATE u SET a = max(a)
UPDATE u SET a = 1 FROM LATERAL (SELECT u.a) s
DELETE FROM u USING t WHERE t.a = u.a RETURNING u.*, (SELECT count(*) FROM t WHERE a = u.a)

-- Statements with parameters are described, not executed.
SELECT $1, $2 + 1, $3 || 'a', $4::varchar(2), coalesce($5, n), c = $6, $7 = ANY (tags), tags[$8] FROM t OFFSET $9
SELECT FROM t WHERE id IN ($1, $2) AND v IN ($3, $4) AND b = ANY ($5) AND n BETWEEN $6 AND $7 AND v LIKE $8 AND (a, b) > ($9, $10)
SELECT FROM t WHERE a = $1 OR $1 IS NULL
SELECT $1 IS NULL
SELECT $1 + $2
SELECT * FROM generate_series(1, $1), md5($2)
UPDATE t SET v = $1, n = n * $2, tags = $3 WHERE id = $4 RETURNING $5
INSERT INTO u SELECT $1, $2 UNION ALL SELECT 1, 2

-- A literal that is compared with several types is read as each of them
CREATE TABLE mixed (id int PRIMARY KEY, n numeric, f real, d date, ts timestamp, c char(3), w text, j json)
INSERT INTO mixed VALUES (1, 1.00, 0.1, '2020-01-01', '2020-01-01 10:00', 'c', 'c', '{}')
SELECT id FROM mixed WHERE '2020-01-01 11:00' BETWEEN d AND ts
SELECT id FROM mixed WHERE 'c ' NOT BETWEEN c AND w
SELECT id FROM mixed WHERE '2020-01-01 10:00' IN (d + 1, ts)

-- Operands of different types
SELECT f IN (0.1, 0.2, n), f NOT IN (n, 0.1, 0.2), id IN (n + 1, 3, NULL) FROM mixed
SELECT nullif(d, ts), nullif(ts, now()), nullif(id, 2::bigint) FROM mixed
SELECT n FROM (SELECT id AS n FROM mixed) s JOIN mixed USING (n)
SELECT j IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM j, ROW(NULL) IS DISTINCT FROM NULL FROM mixed

-- Clauses that are not ignored, and aliases that are
WITH q AS (SELECT * FROM mixed) SELECT id FROM q FOR UPDATE OF q
SELECT * FROM generate_series(1, 2) s FOR UPDATE OF s
SELECT 1 FROM (mixed CROSS JOIN u) j FOR UPDATE OF j
SELECT 1 FROM u WINDOW unused AS (ORDER BY sum(a))
SELECT 1 FROM u WINDOW unused AS (ORDER BY missing)
INSERT INTO mixed VALUES (1) ON CONFLICT (id DESC) DO NOTHING
SELECT s.* AS renamed FROM (SELECT 1 AS a) s
SELECT to_json(m) -> 'id', to_json(s) FROM mixed m(renamed), (SELECT id FROM mixed) s(renamed)
SELECT EXISTS (SELECT id / 0 FROM mixed), EXISTS (SELECT 1 EXCEPT SELECT 1), EXISTS (VALUES (1))
VALUES (1), (2) ORDER BY -column1 LIMIT 1
