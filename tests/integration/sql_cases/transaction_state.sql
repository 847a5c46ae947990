-- A timestamptz literal is read when its statement is prepared.
CREATE TABLE pickups (due timestamptz)
SET TimeZone = 'Europe/Berlin'
PREPARE in_berlin AS SELECT timestamptz '2026-05-04 09:00', '{2026-01-01}'::timestamptz[], '2026-05-04'::text::timestamptz
SET TimeZone = 'Asia/Tokyo'
PREPARE in_tokyo AS SELECT timestamptz '2026-05-04 09:00', '{2026-01-01}'::timestamptz[], '2026-05-04'::text::timestamptz
EXECUTE in_berlin
CREATE INDEX ON pickups (due)
EXECUTE in_berlin
RESET TimeZone
EXECUTE in_tokyo
SELECT due FROM pickups WHERE due IS NULL AND due + '1 day' > 'soon' ORDER BY 1
-- A new enum label is usable after the commit.
CREATE TYPE stage AS ENUM ('placed'); CREATE TABLE stages (stage stage)
ALTER TYPE stage ADD VALUE 'packed'; INSERT INTO stages VALUES ('packed')
ALTER TYPE stage ADD VALUE 'packed'; SELECT '{packed}'::text::stage[]
ALTER TYPE stage ADD VALUE 'packed'; ALTER TABLE stages ALTER stage SET DEFAULT 'packed'
ALTER TYPE stage ADD VALUE 'packed'; SELECT enum_range(NULL::stage)
ALTER TYPE stage ADD VALUE 'packed'; SELECT enum_last(NULL::stage)
ALTER TYPE stage ADD VALUE 'packed'; SELECT enum_first(NULL::stage), 'placed'::stage
SELECT 'packed'::stage
-- DDL cannot discard a deferred check.
CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1), (2)
CREATE TABLE vans (depot_id int CONSTRAINT van_depot REFERENCES depots DEFERRABLE INITIALLY DEFERRED)
INSERT INTO vans VALUES (404); ALTER TABLE vans DROP CONSTRAINT van_depot
INSERT INTO vans VALUES (1); ALTER TABLE vans ADD note text
INSERT INTO vans VALUES (404); TRUNCATE vans
INSERT INTO vans VALUES (NULL); DROP TABLE vans
INSERT INTO vans VALUES (1); CREATE INDEX ON vans (depot_id)
DELETE FROM depots WHERE id = 2; ALTER TABLE vans DROP CONSTRAINT van_depot
DELETE FROM depots WHERE id = 2; SET CONSTRAINTS ALL DEFERRED; DROP TABLE depots CASCADE
INSERT INTO vans VALUES (1); SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE vans ADD note text
BEGIN; SAVEPOINT s; INSERT INTO vans VALUES (404); ROLLBACK TO s; ALTER TABLE vans DROP note; COMMIT
-- A foreign key has the privileges of each table's owner.
CREATE ROLE depot_owner; ALTER TABLE depots OWNER TO depot_owner; ALTER TABLE vans OWNER TO depot_owner
INSERT INTO vans VALUES (1)
REVOKE UPDATE ON depots FROM depot_owner; INSERT INTO vans VALUES (1)
REVOKE SELECT ON depots FROM depot_owner; INSERT INTO vans VALUES (1)
REVOKE SELECT ON vans FROM depot_owner; DELETE FROM depots WHERE id = 2
ALTER TABLE vans DROP CONSTRAINT van_depot, ADD CONSTRAINT van_depot FOREIGN KEY (depot_id) REFERENCES depots ON DELETE CASCADE
REVOKE DELETE ON vans FROM depot_owner; DELETE FROM depots
ALTER TABLE vans DROP CONSTRAINT van_depot, ADD FOREIGN KEY (depot_id) REFERENCES depots ON DELETE SET NULL (depot_id, depot_id)
REVOKE DELETE ON vans FROM depot_owner; DELETE FROM depots
TABLE vans
