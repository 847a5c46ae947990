CREATE TABLE tr (id int PRIMARY KEY, unused int, name varchar(5), price numeric(6,2), total numeric GENERATED ALWAYS AS (price * 2) STORED CHECK (total < 1000))
ALTER TABLE tr DROP unused
CREATE TABLE tr_log (id serial, line text)
-- tr_take returns the lines since its previous call, in their order.
CREATE FUNCTION tr_take() RETURNS text[] LANGUAGE sql AS 'WITH taken AS (DELETE FROM tr_log RETURNING *) SELECT array_agg(line ORDER BY id) FROM taken'
CREATE FUNCTION tr_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO tr_log (line) VALUES (concat_ws(' ', tg_name, tg_when, tg_level, tg_op, tg_table_schema, tg_table_name, tg_relid::regclass, tg_nargs, tg_argv[0], OLD, NEW, pg_trigger_depth())); RETURN CASE tg_op WHEN 'DELETE' THEN OLD ELSE NEW END; END $$
CREATE FUNCTION tr_edit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CASE NEW.name WHEN 'skip' THEN RETURN NULL; WHEN 'old' THEN RETURN OLD; WHEN 'move' THEN NEW.id := NEW.id + 100; WHEN 'long' THEN NEW.name := 'too long'; WHEN 'row' THEN RETURN ROW(NEW.id, 'x'::varchar(5), 1.239::numeric(6,2), 0.0); WHEN 'short' THEN RETURN ROW(1); WHEN 'int' THEN RETURN 1; WHEN 'dear' THEN NEW.price := 900; WHEN 'null' THEN NEW.id := NULL; ELSE NEW.price := NEW.price + 0.004 + 1; END CASE; RETURN NEW; END $$
CREATE FUNCTION tr_is_positive(number int) RETURNS bool LANGUAGE sql AS 'SELECT number > 0'
SELECT tr_note()
CREATE TRIGGER a BEFORE INSERT ON tr EXECUTE FUNCTION tr_missing()
CREATE TRIGGER a BEFORE INSERT ON tr EXECUTE FUNCTION tr_take()
CREATE TRIGGER a BEFORE INSERT ON tr_missing EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE INSERT ON tr_pkey EXECUTE FUNCTION tr_note()
CREATE TRIGGER a INSTEAD OF INSERT ON tr FOR EACH ROW EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE TRUNCATE ON tr FOR EACH ROW EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE UPDATE OF missing ON tr EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE UPDATE OF id, id ON tr EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE UPDATE ON tr WHEN (NEW.id > 0) EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE INSERT ON tr FOR EACH ROW WHEN (OLD.id > 0) EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE DELETE ON tr FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE UPDATE ON tr FOR EACH ROW WHEN (NEW.total > 0) EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE UPDATE ON tr FOR EACH ROW WHEN (id > 0) EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE UPDATE ON tr FOR EACH ROW WHEN (NEW.id) EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE UPDATE ON tr FOR EACH ROW WHEN (NEW.id = (SELECT 1)) EXECUTE FUNCTION tr_note()
-- BEFORE ROW triggers replace or skip the row, before generated columns and constraints.
CREATE TRIGGER edit BEFORE INSERT OR UPDATE ON tr FOR EACH ROW EXECUTE FUNCTION tr_edit()
CREATE TRIGGER edit BEFORE INSERT ON tr EXECUTE FUNCTION tr_edit()
INSERT INTO tr VALUES (1, 'a', 1), (2, 'skip', 2), (3, 'move', 3), (4, 'row', 4), (5, 'old', 5) RETURNING *
INSERT INTO tr VALUES (6, 'long', 1)
INSERT INTO tr VALUES (6, 'short', 1)
INSERT INTO tr VALUES (6, 'int', 1)
INSERT INTO tr VALUES (6, 'dear', 1)
INSERT INTO tr VALUES (6, 'null', 1)
UPDATE tr SET name = 'b' RETURNING *
UPDATE tr SET name = 'skip' WHERE id = 1 RETURNING *
UPDATE tr SET name = 'old' WHERE id = 1 RETURNING *
UPDATE tr SET name = 'move' WHERE id = 4 RETURNING *
INSERT INTO tr VALUES (1, 'c', 5) ON CONFLICT (id) DO UPDATE SET price = excluded.price RETURNING *
TABLE tr
DROP TRIGGER edit ON tr
DROP TRIGGER edit ON tr
DROP TRIGGER IF EXISTS edit ON tr
DROP TRIGGER IF EXISTS edit ON tr_missing
-- The order of firing.
CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON tr EXECUTE FUNCTION tr_note()
CREATE TRIGGER c AFTER INSERT OR UPDATE OR DELETE ON tr FOR EACH ROW EXECUTE PROCEDURE tr_note('it''s', 2)
CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON tr FOR EACH ROW EXECUTE FUNCTION tr_note()
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON tr EXECUTE FUNCTION tr_note()
TRUNCATE tr; INSERT INTO tr VALUES (1, 'a', 1), (2, 'b', 2); SELECT tr_take()
UPDATE tr SET price = price + 1 WHERE id = 1; SELECT tr_take()
UPDATE tr SET price = 0 WHERE false; SELECT tr_take()
INSERT INTO tr VALUES (2), (3) ON CONFLICT (id) DO UPDATE SET name = 'new'; SELECT tr_take()
INSERT INTO tr VALUES (3) ON CONFLICT DO NOTHING; SELECT tr_take()
WITH gone AS (DELETE FROM tr WHERE id = 3 RETURNING *) INSERT INTO tr SELECT id + 1 FROM gone; SELECT unnest(tr_take())
SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true), tgname, tgtype, tgenabled, tgnargs, tgargs, tgattr, tgisinternal, tgfoid::regproc FROM pg_trigger WHERE tgrelid = 'tr'::regclass
SELECT trigger_name::text, event_manipulation::text, action_order::int, action_statement::text, action_orientation::text, action_timing::text FROM information_schema.triggers WHERE event_object_table = 'tr'
SELECT relhastriggers FROM pg_class WHERE relname = 'tr'
-- States and session_replication_role.
ALTER TABLE tr DISABLE TRIGGER a, ENABLE REPLICA TRIGGER b, ENABLE ALWAYS TRIGGER c
ALTER TABLE tr DISABLE TRIGGER missing
DELETE FROM tr WHERE id = 4; SELECT tr_take()
SET LOCAL session_replication_role = replica; INSERT INTO tr VALUES (4); SELECT tr_take()
ALTER TABLE tr DISABLE TRIGGER ALL; DELETE FROM tr WHERE id = 4; SELECT tr_take()
ALTER TABLE tr ENABLE TRIGGER USER; SELECT tgenabled FROM pg_trigger WHERE tgrelid = 'tr'::regclass
ALTER TRIGGER a ON tr RENAME TO b
ALTER TRIGGER a ON tr RENAME TO e
COMMENT ON TRIGGER e ON tr IS 'first'; SELECT obj_description(oid, 'pg_trigger') FROM pg_trigger WHERE tgrelid = 'tr'::regclass
COMMENT ON TRIGGER a ON tr IS 'first'
DROP TRIGGER b ON tr; DROP TRIGGER d ON tr; DROP TRIGGER e ON tr
-- WHEN, UPDATE OF and their dependencies.
CREATE OR REPLACE TRIGGER c AFTER UPDATE OF name, total ON tr FOR EACH ROW WHEN (OLD.price IS DISTINCT FROM NEW.price AND tr_is_positive(NEW.id)) EXECUTE FUNCTION tr_note()
CREATE TRIGGER whole AFTER UPDATE ON tr FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION tr_note()
CREATE TRIGGER bare AFTER UPDATE ON tr FOR EACH ROW WHEN (OLD = NEW) EXECUTE FUNCTION tr_note()
UPDATE tr SET name = name WHERE id = 1; SELECT tr_take()
UPDATE tr SET price = 7 WHERE id = 1; SELECT tr_take()
ALTER TABLE tr RENAME price TO cost; SELECT pg_get_triggerdef(oid), pg_get_triggerdef(oid, true) FROM pg_trigger WHERE tgrelid = 'tr'::regclass AND tgname = 'c'
ALTER TABLE tr ADD extra int DEFAULT 5; UPDATE tr SET cost = 8 WHERE id = 1; SELECT tr_take()
ALTER TABLE tr ALTER name TYPE text
ALTER TABLE tr DROP name
DROP FUNCTION tr_note
DROP FUNCTION tr_is_positive
ALTER TABLE tr DROP name CASCADE; SELECT tgname FROM pg_trigger WHERE tgrelid = 'tr'::regclass
DROP TRIGGER whole ON tr; DROP TRIGGER bare ON tr
CREATE TYPE tr_mood AS ENUM ('calm'); CREATE TRIGGER typed AFTER UPDATE ON tr FOR EACH ROW WHEN (NEW.id::text <> 'calm'::tr_mood::text) EXECUTE FUNCTION tr_note()
ALTER TYPE tr_mood RENAME TO tr_state; UPDATE tr SET cost = 1 WHERE id = 1; SELECT tr_take()
DROP TYPE tr_state
DROP TYPE tr_state CASCADE; SELECT count(*) FROM pg_trigger WHERE tgrelid = 'tr'::regclass
-- Referential actions.
CREATE TABLE tr_child (id int PRIMARY KEY, parent_id int REFERENCES tr ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO tr_child VALUES (1, 1), (2, 2)
CREATE TRIGGER a BEFORE UPDATE OR DELETE ON tr_child EXECUTE FUNCTION tr_note(); CREATE TRIGGER b BEFORE UPDATE OR DELETE ON tr_child FOR EACH ROW EXECUTE FUNCTION tr_note(); CREATE TRIGGER c AFTER UPDATE OF parent_id OR DELETE ON tr_child FOR EACH ROW EXECUTE FUNCTION tr_note(); CREATE TRIGGER d AFTER UPDATE OR DELETE ON tr_child EXECUTE FUNCTION tr_note()
UPDATE tr SET id = 9 WHERE id = 1; SELECT tr_take()
DELETE FROM tr; SELECT unnest(tr_take())
CREATE FUNCTION tr_clear() RETURNS int LANGUAGE sql AS 'DELETE FROM tr; SELECT 1'; INSERT INTO tr VALUES (1); INSERT INTO tr_child VALUES (1, 1) RETURNING tr_clear(); DROP FUNCTION tr_clear; SELECT tr_take() IS NULL
SET LOCAL session_replication_role = replica; INSERT INTO tr_child VALUES (3, 3)
DROP TABLE tr_child
-- Constraint triggers.
CREATE FUNCTION tr_check() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF (SELECT sum(cost) FROM tr) <> 0 THEN RAISE check_violation; END IF; RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON tr INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tr_check()
CREATE CONSTRAINT TRIGGER noted AFTER INSERT ON tr DEFERRABLE FOR EACH ROW EXECUTE FUNCTION tr_note()
SELECT conname, condeferrable, condeferred, conkey, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'tr'::regclass AND contype = 't'
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'tr'::regclass
INSERT INTO tr VALUES (1, 1)
INSERT INTO tr VALUES (1, 1); INSERT INTO tr VALUES (2, -1); SELECT tr_take()
BEGIN; SET CONSTRAINTS noted DEFERRED; INSERT INTO tr VALUES (3, 0); SAVEPOINT s; INSERT INTO tr VALUES (4, 0); SELECT tr_take()
SET CONSTRAINTS ALL IMMEDIATE; SELECT tr_take()
ROLLBACK TO s; INSERT INTO tr VALUES (5, 0); SELECT tr_take()
COMMIT; SELECT tr_take()
BEGIN; INSERT INTO tr VALUES (6, 1)
COMMIT
INSERT INTO tr VALUES (6, 0); TRUNCATE tr
INSERT INTO tr VALUES (6, 0); ALTER TABLE tr ADD more int
INSERT INTO tr VALUES (6, 1); DROP TRIGGER balanced ON tr
SELECT id FROM tr
DROP FUNCTION tr_note CASCADE; SELECT count(*) FROM pg_trigger WHERE tgrelid = 'tr'::regclass
-- A trigger that writes its own table.
CREATE FUNCTION tr_touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF pg_trigger_depth() < tg_argv[0]::int THEN UPDATE tr SET extra = extra + 1 WHERE id = OLD.id; END IF; RETURN NEW; END $$
CREATE TRIGGER touch BEFORE UPDATE ON tr FOR EACH ROW EXECUTE FUNCTION tr_touch(2); UPDATE tr SET cost = 1
CREATE TRIGGER touch AFTER UPDATE ON tr FOR EACH ROW EXECUTE FUNCTION tr_touch(3); UPDATE tr SET cost = 1; TABLE tr
CREATE OR REPLACE TRIGGER touch AFTER UPDATE ON tr FOR EACH ROW EXECUTE FUNCTION tr_touch(1000000); UPDATE tr SET cost = 1
CREATE FUNCTION tr_alter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ALTER TABLE tr ADD more int; RETURN NEW; END $$
CREATE TRIGGER change BEFORE INSERT ON tr FOR EACH ROW EXECUTE FUNCTION tr_alter(); INSERT INTO tr VALUES (7)
-- Roles.
CREATE ROLE tr_user; GRANT ALL ON tr_log TO tr_user; GRANT INSERT ON tr TO tr_user
SET LOCAL ROLE tr_user; CREATE TRIGGER a AFTER INSERT ON tr EXECUTE FUNCTION tr_check()
SET LOCAL ROLE tr_user; DROP TRIGGER touch ON tr
SET LOCAL ROLE tr_user; ALTER TABLE tr DISABLE TRIGGER touch
SET LOCAL ROLE tr_user; SET session_replication_role = replica
SET LOCAL ROLE tr_user; ALTER ROLE tr_user SET session_replication_role = replica
DROP TABLE tr, tr_log; DROP ROLE tr_user; DROP FUNCTION tr_take, tr_edit, tr_is_positive, tr_check, tr_touch, tr_alter
