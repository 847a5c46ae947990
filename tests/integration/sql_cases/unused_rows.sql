-- A query must not fail on a row or column that it does not use. Row 2 makes each division fail.
CREATE TABLE lines (id int PRIMARY KEY, total int, quantity int, code text, price numeric)
INSERT INTO lines VALUES (1, 90, 3, '7', 1.0), (2, 0, 0, 'x', 1.00), (3, 40, 4, '12', 1.000), (4, 80, 4, '5', 2)
CREATE VIEW priced AS SELECT id, quantity, total / quantity AS unit FROM lines
CREATE VIEW priced_groups AS SELECT quantity, sum(total / quantity) AS unit FROM lines GROUP BY quantity
CREATE VIEW priced_twice AS SELECT id, total / quantity AS unit FROM lines UNION ALL SELECT id, code::int FROM lines
SELECT unit FROM (SELECT quantity, total / quantity AS unit FROM lines) s WHERE quantity > 0
SELECT unit FROM priced_twice WHERE id = (SELECT max(id) FROM lines)
SELECT unit FROM priced_groups WHERE quantity > (SELECT min(quantity) FROM lines)
SELECT unit FROM priced_twice WHERE id = ANY (ARRAY(SELECT id FROM lines WHERE quantity > 0))
WITH bounds AS (SELECT 3 AS low, 4 AS high) SELECT unit FROM priced_groups WHERE quantity BETWEEN (SELECT low FROM bounds) AND (SELECT high FROM bounds)
SELECT unit FROM (SELECT DISTINCT id, total / quantity AS unit FROM lines) s WHERE id > (SELECT 2)
SELECT id FROM lines a WHERE EXISTS (SELECT total / quantity FROM lines WHERE id = a.id GROUP BY 1)
SELECT EXISTS (SELECT quantity FROM lines GROUP BY 1 OFFSET 3), EXISTS (SELECT FROM lines GROUP BY id HAVING id > 4)
SELECT unit FROM (SELECT quantity, total / quantity AS unit FROM lines) s WHERE unit > 10 AND quantity > 0
SELECT unit FROM (SELECT * FROM (SELECT quantity, total / quantity AS unit FROM lines) a) b WHERE abs(quantity) > 0
SELECT unit FROM (SELECT quantity, total / quantity AS unit FROM lines ORDER BY 2) s WHERE quantity + 1 > 1
SELECT unit FROM (SELECT DISTINCT quantity, total / quantity AS unit FROM lines) s WHERE quantity * 2 > 0
SELECT unit FROM (SELECT DISTINCT ON (quantity) quantity, total / quantity AS unit FROM lines ORDER BY 1, 2) s WHERE quantity > 0
SELECT unit FROM (SELECT quantity, sum(total / quantity) AS unit FROM lines GROUP BY 1) s WHERE quantity IN (3, 4)
SELECT unit FROM (SELECT sum(quantity) AS quantity, sum(total) / sum(quantity) AS unit FROM lines GROUP BY id) s WHERE quantity > 0
SELECT unit FROM (SELECT quantity, sum(total / quantity) OVER (PARTITION BY quantity) AS unit FROM lines) s WHERE quantity > 0
SELECT unit FROM (SELECT id, total / quantity AS unit FROM lines UNION ALL SELECT id, code::int FROM lines) s WHERE id % 2 = 1
SELECT unit FROM (SELECT id, total / quantity AS unit FROM lines UNION SELECT 9, 9 UNION SELECT 8, 8) s WHERE id <> 2
SELECT unit FROM (SELECT id, total / quantity AS unit FROM lines INTERSECT SELECT 1, 30) s WHERE id <> 2
SELECT CASE WHEN quantity > 0 THEN unit END FROM (SELECT quantity, total / quantity AS unit FROM lines) s
SELECT unit FROM (SELECT id, total / quantity AS unit FROM lines) s JOIN (VALUES (1), (3)) v (id) USING (id)
SELECT v.id, unit FROM (VALUES (1), (9)) v (id) LEFT JOIN (SELECT id, total / quantity AS unit FROM lines) s USING (id)
SELECT v.id, unit FROM (VALUES (1), (9)) v (id) FULL JOIN (SELECT id, coalesce(total + 1, 5) AS unit FROM lines) s USING (id)
SELECT unit FROM lines, LATERAL (SELECT total / quantity AS unit) s WHERE quantity = 0 AND id < 0 OR quantity > 0
SELECT unit FROM (SELECT id, total / quantity AS unit FROM lines) s WHERE id IN (SELECT id FROM lines WHERE quantity > 0)
SELECT (SELECT unit FROM (SELECT id, total / quantity AS unit FROM lines) s WHERE s.id = n) FROM generate_series(3, 9) n
WITH s AS (SELECT quantity, total / quantity AS unit FROM lines) SELECT unit FROM s WHERE quantity > 0
WITH a AS (SELECT code, code::int AS n FROM lines), b AS (SELECT * FROM a) SELECT n FROM b WHERE n > 5 AND code ~ '^\d+$'
WITH s AS (SELECT id, total / quantity AS unit FROM lines) SELECT n FROM generate_series(3, 9) n WHERE EXISTS (SELECT FROM s WHERE id = n AND id <> 2)
WITH s AS MATERIALIZED (SELECT quantity, total / quantity AS unit FROM lines) SELECT unit FROM s WHERE quantity > 0
SELECT unit FROM lines l LEFT JOIN (SELECT quantity, sum(total / quantity) AS unit FROM lines GROUP BY 1) s ON s.quantity = l.quantity WHERE s.quantity > 0
SELECT unit FROM lines l LEFT JOIN (SELECT quantity, sum(total / quantity) AS unit FROM lines GROUP BY 1) s ON s.quantity = l.quantity WHERE l.quantity = 4
SELECT unit FROM priced WHERE unit > 0 AND quantity > 0
SELECT unit FROM priced_groups WHERE quantity > 0
SELECT unit FROM priced_twice WHERE id - 2 <> 0
SELECT id FROM lines WHERE total / quantity > 10 AND quantity <> 0
SELECT sum(total / quantity) FROM lines GROUP BY quantity HAVING quantity > 0
SELECT 1 FROM lines WHERE total / quantity = 1 HAVING true
SELECT count(*) FROM priced, priced_groups, priced_twice
SELECT id FROM (SELECT id, total / quantity, (SELECT id FROM lines) AS many FROM lines LIMIT 9) s
SELECT n FROM (SELECT count(*) AS n, sum(total / quantity) FROM lines) s
SELECT id FROM (SELECT id, sum(total / quantity) OVER () FROM lines) s
SELECT EXISTS (SELECT DISTINCT total / quantity FROM lines ORDER BY 1)
BEGIN
UPDATE lines SET total = unit FROM (SELECT id, quantity AS q, total / quantity AS unit FROM lines) s WHERE s.id = lines.id AND q > 0 RETURNING total, unit
WITH s AS (SELECT id, quantity AS q, total / quantity AS unit FROM lines) DELETE FROM lines USING s WHERE s.id = lines.id AND q = 3 RETURNING unit
INSERT INTO lines SELECT id + 10, unit FROM (SELECT id, total / quantity AS unit FROM lines) s WHERE id > 2 RETURNING *
ROLLBACK
-- A condition must not move to where it changes the result or sees more values.
SELECT * FROM (SELECT quantity FROM lines GROUP BY 1 HAVING quantity > 0) s WHERE 12 / quantity = 3
SELECT * FROM (SELECT id FROM lines ORDER BY id LIMIT 2) s WHERE id > 1
SELECT * FROM (SELECT id, count(*) OVER (ORDER BY id) FROM lines) s WHERE id > 2
SELECT * FROM (SELECT DISTINCT ON (quantity) quantity, id FROM lines ORDER BY 1, 2) s WHERE id = 4
SELECT * FROM (SELECT 1 AS one, count(*) FROM lines) s WHERE one = 2
SELECT a.id, s.id FROM lines a LEFT JOIN (SELECT DISTINCT id FROM lines) s ON s.id = a.id + 1 WHERE s.id IS NULL
SELECT a.id, s.id FROM (SELECT DISTINCT id FROM lines) s LEFT JOIN lines a ON s.id = a.id AND s.id > 2
SELECT a.id, s.id FROM (SELECT DISTINCT id FROM lines) s FULL JOIN lines a ON s.id = a.id AND s.id > 2
CREATE SEQUENCE line_numbers
SELECT count(*) FROM (SELECT nextval('line_numbers') FROM lines) s
SELECT n, n FROM (SELECT nextval('line_numbers') + 1 AS n FROM lines) s
-- Set-returning and volatile calls follow DISTINCT ON in a sorted query.
SELECT DISTINCT ON (quantity) id, generate_series(1, 4 - id) FROM lines ORDER BY quantity, id DESC
SELECT DISTINCT ON (id) id, unnest(ARRAY[1, 2]) FROM lines ORDER BY id LIMIT 5
SELECT DISTINCT ON (quantity, id) id, unnest(ARRAY[1, 2]) FROM lines ORDER BY quantity
SELECT DISTINCT ON (id) id, unnest(ARRAY[1, 1]) FROM lines
SELECT DISTINCT ON (id) id, unnest(ARRAY[1, 2]) FROM lines ORDER BY 1, 2 DESC
SELECT id, generate_series(3, id) FROM lines ORDER BY total LIMIT 2
SELECT DISTINCT ON (quantity) quantity, nextval('line_numbers') FROM lines ORDER BY quantity DESC
