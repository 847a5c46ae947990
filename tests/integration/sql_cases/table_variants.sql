CREATE SCHEMA variants
SET search_path = variants
-- LIKE
CREATE TABLE models (gone int, id int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2) PRIMARY KEY, serial_id serial, code text NOT NULL DEFAULT 'a' UNIQUE, amount int CONSTRAINT positive CHECK (amount > 0), twice int GENERATED ALWAYS AS (amount * 2) STORED)
ALTER TABLE models DROP gone
CREATE INDEX ON models (lower(code) DESC, amount) WHERE amount > 1
COMMENT ON COLUMN models.code IS 'a code'; COMMENT ON CONSTRAINT positive ON models IS 'a check'
CREATE TABLE bare (LIKE models)
CREATE TABLE whole (first int, second int, LIKE models INCLUDING ALL, last int)
CREATE TABLE partial (LIKE models INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY EXCLUDING COMMENTS, PRIMARY KEY (code))
CREATE TABLE repeated (code int, LIKE models)
CREATE TABLE repeated (key int PRIMARY KEY, LIKE models INCLUDING INDEXES)
CREATE TABLE repeated (LIKE missing)
CREATE TABLE repeated (LIKE models_pkey)
SELECT table_name::text, column_name::text, column_default::text, is_nullable::text, is_identity::text, is_generated::text FROM information_schema.columns WHERE table_schema = 'variants'
SELECT indexdef FROM pg_indexes WHERE schemaname = 'variants'
SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE connamespace = 'variants'::regnamespace AND contype <> 'n'
SELECT col_description('whole'::regclass, 5), col_description('partial'::regclass, 3)
INSERT INTO whole (code, amount) VALUES ('a', 2), ('b', 3) RETURNING *
INSERT INTO whole (code, amount) VALUES ('c', 0)
INSERT INTO whole (code) VALUES ('a')
UPDATE whole SET amount = 7 WHERE lower(code) = 'b' AND amount > 1 RETURNING twice
-- EXCLUDE
CREATE TABLE routes (truck int, name text, is_active bool, EXCLUDE (truck WITH =) WHERE (is_active), CONSTRAINT one_name EXCLUDE USING btree (lower(name) WITH =, truck WITH =))
INSERT INTO routes VALUES (1, 'a', true), (1, 'b', false), (NULL, 'a', true), (NULL, 'a', true)
INSERT INTO routes VALUES (1, 'c', true)
INSERT INTO routes VALUES (1, 'A', false)
UPDATE routes SET is_active = true
INSERT INTO routes VALUES (1, 'c', true) ON CONFLICT DO NOTHING
INSERT INTO routes VALUES (1, 'A', false) ON CONFLICT ON CONSTRAINT one_name DO NOTHING
INSERT INTO routes VALUES (1, 'A', false) ON CONFLICT ON CONSTRAINT one_name DO UPDATE SET truck = 2
INSERT INTO routes VALUES (1, 'c', true) ON CONFLICT (truck) WHERE is_active DO NOTHING
ALTER TABLE routes ADD EXCLUDE (name WITH =)
CREATE TABLE docks (number int NOT NULL, EXCLUDE USING hash (number WITH =))
CREATE TABLE bookings (number int REFERENCES docks (number))
ALTER TABLE docks REPLICA IDENTITY USING INDEX docks_number_excl
SELECT conname, contype, pg_get_constraintdef(oid), pg_get_indexdef(conindid), indisunique, indisexclusion FROM pg_constraint JOIN pg_index ON indexrelid = conindid WHERE contype = 'x'
ALTER TABLE routes DROP CONSTRAINT one_name
INSERT INTO routes VALUES (1, 'A', false)
-- Hash indexes
CREATE INDEX by_name ON routes USING hash (name) WHERE truck > 0
CREATE UNIQUE INDEX ON routes USING hash (name)
CREATE INDEX ON routes USING hash (name, truck)
CREATE INDEX ON routes USING hash (name DESC)
SELECT pg_get_indexdef(c.oid), amname FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE relname = 'by_name'
SELECT * FROM routes WHERE name = 'a' AND truck > 0
-- UNLOGGED
CREATE UNLOGGED TABLE leases (name text PRIMARY KEY)
CREATE UNLOGGED TABLE holders (name text REFERENCES leases)
CREATE TABLE owners (name text REFERENCES leases)
CREATE PUBLICATION lease_changes FOR TABLE leases
CREATE PUBLICATION lease_changes FOR TABLES IN SCHEMA variants
SELECT tablename FROM pg_publication_tables WHERE pubname = 'lease_changes'
DELETE FROM holders
DROP PUBLICATION lease_changes
ALTER TABLE holders SET LOGGED
ALTER TABLE leases SET LOGGED
SELECT relname, relpersistence FROM pg_class WHERE relname IN ('leases', 'leases_pkey', 'holders')
ALTER TABLE holders SET LOGGED
ALTER TABLE leases SET UNLOGGED
-- xmax
INSERT INTO leases VALUES ('a') RETURNING xmax = 0, xmax
INSERT INTO leases VALUES ('b'), ('a'), ('c') ON CONFLICT (name) DO UPDATE SET name = excluded.name RETURNING name, xmax = 0, leases.xmax::text::bigint > 0
WITH upsert AS (INSERT INTO leases AS l VALUES ('d'), ('a') ON CONFLICT (name) DO UPDATE SET name = l.name RETURNING *, (l.xmax <> 0) AS is_updated) SELECT * FROM upsert
-- information_schema
CREATE TABLE pairs (a int, b int, UNIQUE (a, b))
CREATE TABLE uses (x int, y int, FOREIGN KEY (x, y) REFERENCES pairs (b, a) MATCH FULL ON DELETE SET NULL ON UPDATE CASCADE)
CREATE SEQUENCE numbers AS smallint INCREMENT -2
CREATE VIEW ones AS SELECT 1 AS one
SELECT r::text FROM information_schema.referential_constraints r WHERE constraint_schema = 'variants'
SELECT column_name::text, position_in_unique_constraint::int FROM information_schema.key_column_usage WHERE table_name IN ('pairs', 'uses')
SELECT s::text FROM information_schema.sequences s WHERE sequence_schema = 'variants'
SELECT v::text FROM information_schema.views v WHERE table_schema = 'variants'
-- Fields of a composite type
CREATE TYPE spec AS (name text, priority int, tries int)
CREATE FUNCTION get_priority(value spec) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN value::text; END'
CREATE FUNCTION make_spec() RETURNS spec LANGUAGE sql AS $$SELECT * FROM json_populate_record(NULL::spec, '{"name": "a", "priority": 3, "rank": 4}')$$
SELECT get_priority(make_spec())
ALTER TYPE spec ALTER ATTRIBUTE priority TYPE smallint, DROP ATTRIBUTE tries, ADD ATTRIBUTE note varchar(3)
SELECT *, get_priority(make_spec()) FROM make_spec()
ALTER TYPE spec RENAME ATTRIBUTE priority TO rank
SELECT * FROM make_spec()
ALTER TYPE spec DROP ATTRIBUTE tries
ALTER TYPE spec DROP ATTRIBUTE IF EXISTS tries
ALTER TYPE spec ADD ATTRIBUTE name int
ALTER TYPE spec RENAME ATTRIBUTE rank TO name
ALTER TYPE missing ADD ATTRIBUTE name int
SELECT attname, attnum FROM pg_attribute WHERE attrelid = (SELECT oid FROM pg_class WHERE relname = 'spec') AND NOT attisdropped
-- Enum labels
CREATE TYPE stage AS ENUM ('new', 'sent', 'done')
CREATE TABLE stages (stage stage PRIMARY KEY)
INSERT INTO stages VALUES ('new'), ('sent'), ('done')
CREATE TABLE parcels (id int, stage stage DEFAULT 'sent' REFERENCES stages, history stage[], note text DEFAULT 'sent', CHECK (stage <> 'sent' OR id > 0))
CREATE UNIQUE INDEX one_sent ON parcels (id) WHERE stage = 'sent'
INSERT INTO parcels VALUES (1, 'sent', '{new,sent,NULL}'), (2, NULL, NULL)
ALTER TABLE parcels ADD next_stage stage DEFAULT 'sent'::stage
ALTER TYPE stage RENAME VALUE 'sent' TO 'it''s away'
ALTER TYPE stage RENAME VALUE 'sent' TO 'other'
ALTER TYPE stage RENAME VALUE 'new' TO 'done'
INSERT INTO parcels (id) VALUES (3)
INSERT INTO parcels (id) VALUES (1)
INSERT INTO parcels (id) VALUES (0)
SELECT * FROM parcels
SELECT array_agg(stage ORDER BY stage), count(*) FILTER (WHERE stage = 'it''s away') FROM stages
DELETE FROM stages WHERE stage = 'it''s away'
DO $$DECLARE one stage = 'new'; many stage[] = '{done,new}'; whole parcels = ROW(5, one, many, '', one); BEGIN ALTER TYPE stage RENAME VALUE 'new' TO 'open'; INSERT INTO parcels VALUES (4, one, many), (whole.id, whole.stage, whole.history); END$$
SELECT * FROM parcels WHERE stage = 'open'
-- A definition calls the overload that a query would.
CREATE FUNCTION sqrt(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0'
CREATE FUNCTION length(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 7'
CREATE TABLE roots (stored float8 GENERATED ALWAYS AS (sqrt(amount) + sqrt(amount::float8)) STORED, amount int CHECK (sqrt(amount) = 0), root int DEFAULT sqrt(4), exact int DEFAULT sqrt(4.0) + length(1) + length('a'))
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TRIGGER skip BEFORE INSERT ON roots FOR EACH ROW WHEN (sqrt(new.amount) > 0) EXECUTE FUNCTION skip_row()
CREATE FUNCTION echo(value int DEFAULT sqrt(4)) RETURNS int LANGUAGE sql AS 'SELECT value'
INSERT INTO roots (amount) VALUES (9) RETURNING *, echo()
ALTER TABLE roots ALTER exact TYPE bigint USING sqrt(exact)
PREPARE echo(int) AS SELECT $1, exact FROM roots; EXECUTE echo(sqrt(4))
DROP FUNCTION sqrt(int)
-- Row-level security
CREATE ROLE variants_clerk; CREATE ROLE variants_owner
GRANT ALL ON SCHEMA variants TO variants_clerk, variants_owner
SET ROLE variants_owner
CREATE TABLE secrets (id int PRIMARY KEY); INSERT INTO secrets VALUES (0), (1); CREATE VIEW owners_view AS SELECT * FROM secrets
CREATE TABLE links (id int REFERENCES secrets); GRANT ALL ON secrets, owners_view, links TO variants_clerk
ALTER TABLE secrets ENABLE ROW LEVEL SECURITY; ANALYZE secrets
PREPARE read_secrets AS SELECT * FROM secrets; EXECUTE read_secrets
SET ROLE variants_clerk
EXECUTE read_secrets
SELECT * FROM secrets WHERE id = 1
SELECT * FROM secrets WHERE 1 / id = 1 FOR UPDATE
SELECT count(*), max(id) FROM secrets
SELECT * FROM owners_view
CREATE VIEW clerks_view AS SELECT * FROM secrets; GRANT SELECT ON clerks_view TO variants_owner
INSERT INTO links VALUES (1)
SELECT * FROM links LEFT JOIN secrets s ON s.id = links.id FULL JOIN secrets t ON t.id = links.id WHERE NOT EXISTS (SELECT FROM secrets)
UPDATE secrets SET id = 2 WHERE id = 0 RETURNING *
WITH deleted AS (DELETE FROM secrets USING links WHERE 1 / secrets.id = 5 RETURNING 1) SELECT * FROM deleted
DELETE FROM secrets
INSERT INTO secrets VALUES (1) ON CONFLICT DO NOTHING
SELECT count(*) FROM pg_stats WHERE tablename = 'secrets'
ALTER TABLE secrets DISABLE ROW LEVEL SECURITY
SET row_security = off
SELECT * FROM secrets
RESET row_security; SET ROLE variants_owner
EXECUTE read_secrets
SELECT * FROM clerks_view
SELECT rowsecurity FROM pg_tables WHERE tablename = 'secrets'
ALTER TABLE secrets DISABLE ROW LEVEL SECURITY; SET ROLE variants_clerk
EXECUTE read_secrets
RESET ROLE
-- Clauses that are valid although nothing reads them.
CREATE TABLE unread (a int CONSTRAINT required NOT NULL CHECK (a > 0) NO INHERIT, b int) WITH (toast.autovacuum_enabled = off); CREATE VIEW unread_view AS SELECT 1
UPDATE unread SET (a, b) = (a + 1, b - 1); ALTER VIEW unread_view RESET (security_barrier); DROP TABLE unread; DROP VIEW unread_view
-- With partitions.
CREATE ROLE variants_reader; CREATE DOMAIN zone_name text NOT NULL DEFAULT 'north'
CREATE TABLE zones (id int, name zone_name, tags int[]) PARTITION BY RANGE (id); CREATE INDEX ON zones USING gin (tags); CREATE INDEX ON zones USING hash (name)
CREATE TABLE zones_low PARTITION OF zones FOR VALUES FROM (0) TO (50); CREATE TABLE zones_high (LIKE zones_low INCLUDING ALL); ALTER TABLE zones ATTACH PARTITION zones_high DEFAULT
INSERT INTO zones (id, tags) SELECT i, ARRAY[i % 40, 99] FROM generate_series(0, 99) i
INSERT INTO zones VALUES (70, NULL)
UPDATE zones SET id = id + 100 WHERE id = 7
SELECT id, name::text FROM zones WHERE tags @> '{7}' ORDER BY id
SELECT count(*) FROM pg_indexes WHERE tablename = 'zones_high'
ALTER TABLE zones ENABLE ROW LEVEL SECURITY; GRANT ALL ON zones, zones_low TO variants_reader; GRANT USAGE ON SCHEMA variants TO variants_reader; SET ROLE variants_reader
SELECT (SELECT count(*) FROM zones), (SELECT count(*) FROM zones_low)
INSERT INTO zones VALUES (1)
UPDATE zones SET id = 1
DELETE FROM zones WHERE id = 1
RESET ROLE; DROP TABLE zones; DROP DOMAIN zone_name
CREATE TABLE tagged (tags int[]); CREATE INDEX ON tagged USING gin (tags) WITH (fastupdate = off, gin_pending_list_limit = 64)
-- A column is dropped with a check and an index that have qualified calls.
CREATE FUNCTION is_small(size int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT size < 5'
CREATE EXTENSION pgcrypto
CREATE TABLE boxes (id int, size int CHECK (is_small(size)), label text)
CREATE INDEX ON boxes (variants.digest(label, 'md5'))
ALTER TABLE boxes DROP size
ALTER TABLE boxes DROP label
INSERT INTO boxes VALUES (1) RETURNING *
DROP TABLE boxes; DROP EXTENSION pgcrypto; DROP SCHEMA variants CASCADE; DROP ROLE variants_clerk, variants_owner, variants_reader
