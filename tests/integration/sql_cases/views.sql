CREATE TABLE vt (id int PRIMARY KEY, unused int, name varchar(10), amount int)
CREATE TABLE vu (id int, note text)
INSERT INTO vt VALUES (1, 0, 'a', 0), (2, 0, 'b', 5), (3, 0, NULL, 10)
INSERT INTO vu VALUES (1, 'x'), (2, 'y'), (2, 'z'), (4, 'w')
-- Definitions
CREATE VIEW plain AS SELECT * FROM vu
CREATE VIEW computed (key) AS SELECT id, 10 / amount AS ratio, 'é' AS constant, name FROM vt WHERE amount <> 0 -- comment
CREATE VIEW joined AS SELECT id, name, note FROM public.vt LEFT JOIN plain USING (id) WHERE public.vt.id > 1
CREATE VIEW grouped AS SELECT t.a, t.c, count(*) FROM vt t (a, b, c) JOIN vu ON vu.id = a GROUP BY a
CREATE VIEW public.as AS (WITH vt AS (SELECT id FROM vt) SELECT * FROM vt UNION VALUES (9) ORDER BY 1 LIMIT 2)
CREATE VIEW plain AS SELECT 1
CREATE VIEW invalid AS SELECT id, id FROM vt
CREATE VIEW invalid (a, b) AS SELECT 1
CREATE VIEW invalid AS SELECT ROW(1, 2)
CREATE VIEW invalid AS SELECT * FROM invalid
CREATE OR REPLACE VIEW vt AS SELECT 1
CREATE INDEX ON plain (id)
CREATE TABLE invalid (id int REFERENCES plain (id))
TRUNCATE plain
DROP TABLE plain
DROP VIEW vt
DROP VIEW missing
DROP VIEW IF EXISTS missing
-- Queries
SELECT * FROM computed
SELECT * FROM computed WHERE key = 1
SELECT * FROM computed WHERE ratio = 2
SELECT * FROM vu LEFT JOIN computed ON key = id
SELECT * FROM computed FULL JOIN joined ON key = id + 1
SELECT * FROM computed a JOIN computed b ON a.ratio = b.key
SELECT * FROM joined RIGHT JOIN plain USING (id, note)
SELECT id, (SELECT sum(ratio + key) FROM computed WHERE key >= id) FROM plain
SELECT key, name FROM computed GROUP BY key
SELECT constant, count(*) FROM computed GROUP BY constant
SELECT computed::text, to_json(computed)::text FROM computed
WITH vu AS (SELECT 1) SELECT * FROM plain
SELECT * FROM grouped, public.as
UPDATE vu SET note = note || ratio FROM computed WHERE key = id RETURNING *
UPDATE vt SET unused = ratio FROM computed WHERE key = id RETURNING *
CREATE PUBLICATION everything FOR ALL TABLES
SELECT tablename FROM pg_publication_tables WHERE tablename IN ('vt', 'plain')
DROP PUBLICATION everything
SELECT tablename FROM pg_tables WHERE tablename IN ('vt', 'plain')
SELECT viewname FROM pg_views WHERE schemaname = 'public'
-- Schema changes
ALTER TABLE vu ADD name text
ALTER TABLE vt DROP unused
ALTER TABLE vt RENAME amount TO total
ALTER TABLE vt ADD amount int
ALTER TABLE vt RENAME TO renamed
CREATE TABLE vt (id int)
ALTER VIEW plain RENAME TO simple
SELECT * FROM computed, joined, grouped
ALTER TABLE renamed DROP total
ALTER TABLE renamed ALTER total TYPE bigint
ALTER TABLE renamed ALTER amount TYPE bigint
ALTER TABLE vu DROP note
ALTER TABLE renamed DROP CONSTRAINT vt_pkey
ALTER TABLE renamed DROP CONSTRAINT vt_pkey CASCADE
ALTER TABLE renamed DROP total CASCADE
CREATE OR REPLACE VIEW simple AS SELECT id FROM vu
CREATE OR REPLACE VIEW simple AS SELECT id::bigint, note FROM vu
CREATE OR REPLACE VIEW simple AS SELECT id + 1 AS id, note, name FROM vu
SELECT * FROM joined
DROP TABLE vu
DROP VIEW simple
CREATE OR REPLACE VIEW simple AS SELECT id, note, name::text FROM joined
SELECT * FROM simple
SELECT viewname FROM pg_views WHERE schemaname = 'public'
DROP TABLE renamed, vt CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'public'
SET TimeZone = 'Asia/Tokyo'
CREATE VIEW instant AS SELECT '2020-01-01 00:00'::timestamptz
SET TimeZone = 'UTC'
SELECT * FROM instant
DROP VIEW instant
-- CREATE TABLE AS
CREATE TABLE vt (key) AS SELECT id, note::varchar(5), 'text' AS data, NULL AS nothing FROM vu
SELECT * FROM vt
CREATE TABLE vt AS SELECT 1
CREATE TABLE IF NOT EXISTS vt AS SELECT 1
DROP TABLE vt
CREATE TABLE vt AS SELECT 1 / (id - 2) FROM vu
CREATE TABLE vt AS SELECT id, id FROM vu
CREATE TABLE vt (a, b) AS SELECT 1
CREATE TABLE vt WITH (fillfactor = 50) AS TABLE vu WITH NO DATA
SELECT * FROM vt
DROP TABLE vt
INSERT INTO vu VALUES (7); CREATE TABLE vt AS SELECT max(id) data FROM vu WITH DATA; SELECT * FROM vt
DROP TABLE vt; CREATE TABLE vt AS SELECT 1 data; SELECT * FROM vt
DROP TABLE vt, vu
-- Privileges
CREATE TABLE vt AS SELECT 1 AS id; CREATE VIEW plain AS TABLE vt; CREATE ROLE viewer; CREATE SCHEMA own AUTHORIZATION viewer
SET LOCAL ROLE viewer; TABLE plain
GRANT SELECT ON plain TO viewer
SET LOCAL ROLE viewer; TABLE plain
SET LOCAL ROLE viewer; SELECT * FROM plain, vt
SET LOCAL ROLE viewer; DROP VIEW plain
SET LOCAL ROLE viewer; CREATE OR REPLACE VIEW plain AS SELECT 2 AS id
SET LOCAL ROLE viewer; CREATE TABLE own.copy AS TABLE vt
SET LOCAL ROLE viewer; CREATE VIEW own.direct AS TABLE vt; CREATE VIEW own.nested AS TABLE plain
SET LOCAL ROLE viewer; TABLE own.direct
SET LOCAL ROLE viewer; TABLE own.nested
TABLE own.direct
ALTER VIEW plain OWNER TO viewer
TABLE own.nested
DROP SCHEMA own CASCADE; DROP TABLE vt CASCADE; DROP ROLE viewer
CREATE VIEW any_of_subquery AS SELECT 1 = ANY ((SELECT ARRAY[1, 2] AS list)::int[]) AS is_listed
SELECT pg_get_viewdef('any_of_subquery'), pg_get_viewdef('any_of_subquery', true)
