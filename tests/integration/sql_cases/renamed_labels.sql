CREATE TYPE stage AS ENUM ('new'); CREATE TABLE parcels (stage stage)
DO $$DECLARE items parcels[] = ARRAY[ROW('new')::parcels]; BEGIN ALTER TYPE stage RENAME VALUE 'new' TO 'open'; INSERT INTO parcels VALUES ((items[1]).stage); END$$
SELECT count(*) FROM parcels WHERE stage = 'open'
CREATE FUNCTION rename_label() RETURNS text LANGUAGE plpgsql AS $$DECLARE items parcels[] = ARRAY[ROW('open')::parcels]; label stage = 'open'; BEGIN ALTER TYPE stage RENAME VALUE 'open' TO 'sent'; RETURN concat((items[1]).stage = 'sent', label = 'sent', label, items); END$$
SELECT rename_label()
-- A rollback restores the old name.
DO $$DECLARE items parcels[]; BEGIN BEGIN ALTER TYPE stage RENAME VALUE 'sent' TO 'lost'; items := ARRAY[ROW('lost')::parcels]; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END; INSERT INTO parcels VALUES ((items[1]).stage); END$$
SELECT stage::text FROM parcels
DROP FUNCTION rename_label; DROP TABLE parcels; DROP TYPE stage
