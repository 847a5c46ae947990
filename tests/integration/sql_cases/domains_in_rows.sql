CREATE DOMAIN weight AS int CHECK (VALUE > 0)
CREATE DOMAIN code text NOT NULL
CREATE TABLE loads (removed int, code code, net weight); ALTER TABLE loads DROP removed
INSERT INTO loads SELECT * FROM json_populate_recordset(NULL::loads, '[{"code": "a", "net": 1}, {"code": "b"}]')
SELECT json_populate_record(NULL::loads, '{"code": "a", "net": 0}')::text
SELECT jsonb_populate_record(NULL::loads, '{"net": 1}')::text
SELECT jsonb_populate_record(loads, '{"net": 2}')::text FROM loads
SELECT count(*) FROM jsonb_populate_recordset(NULL::loads, '[{"code": "a"}, {"code": null}]')
SELECT count(jsonb_populate_record(NULL::loads, jsonb_build_object('code', 'a', 'net', 30000 - n))) FROM generate_series(1, 30000) n
DO $$DECLARE r loads%ROWTYPE; BEGIN r.net := 1; r.code := 'a'; END$$
DO $$DECLARE r loads%ROWTYPE; BEGIN r.net := 0; END$$
DO $$DECLARE r loads; BEGIN r.code := NULL; END$$
DO $$DECLARE r loads%ROWTYPE; BEGIN r := ROW('a', 0); END$$
DO $$DECLARE r loads%ROWTYPE; BEGIN SELECT 'a', 0 INTO r; END$$
DO $$DECLARE r loads%ROWTYPE; BEGIN SELECT 0 INTO r.net; END$$
DO $$DECLARE r loads%ROWTYPE; BEGIN SELECT * INTO r FROM loads WHERE false; FOR r IN SELECT * FROM loads LOOP END LOOP; END$$
CREATE FUNCTION make_load(n int) RETURNS loads LANGUAGE sql AS $$SELECT 'a'::code, n::weight$$
SELECT make_load(1)::text
SELECT make_load(0)::text
CREATE FUNCTION list_loads() RETURNS SETOF loads LANGUAGE plpgsql AS $$DECLARE r loads; BEGIN r.net := 5; RETURN NEXT r; RETURN QUERY SELECT * FROM loads; END$$
SELECT l::text FROM list_loads() l
CREATE FUNCTION reduce_net() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.net := NEW.net - 1; RETURN NEW; END$$
CREATE TRIGGER reduce BEFORE INSERT ON loads FOR EACH ROW EXECUTE FUNCTION reduce_net()
INSERT INTO loads VALUES ('c', 2) RETURNING loads::text
INSERT INTO loads VALUES ('c', 1)
DO $$DECLARE r loads%ROWTYPE; BEGIN r := ROW(NULL, NULL); END$$
DO $$DECLARE r loads%ROWTYPE; BEGIN SELECT NULL::text, NULL::int INTO r; END$$
-- A trigger does not see an invalid value.
CREATE OR REPLACE FUNCTION reduce_net() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.net := 1; NEW.code := 'z'; RETURN NEW; END$$
CREATE TRIGGER correct BEFORE UPDATE ON loads FOR EACH ROW EXECUTE FUNCTION reduce_net()
INSERT INTO loads VALUES ('d', 0)
INSERT INTO loads (net) VALUES (1)
UPDATE loads SET net = 0
-- A column of the domain is trusted, also after an outer join.
DO $$DECLARE r loads; BEGIN SELECT l.* INTO r FROM (SELECT) s LEFT JOIN loads l ON false; FOR r IN SELECT l.code, 1 FROM (SELECT) s LEFT JOIN loads l ON false LOOP END LOOP; END$$
CREATE OR REPLACE FUNCTION make_load(n int) RETURNS loads LANGUAGE sql AS $$SELECT l.* FROM (SELECT) s LEFT JOIN loads l ON false$$
CREATE OR REPLACE FUNCTION list_loads() RETURNS SETOF loads LANGUAGE plpgsql AS $$BEGIN RETURN QUERY SELECT l.* FROM (SELECT) s LEFT JOIN loads l ON false; END$$
SELECT make_load(1)::text, list_loads()::text
DROP FUNCTION make_load, list_loads; DROP TABLE loads; DROP FUNCTION reduce_net; DROP DOMAIN weight, code
