-- A condition is not applied where it would turn matched rows of an outer join into unmatched ones.
CREATE TABLE purchases (id int PRIMARY KEY, kind text, amount int)
INSERT INTO purchases VALUES (0, 'a', 0), (1, 'a', 1), (2, 'a', 2), (3, 'a', 4), (4, 'a', 8)
CREATE VIEW paid AS SELECT b.id AS invoice_id, c.id FROM purchases b JOIN (SELECT id, count(*) FROM purchases WHERE id < 4 GROUP BY id) c ON b.id = c.id
SELECT a.id FROM purchases a LEFT JOIN (purchases b JOIN (SELECT id, count(*) FROM purchases WHERE id < 4 GROUP BY id) c ON b.id = c.id) ON a.id = c.id WHERE a.id <> coalesce(b.id, 9)
SELECT a.id FROM purchases a LEFT JOIN paid p ON a.id = p.id WHERE a.id <> coalesce(p.invoice_id, 9)
SELECT a.id FROM paid p RIGHT JOIN purchases a ON a.id = p.id WHERE a.id < CASE WHEN p.invoice_id IS NULL THEN 9 ELSE a.id END
SELECT a.id, p.id FROM purchases a FULL JOIN paid p ON a.id = p.id WHERE a.id <> coalesce(p.invoice_id, 9)
SELECT a.id, c.id FROM purchases a LEFT JOIN (SELECT DISTINCT id, 8 / amount FROM purchases) c ON a.id = c.id WHERE a.id = 2
-- A condition that cannot fail guards the others, wherever it is written.
SELECT id FROM purchases WHERE id <> 9 AND (2 / amount > 1 AND amount <> 0)
SELECT a.id FROM purchases a JOIN purchases b ON a.id = b.id AND 2 / b.amount > 1 AND b.amount <> 0
SELECT a.id FROM purchases a JOIN purchases b ON a.id = b.id AND b.amount <> 0 WHERE 2 / b.amount > 1
SELECT a.id FROM purchases a JOIN purchases b ON a.id = b.id AND 2 / b.amount > 1 WHERE b.amount <> 0
SELECT a.id FROM purchases a JOIN purchases b ON a.id = b.id AND a.id / a.amount = 1 WHERE abs(a.amount) > 0
SELECT a.id FROM purchases a JOIN purchases b ON a.id = b.id AND a.id / a.amount = 1 AND 8 / a.amount = 4 WHERE abs(a.amount) > 0
SELECT a.id FROM purchases a JOIN purchases b ON a.id = b.id AND a.id / a.amount = 1 WHERE abs(a.amount) >= 0
SELECT a.id, b.id FROM purchases a LEFT JOIN purchases b ON a.id = b.id AND 2 / b.amount > 1 AND b.amount <> 0
SELECT id FROM purchases WHERE 2 / amount > 1 AND amount <> 0 AND random() < 2
SELECT amount FROM purchases GROUP BY amount HAVING count(*) > 0 AND (2 / max(amount) > 1 AND max(amount) <> 0)
CREATE TABLE notes (kind text, reference text)
INSERT INTO notes VALUES ('a', '1'), ('b', 'x'), ('a', '4'), ('a', '4'), ('a', NULL)
SELECT id, (SELECT count(*) FROM notes n WHERE n.kind = p.kind AND n.reference::int = p.id) FROM purchases p
SELECT id, (SELECT count(*) FROM notes n WHERE n.reference::int = p.id) FROM purchases p
SELECT reference, (SELECT count(*) FROM purchases p WHERE n.kind = p.kind AND CASE WHEN n.kind = p.kind THEN n.reference::int END = p.amount) FROM notes n
SELECT id FROM purchases p JOIN notes n ON n.reference::int = p.amount AND n.kind >= p.kind
SELECT id FROM purchases WHERE 2 / (amount - 1) > 0 AND amount = ANY (ARRAY[coalesce(2, 0), 4])
SELECT id FROM purchases WHERE 2 / amount > 0 AND amount IN (-1, 1)
-- Between ON and WHERE, the condition with fewer calls runs first.
SELECT id FROM notes n JOIN purchases p ON n.reference::int > 0 WHERE ascii(n.reference) < 58
SELECT id FROM notes n JOIN purchases p ON ascii(n.reference) < 58 WHERE n.reference::int > 0
SELECT id FROM notes n JOIN purchases p ON n.reference::int > 0 WHERE trim(n.kind) = 'a'
SELECT id FROM notes n JOIN purchases p ON 2 / p.amount > 0 WHERE p.amount = (SELECT 1)
-- The recursive term also runs after an empty non-recursive term.
WITH RECURSIVE r (n) AS (SELECT 0 WHERE false UNION (SELECT n + 1 FROM r WHERE n < 2 UNION SELECT 1)) SELECT n FROM r
-- Calls over one window see one order of rows.
SELECT bool_and(a = b) FROM (SELECT row_number() OVER w AS a, rank() OVER w AS b FROM generate_series(1, 100) n WINDOW w AS (ORDER BY random(), n)) s
SELECT bool_and(a = -b) FROM (SELECT first_value(n) OVER w AS a, rank() OVER (ORDER BY n DESC) r, first_value(-n) OVER w AS b FROM generate_series(1, 100) n WINDOW w AS (PARTITION BY n % 3 ORDER BY n % 2)) s WHERE r > 0
SELECT bool_and(a = b) FROM (SELECT row_number() OVER (ORDER BY n % 2) AS a, rank() OVER (ORDER BY n DESC) r, count(*) OVER (ORDER BY n % 2 ROWS UNBOUNDED PRECEDING) AS b FROM generate_series(1, 100) n) s WHERE r > 0
-- Equal subqueries are one expression.
SELECT EXISTS (SELECT FROM notes n WHERE n.reference = p.id::text), count(*) FROM purchases p GROUP BY EXISTS (SELECT FROM notes n WHERE n.reference = p.id::text)
SELECT EXISTS (SELECT FROM notes n WHERE n.reference = p.id::text), count(*) FROM purchases p GROUP BY EXISTS (SELECT FROM notes n WHERE n.kind = p.id::text)
SELECT DISTINCT (SELECT max(id) FROM purchases) ORDER BY (SELECT max(id) FROM purchases)
SELECT DISTINCT (SELECT max(id) FROM purchases) ORDER BY (SELECT max(amount) FROM purchases)
SELECT DISTINCT ON (id IN (SELECT id FROM paid)) id FROM purchases ORDER BY id IN (SELECT id FROM paid), id
SELECT (WITH c AS (SELECT p.id % 2 AS n UNION SELECT 5) SELECT rank() OVER (ORDER BY n) + n FROM c ORDER BY 1 LIMIT 1), count(*) FROM purchases p GROUP BY (WITH c AS (SELECT p.id % 2 AS n UNION SELECT 5) SELECT rank() OVER (ORDER BY n) + n FROM c ORDER BY 1 LIMIT 1)
SELECT sum((SELECT a.id FROM purchases a, purchases b WHERE a.id = 1 AND b.id = 2)), sum((SELECT b.id FROM purchases a, purchases b WHERE a.id = 1 AND b.id = 2)) FROM notes
WITH c AS (SELECT 1 AS n), d AS (SELECT 2 AS n) SELECT sum((SELECT n FROM c)), sum((SELECT n FROM d)) FROM notes
-- A condition that cannot change the result is not evaluated.
SELECT count(*) FROM purchases WHERE 1 / amount = 1 OR true
SELECT id, 1 / amount = 1 OR 1 = 1, 1 / amount = 1 AND false FROM purchases
SELECT a.id FROM purchases a LEFT JOIN purchases b ON b.id = a.id AND 1 / b.amount = 1
SELECT a.id FROM purchases a LEFT JOIN purchases b ON b.id = a.id AND 1 / b.amount = 1 LEFT JOIN purchases c ON c.id = 1 / b.amount
SELECT a.id, b.id FROM purchases a LEFT JOIN purchases b ON b.id = a.id AND 1 / (b.amount + 1) = 1
SELECT a.id FROM purchases a LEFT JOIN purchases b ON b.id IN (a.id, 1) AND 9 / (b.amount + 1) > 0
SELECT a.id FROM purchases a LEFT JOIN purchases b ON b.kind = a.kind AND 9 / (b.amount + 1) > 0
WITH s AS NOT MATERIALIZED (SELECT id, amount, 8 / amount AS share FROM purchases) SELECT a.share, b.share FROM s a JOIN s b ON a.id < b.id WHERE a.amount > 0 AND b.amount > 1
WITH s AS NOT MATERIALIZED (SELECT id, 8 / amount AS share FROM purchases), t AS NOT MATERIALIZED (SELECT * FROM s UNION ALL SELECT * FROM s) SELECT share FROM t WHERE id > 2 UNION ALL SELECT share FROM t WHERE id = 1
WITH s AS NOT MATERIALIZED (SELECT id % 2 AS parity, sum(8 / amount) AS total, rank() OVER (PARTITION BY id % 2) AS position FROM purchases GROUP BY 1) SELECT * FROM s a, s b WHERE a.parity = 1 AND b.parity = 1
WITH s AS NOT MATERIALIZED (SELECT p.id, n, generate_series(1, 2) AS step, (SELECT count(*) FROM notes WHERE kind = p.kind AND p.id IN (SELECT id FROM paid)) AS total, nullif(p.id + 1, 2) = ANY (ARRAY[1, 3]) AS is_listed FROM purchases p, unnest(ARRAY[p.id, 7]) n) SELECT * FROM s a, LATERAL (SELECT * FROM s b WHERE b.id > a.id OFFSET 0) c
WITH p AS MATERIALIZED (TABLE purchases), s AS NOT MATERIALIZED (SELECT id, 8 / amount AS share FROM p) SELECT a.share, b.share FROM s a, s b WHERE a.id = 1 AND b.id = 2
WITH p AS (SELECT id, 8 / amount AS share FROM purchases), s AS NOT MATERIALIZED (TABLE p) SELECT a.share, b.share FROM s a, s b WHERE a.id = 1 AND b.id = 2
WITH s AS NOT MATERIALIZED (WITH p AS (TABLE purchases) SELECT id, 8 / p.amount AS share FROM p JOIN p q USING (id)) SELECT a.share, b.share FROM s a, s b WHERE a.id = 1 AND b.id = 2
SELECT (WITH s AS NOT MATERIALIZED (SELECT id, n / amount AS share FROM purchases) SELECT a.share + b.share FROM s a, s b WHERE a.id = 1 AND b.id = 2) FROM generate_series(1, 4) n
WITH p AS (TABLE purchases) SELECT (WITH s AS NOT MATERIALIZED (SELECT id, n / amount AS share FROM p) SELECT share + (SELECT share FROM s WHERE id = 2) FROM s WHERE id = 1) FROM generate_series(1, 4) n
-- An equality with another table's constant guards a condition.
SELECT count(*) FROM purchases a JOIN purchases b ON b.amount = a.amount AND a.amount = 2 WHERE 8 / b.amount > 0
SELECT count(*) FROM generate_series(0, 2) a, generate_series(0, 2) b WHERE 8 / a > 0 AND a = b AND b = 2
SELECT count(b) FROM generate_series(0, 2) a LEFT JOIN generate_series(0, 2) b ON a = b AND 8 / b > 0 WHERE a = 2
-- A condition outside a subquery or view guards a set-returning call in it.
CREATE TABLE baskets (id int PRIMARY KEY, kind text, items jsonb)
INSERT INTO baskets VALUES (0, 'new', '[]'), (1, 'new', '[1, 2]'), (2, 'old', '3')
CREATE VIEW basket_items AS SELECT id, kind, items, value FROM baskets, jsonb_array_elements(items)
SELECT id FROM (SELECT * FROM baskets, jsonb_array_elements(items)) s WHERE jsonb_typeof(items) = 'array'
SELECT id FROM (SELECT * FROM baskets LEFT JOIN jsonb_array_elements(items) ON true) s WHERE kind LIKE 'n%'
SELECT id, item FROM (SELECT *, jsonb_array_elements(items) AS item FROM baskets) s WHERE jsonb_typeof(items) = 'array'
SELECT id, value FROM basket_items WHERE jsonb_typeof(items) = 'array'
SELECT id, value FROM (TABLE basket_items ORDER BY id) s WHERE kind LIKE 'n%'
-- A condition without columns guards the index key in its branch of an OR.
SELECT id FROM baskets WHERE id = 1 OR ('abc' ~ '^[0-9]+$' AND id = 'abc'::text::int)
SELECT id FROM baskets WHERE (0 = 0 AND id = 1) OR (0 <> 0 AND id = 4 / 0)
SELECT id FROM baskets WHERE id = 1 OR (0 <> 0 AND id IN (0, 4 / 0))
SELECT id FROM baskets WHERE id = 1 OR (2 <> 0 AND id = 4 / 2)
