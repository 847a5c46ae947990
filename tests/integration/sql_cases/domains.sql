CREATE DOMAIN weight AS numeric(6, 2) DEFAULT 1 CHECK (VALUE > 0) CONSTRAINT light CHECK (VALUE < 100)
CREATE DOMAIN code varchar(3) NOT NULL
CREATE DOMAIN reference AS text
CREATE DOMAIN weight AS int
CREATE TABLE weight (a int)
CREATE DOMAIN bad AS int NULL NOT NULL
CREATE DOMAIN bad AS int UNIQUE
CREATE DOMAIN bad AS int CHECK (other > 0)
CREATE DOMAIN bad AS int DEFAULT 'a'
SELECT '1.234'::weight::text, NULL::weight IS NULL, 'abcd'::code::text, length('a'::reference), cardinality('{a}'::reference[])
SELECT (n * 30)::weight::text FROM generate_series(1, 3) n
SELECT (n * 30)::weight FROM generate_series(1, 4) n
SELECT 0::weight
SELECT NULL::code
CREATE TABLE loads (code code PRIMARY KEY, net weight, gross weight DEFAULT 2, note reference)
INSERT INTO loads (code) VALUES ('a') RETURNING loads::text
INSERT INTO loads (code, net) VALUES ('b', 0)
INSERT INTO loads (code) VALUES ('long')
INSERT INTO loads (net) VALUES (1)
UPDATE loads SET gross = gross + 98
ALTER TABLE loads DROP CONSTRAINT light
ALTER TABLE loads DROP CONSTRAINT IF EXISTS light, ADD CONSTRAINT light CHECK (net < 50)
ALTER TABLE loads DROP CONSTRAINT light
ALTER TABLE loads RENAME net TO tare
UPDATE loads SET tare = 100
ALTER TABLE loads ALTER gross DROP DEFAULT, ADD extra weight
INSERT INTO loads (code) VALUES ('c') RETURNING loads::text
ALTER TABLE loads ADD second code
ALTER TABLE loads ADD second weight DEFAULT -1
SELECT attname, format_type(atttypid, atttypmod), atthasdef FROM pg_attribute WHERE attrelid = 'loads'::regclass AND attnum > 0
SELECT conname FROM pg_constraint WHERE conrelid = 'loads'::regclass AND contype = 'c'
SELECT conname, lower(pg_get_constraintdef(oid)) FROM pg_constraint WHERE contypid = 'weight'::regtype
SELECT typname, typtype, format_type(typbasetype, typtypmod), typnotnull, typdefault FROM pg_type WHERE typname IN ('weight', 'code')
SELECT column_name::text, data_type::text, domain_name::text FROM information_schema.columns WHERE table_name = 'loads'
CREATE TABLE copies (LIKE loads)
INSERT INTO copies (code) VALUES ('a') RETURNING copies::text
INSERT INTO copies (code, extra) VALUES ('a', 0)
ALTER TABLE copies ALTER extra TYPE int
INSERT INTO copies (code, extra) VALUES ('b', 0), ('c', DEFAULT) RETURNING extra
ALTER TABLE copies ALTER extra TYPE weight
CREATE FUNCTION shout(note reference) RETURNS reference LANGUAGE sql AS 'SELECT upper(note)'
SELECT shout('a')::text
DROP FUNCTION shout(reference)
COMMENT ON DOMAIN weight IS 'kilograms'; ALTER DOMAIN weight OWNER TO CURRENT_USER
SELECT obj_description('weight'::regtype, 'pg_type')
DROP DOMAIN weight
DROP DOMAIN loads
DROP DOMAIN missing
DROP DOMAIN IF EXISTS missing
DROP DOMAIN weight CASCADE
SELECT loads::text FROM loads
DROP TABLE loads, copies; DROP TYPE code, reference
