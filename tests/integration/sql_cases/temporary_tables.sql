CREATE TABLE parcels (id int PRIMARY KEY, label text)
INSERT INTO parcels VALUES (1, 'permanent')
CREATE TEMP TABLE parcels (id serial PRIMARY KEY, label text UNIQUE, weight int CHECK (weight > 0), tags int[])
CREATE TEMP TABLE parcels (id int)
CREATE TEMP TABLE IF NOT EXISTS parcels (id int)
CREATE TEMP TABLE public.other (id int)
CREATE TABLE other (id int) ON COMMIT DROP
INSERT INTO parcels (label, weight, tags) SELECT 'n' || i, i, ARRAY[i % 3] FROM generate_series(1, 9) i RETURNING id
INSERT INTO parcels (label) VALUES ('new'), ('n1')
INSERT INTO parcels (weight) VALUES (0)
SELECT (SELECT count(*) FROM parcels), (SELECT count(*) FROM pg_temp.parcels), (SELECT label FROM public.parcels)
SET search_path = public, pg_temp; SELECT label FROM parcels; RESET search_path
SELECT relpersistence, pg_table_is_visible(oid) FROM pg_class WHERE relname = 'parcels' ORDER BY 1
SELECT table_type FROM information_schema.tables WHERE table_name = 'parcels' ORDER BY 1
CREATE INDEX ON parcels (weight DESC); CREATE INDEX ON parcels USING gin (tags)
CREATE UNIQUE INDEX ON parcels (tags)
CREATE INDEX CONCURRENTLY ON parcels (lower(label))
SELECT id FROM parcels WHERE lower(label) = 'n4'
UPDATE parcels SET weight = weight + 10, id = id + 100 WHERE weight > 6
SELECT id, label FROM parcels WHERE weight > 5 ORDER BY weight
SELECT id FROM parcels WHERE tags @> '{1}' ORDER BY id DESC
SELECT max(id), min(weight) FROM parcels
INSERT INTO parcels (id, label) VALUES (50, 'n2'), (51, 'x') ON CONFLICT (label) DO UPDATE SET weight = 99 RETURNING id, xmax = 0
INSERT INTO parcels (id, label) VALUES (52, 'y'), (53, 'y') ON CONFLICT (label) DO UPDATE SET weight = 99
INSERT INTO parcels SELECT id + 1000 FROM parcels
UPDATE parcels SET weight = 7 FROM generate_series(1, 3) WHERE id = 1
UPDATE parcels SET label = repeat(md5('a'), 10) WHERE id = 3 RETURNING length(label)
BEGIN; DELETE FROM parcels WHERE id > 1000; SAVEPOINT s; DELETE FROM parcels; INSERT INTO parcels (id) VALUES (1); ROLLBACK TO s
DECLARE reader CURSOR FOR SELECT id FROM parcels ORDER BY id; FETCH 2 FROM reader
DELETE FROM parcels WHERE id IN (3, 4); INSERT INTO parcels (id) VALUES (20); FETCH 9 FROM reader
COMMIT
BEGIN; TRUNCATE parcels; DROP TABLE parcels; SELECT label FROM parcels
ROLLBACK
SELECT * FROM parcels ORDER BY id FOR UPDATE
ALTER TABLE parcels ALTER weight TYPE numeric(5, 1), ADD note text DEFAULT 'none', DROP tags
ANALYZE parcels; COMMENT ON TABLE parcels IS 'scratch'
SELECT *, obj_description('parcels'::regclass) FROM parcels WHERE weight > 5 ORDER BY id
UPDATE parcels SET note = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i) WHERE id = 1
INSERT INTO public.parcels SELECT 2, note FROM parcels WHERE id = 1 RETURNING md5(label)
CREATE TEMP TABLE copies AS TABLE public.parcels
SELECT id, md5(label) FROM copies ORDER BY 1
CREATE TABLE other (id int REFERENCES parcels)
ALTER TABLE parcels SET LOGGED
ALTER TABLE copies SET SCHEMA public
TRUNCATE parcels, public.parcels RESTART IDENTITY; INSERT INTO parcels DEFAULT VALUES RETURNING id, note
SELECT setval(pg_get_serial_sequence('parcels', 'id'), 7); INSERT INTO parcels DEFAULT VALUES RETURNING id
CREATE TEMP TABLE batch (id serial UNIQUE) ON COMMIT DELETE ROWS
BEGIN; INSERT INTO batch VALUES (1); CREATE TEMP TABLE once ON COMMIT DROP AS TABLE batch; TABLE once
COMMIT
TABLE once
INSERT INTO batch VALUES (1); SELECT count(*) FROM batch
SELECT count(*) FROM batch
DO 'BEGIN FOR i IN 1..3 LOOP CREATE TEMP TABLE step AS SELECT i AS n; INSERT INTO public.parcels SELECT n FROM step; DROP TABLE step; END LOOP; END'
DO 'DECLARE r record; BEGIN FOR i IN 1..2 LOOP IF i = 1 THEN SELECT 4 a INTO r; ELSE SELECT 5 b INTO r; END IF; CREATE TEMP TABLE step AS SELECT (to_jsonb(r) ->> ''a'')::int n; INSERT INTO public.parcels SELECT coalesce(n, 9) FROM step; DROP TABLE step; END LOOP; END'
DO 'DECLARE id int; BEGIN CREATE TEMP TABLE step AS SELECT id FROM copies; END'
BEGIN; DISCARD TEMP; ROLLBACK; SELECT count(*) FROM copies
DISCARD TEMP
TABLE copies
SELECT id FROM parcels ORDER BY 1
BEGIN; SAVEPOINT s; CREATE TABLE pg_temp.copies (id int); INSERT INTO copies VALUES (1); ROLLBACK TO s; CREATE TEMP TABLE copies (LIKE parcels); COMMIT
TABLE copies
DISCARD ALL
DROP TABLE parcels
TABLE parcels
