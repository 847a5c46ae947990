CREATE SCHEMA defaults; SET search_path = defaults
CREATE FUNCTION get_label() RETURNS text LANGUAGE sql AS $$SELECT 'open'$$
CREATE TYPE stage AS ENUM ('open'); CREATE SEQUENCE numbers
CREATE FUNCTION echo(label text = get_label() || 'open'::stage::text || nextval('numbers')) RETURNS text LANGUAGE sql AS 'SELECT label'
CREATE FUNCTION echo_twice(label text = echo() || 'open'::stage::text || ' defaults.get_label(') RETURNS text LANGUAGE sql AS 'SELECT label || label'
CREATE TABLE notes (id int, body text DEFAULT echo_twice() || 'open'::stage::text || nextval('numbers')); CREATE VIEW echoes AS SELECT echo('a')
DROP FUNCTION get_label
DROP TYPE stage
DROP SEQUENCE numbers
SELECT count(*) FROM pg_depend WHERE objid = 'echo'::regproc::oid AND refobjid IN ('get_label'::regproc::oid, 'numbers'::regclass::oid)
ALTER TYPE stage RENAME TO phase
ALTER SEQUENCE numbers RENAME TO counter
SELECT echo(), echo_twice()
ALTER FUNCTION get_label RENAME TO get_name
INSERT INTO notes VALUES (1) RETURNING body
BEGIN; DROP FUNCTION get_name CASCADE; INSERT INTO notes VALUES (2) RETURNING body
SELECT to_regproc('echo')::text, to_regproc('echo_twice')::text, to_regclass('echoes')::text
ROLLBACK
BEGIN; DROP TYPE phase CASCADE; SELECT to_regproc('echo')::text, to_regproc('get_name')::text, to_regclass('echoes')::text
ROLLBACK
BEGIN; DROP SEQUENCE counter CASCADE; SELECT to_regproc('echo_twice')::text, to_regproc('get_name')::text
ROLLBACK
DROP VIEW echoes; DROP TABLE notes; DROP FUNCTION get_name, echo, echo_twice
-- An owned sequence.
CREATE TABLE items (id serial); CREATE FUNCTION next_id(id bigint = nextval('items_id_seq')) RETURNS bigint LANGUAGE sql AS 'SELECT id'
DROP TABLE items
ALTER TABLE items DROP id
DROP TABLE items CASCADE; SELECT to_regproc('next_id')::text
-- Defaults that call each other.
CREATE FUNCTION ping(n int = 1) RETURNS int LANGUAGE sql AS 'SELECT n'; CREATE FUNCTION pong(n int = ping(2)) RETURNS int LANGUAGE sql AS 'SELECT n'
CREATE OR REPLACE FUNCTION ping(n int = pong(3) + ping(4)) RETURNS int LANGUAGE sql AS 'SELECT n'
ALTER FUNCTION ping RENAME TO echo; SELECT echo(), pong()
DROP FUNCTION pong
DROP FUNCTION pong CASCADE; SELECT to_regproc('echo')::text
CREATE EXTENSION "uuid-ossp"; CREATE FUNCTION make_id(id uuid = uuid_generate_v4()) RETURNS uuid LANGUAGE sql AS 'SELECT id'
DROP EXTENSION "uuid-ossp"
DROP EXTENSION "uuid-ossp" CASCADE; SELECT to_regproc('make_id')::text
DROP SCHEMA defaults CASCADE; RESET search_path
