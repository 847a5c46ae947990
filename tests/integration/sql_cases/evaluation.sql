-- Simple queries that differ only in literals share a plan, which must not change their meaning.
CREATE TABLE items (id int PRIMARY KEY, code char(4), label varchar(4), price numeric(5,2), weight real)
INSERT INTO items VALUES (1, 'a', 'a  ', 1.005, 0.1), (2, 'abcd  ', 'abcd  ', '2', 1), (-3, '', '', -0.001, -0.0) RETURNING *
SELECT -2 ^ 2, - 2147483647 - 1, -1::int2, 5 / -2, -5 % 2, 1.0 / 3, -0.0, -0.0::float8, 007, 1.10
SELECT 'a' = 'a ', 'a'::char(2) = 'a ', 'a' < 'B', '1' + 1, '1.5' + 1.0, 'a' || 1, 1 || 'a', 'abc'::"char", 'a' IS NULL
SELECT '1.5' + 1
SELECT 'abcdef'::varchar(2), '1.555'::numeric(3,1), '{abc}'::varchar(2)[], '{1,2}' || ARRAY[3]
SELECT id FROM items WHERE code = 'a ' OR label = 'abcde'
SELECT id FROM items WHERE label = code
SELECT id FROM items WHERE id = 1.0 OR id = 3000000000
SELECT id FROM items WHERE id > 1.5
SELECT id, weight = 0.1, weight = '0.1', weight IN (0.1), weight IN (0.1, 1), weight * 2, weight + price FROM items
SELECT id, price = 1.005, price = '1.005', price IN ('1.005', '2.001'), code IN ('abcde', 'x'), label IN ('abcde', 'a') FROM items
SELECT coalesce(label, 'longer'), coalesce(NULL, price, '1.234'), CASE WHEN id = 1 THEN code ELSE 'longer' END, nullif(price, 2), greatest(label, 'longer'), ARRAY[label, 'longer'] FROM items
SELECT label, price FROM items UNION SELECT 'longer', '1.234'
SELECT lag(label, 1, 'longer') OVER (ORDER BY id), first_value(price) OVER (ORDER BY id), min(code) OVER (), max(label) OVER () FROM items
SELECT CASE WHEN id = 9 THEN 1 / (id - id) ELSE 0 END, coalesce(id, 1 / (id - id)) FROM items
SELECT (id + 1) * 2 FROM items GROUP BY id + 1 HAVING id + 1 > 2
SELECT DISTINCT '1' UNION ALL SELECT 1
SELECT x + 1 FROM (SELECT '1' AS x) s
SELECT extract(year FROM date '2020-01-01'), substring('hello' FROM 2 FOR 2), position('l' IN 'hello'), trim(LEADING 'h' FROM 'hello'), 'a%' LIKE 'a#%' ESCAPE '#'
SELECT ROW(1, NULL::int) = ROW(1, NULL::int), (SELECT ROW(1, NULL::int)) = (SELECT ROW(1, NULL::int)), ROW(1, NULL) IS DISTINCT FROM NULL
SELECT i IN (SELECT j FROM items j), ROW(id) = ROW(1), (id, 1) BETWEEN (1, 1) AND (2, 0) FROM items i

-- A volatile operand is evaluated once, and each call separately.
CREATE SEQUENCE counter
SELECT nextval('counter'), nextval('counter')
SELECT CASE nextval('counter') WHEN 1 THEN 'a' WHEN 3 THEN 'b' END, nullif(nextval('counter'), 0)
SELECT nextval('counter') IN (4, 5), nextval('counter') IS DISTINCT FROM 6
SELECT sum(nextval('counter')), sum(nextval('counter')) FROM items
SELECT x, x FROM (SELECT nextval('counter') AS x) s
WITH s AS (SELECT nextval('counter') AS x) SELECT * FROM s, s other
SELECT nextval('counter') FROM items ORDER BY nextval('counter')
SELECT currval('counter')
SELECT pg_typeof('a'), pg_typeof(NULL), pg_typeof('a' || 'b'), pg_typeof((SELECT 'a'))
SELECT pg_typeof('b')
SELECT pg_typeof('c')
CREATE SEQUENCE first_counter; CREATE SEQUENCE second_counter
SELECT nextval('first_counter'), setval('first_counter', 50), lastval()
SELECT setval('first_counter', 70, false), setval('second_counter', 9), lastval()
DROP SEQUENCE first_counter
SELECT lastval()
-- Values on both sides of the limits of the fast conversions.
SELECT a + b, a - b, a * b, round(a, 1) FROM unnest('{0,-0.05,999999999999999999,-9999999999999999999,18446744073709551615,0.000000000000000001}'::numeric[]) a, unnest('{0,1,-0.5}'::numeric[]) b
SELECT d + n FROM unnest('{4713-01-01 BC,0001-01-01,0999-12-31,2024-02-29,32767-01-01,32768-01-01,5874897-12-30}'::date[]) d, generate_series(-1, 1) n
SELECT ('2024-01-31 23:59:59.' || f)::timestamptz FROM unnest('{0,5,05,000001,999999,0000015,9999999}'::text[]) f
-- A constructed vector equals a stored one.
SELECT ARRAY[25]::oidvector = '25'::oidvector, ARRAY['text'::regtype, 23]::oidvector = '25 23'::oidvector, ARRAY[25]::oidvector = '23'::oidvector
-- A date beyond the range of timestamps can be compared with one, but not cast.
SELECT date '300000-01-01' > timestamp '2000-01-01', now() < date '300000-01-01'
SELECT d::text, d > timestamp '294276-12-31 23:59:59', d = timestamp 'infinity', d BETWEEN now() AND timestamptz 'infinity' FROM (VALUES (date '294276-12-31'), ('294277-01-01'), ('5000000-01-01'), ('infinity'), (NULL)) v (d)
SELECT d::timestamp > timestamp '2000-01-01' FROM (VALUES (date '300000-01-01')) v (d)
