-- A scan skips the columns that no expression reads. These statements need columns implicitly.
CREATE TABLE k (a text, b numeric, c timestamptz, d integer, PRIMARY KEY (a, b)); CREATE INDEX ON k (d, c)
INSERT INTO k SELECT substr('abc', 1 + i % 3, 1), i / 4.0, to_timestamp(i), nullif(i % 5, 0) FROM generate_series(1, 30) i
SELECT k::text FROM k WHERE a = 'a' AND b > 2 ORDER BY b DESC LIMIT 2
SELECT min(b), max(b) FROM k WHERE a = 'b'
SELECT d FROM k ORDER BY a, b LIMIT 3
SELECT a, b FROM k WHERE d IS NULL
SELECT count(*) FROM k x NATURAL JOIN k y
SELECT x.c FROM k x FULL JOIN k y USING (d) WHERE y.b > 7
SELECT c FROM k GROUP BY a, b
SELECT 1 FROM k WHERE (a, b) > ('b', 3) FOR UPDATE
DELETE FROM k USING k o WHERE o.b = k.b + 1 AND o.d = 2 RETURNING k.*, o.c
UPDATE k SET b = b + 100 WHERE d + 1 = 2
TABLE k
