CREATE TYPE status AS ENUM ('new', 'paid', 'in transit', 'done')
CREATE TYPE status AS ENUM ()
CREATE TABLE status ()
CREATE TYPE repeated AS ENUM ('a', 'a')
CREATE TYPE long_label AS ENUM ('0123456789012345678901234567890123456789012345678901234567890123')
CREATE SCHEMA hidden
CREATE TYPE hidden."Size" AS ENUM ('S', '', 'NULL', 'L')
CREATE TABLE et (id int PRIMARY KEY, state status NOT NULL DEFAULT 'new'::status, history status[], size hidden."Size" UNIQUE, CHECK (state <> 'done'::status OR id > 1))
CREATE INDEX ON et (state)
CREATE INDEX et_open ON et (id) WHERE state < 'in transit'::status
INSERT INTO et VALUES (1, DEFAULT, '{}', 'L'), (2, 'done', '{new,"in transit",NULL}', ''), (3, 'paid', ARRAY['new']::status[], NULL)
INSERT INTO et VALUES (4, 'lost')
INSERT INTO et VALUES (4, 'new'::text)
INSERT INTO et VALUES (4, 'new', '{lost}')
INSERT INTO et VALUES (4, 'new', NULL, 'L')
INSERT INTO et VALUES ($1, $2, $3)
UPDATE et SET state = 'done'
-- Operators, casts and functions
SELECT * FROM et
SELECT array_agg(state ORDER BY state), min(state), max(size), count(DISTINCT state), array_agg(size ORDER BY size DESC) FROM et
SELECT id, state > 'new', state IN ('new', 'done'), state = ANY (history), greatest(state, 'paid'), nullif(state, 'new'), coalesce(size, 'NULL'), state BETWEEN 'paid' AND 'done' FROM et
SELECT state::text, state::text::status, state || '!', history::text[], history || state, history @> '{new}', array_position(history, 'new'), to_jsonb(et), format('%s %L', state, size), concat(state), ROW(state)::text, array_to_string(history, '/') FROM et
SELECT CASE state WHEN 'new' THEN 'paid' ELSE state END, unnest(history) FROM et
SELECT state FROM et UNION SELECT 'in transit'
SELECT state, count(*) FROM et a JOIN et b USING (state) GROUP BY state
SELECT state = size FROM et
SELECT state = 'new'::text FROM et
SELECT state::int FROM et
SELECT state LIKE 'n%' FROM et
SELECT 'a' = 'a', NULL < NULL, max('a')
SELECT 'new'::status(3)
SELECT 'S'::"Size"
SELECT enum_first(NULL::status), enum_last(NULL::status), enum_range(NULL::hidden."Size"), enum_range('paid'::status, NULL), enum_range(NULL, 'paid'::status), enum_range('done'::status, 'new')
SELECT pg_typeof(state), pg_typeof(history), pg_typeof(size), 'status'::regtype, 'hidden."Size"[]'::regtype, to_regtype('absent'), 'double precision'::regtype FROM et
-- ADD VALUE
ALTER TYPE status ADD VALUE 'draft' BEFORE 'new'
ALTER TYPE status ADD VALUE 'quote' BEFORE 'draft'
ALTER TYPE status ADD VALUE 'packed' AFTER 'paid'
ALTER TYPE status ADD VALUE 'picked' AFTER 'paid'
ALTER TYPE status ADD VALUE 'lost'
ALTER TYPE status ADD VALUE 'lost'
ALTER TYPE status ADD VALUE IF NOT EXISTS 'lost'
ALTER TYPE status ADD VALUE 'found' AFTER 'absent'
ALTER TYPE hidden."Size" ADD VALUE 'M' AFTER ''
INSERT INTO et SELECT 10 + n, state FROM unnest(enum_range(NULL::status)) WITH ORDINALITY s (state, n)
SELECT ARRAY(SELECT state FROM et WHERE state > 'draft' ORDER BY state LIMIT 7), enum_range(NULL::hidden."Size")
SELECT id FROM et WHERE state = 'picked'
-- Catalogs
SELECT array_agg(enumlabel ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = 'status'::regtype
SELECT typname, typtype, typcategory, typlen, typnamespace::regnamespace, typelem::regtype, typarray::regtype, pg_type_is_visible(oid) FROM pg_type WHERE typname ~ '^_?(status|Size)$'
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'et'::regclass AND attnum > 0
SELECT data_type::text, udt_schema::text, udt_name::text FROM information_schema.columns WHERE table_name = 'et'
-- Dependent objects
CREATE VIEW ev AS SELECT id, 'paid'::status::text AS label FROM et WHERE state = ANY ('{paid}'::status[])
SET search_path = hidden
INSERT INTO public.et (id, size) VALUES (30, 'S'::"Size") RETURNING *
SELECT * FROM public.ev
RESET search_path
DROP TYPE status
ALTER TYPE status RENAME TO old_status
CREATE TYPE status AS ENUM ('done', 'paid', 'new')
INSERT INTO et (id) VALUES (31) RETURNING pg_typeof(state)
SELECT * FROM ev
CREATE TABLE eu AS SELECT state FROM et WHERE id < 10
ALTER TABLE eu ALTER state TYPE status
ALTER TABLE eu ALTER state TYPE status USING state::text::status, ADD PRIMARY KEY (state)
SELECT ARRAY(SELECT state FROM eu ORDER BY 1)
DROP TYPE old_status CASCADE
SELECT * FROM et
SELECT * FROM ev
DROP SCHEMA hidden CASCADE
SELECT attnum, attisdropped FROM pg_attribute WHERE attrelid = 'et'::regclass AND attnum > 0
DROP TABLE et, eu
DROP TYPE IF EXISTS absent, status
DROP TYPE status
