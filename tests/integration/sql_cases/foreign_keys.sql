-- Definitions
CREATE TABLE fp (id int PRIMARY KEY, code text UNIQUE, a int, b numeric, UNIQUE (b, a))
CREATE TABLE fc (x int REFERENCES missing)
CREATE TABLE fc (x int REFERENCES fp (a))
CREATE TABLE fc (x int REFERENCES fp (missing))
CREATE TABLE fc (x int REFERENCES fc)
CREATE TABLE fc (x text REFERENCES fp)
CREATE TABLE fc (x numeric REFERENCES fp)
CREATE TABLE fc (x int REFERENCES fp (a, b))
CREATE TABLE fc (x int, FOREIGN KEY (x, x) REFERENCES fp (id, id))
CREATE TABLE fc (x int, y int REFERENCES fp ON DELETE SET NULL (x))
CREATE TABLE fc (x int CONSTRAINT k REFERENCES fp CONSTRAINT k CHECK (x > 0))
CREATE TABLE fc (x json PRIMARY KEY)
CREATE TABLE fc (x json UNIQUE)
CREATE TABLE fc (x bigint REFERENCES fp, code varchar(3) REFERENCES fp (code) ON UPDATE CASCADE ON DELETE SET NULL, a int, b numeric, j json, FOREIGN KEY (a, b) REFERENCES fp (a, b) MATCH FULL ON DELETE CASCADE ON UPDATE CASCADE, CHECK (a < 100))
CREATE INDEX ON fc (j)
ALTER TABLE fp ALTER code TYPE json USING code::json
SELECT conname, pg_get_constraintdef(oid), conindid::regclass::text, confrelid::regclass::text, conkey, confkey, confupdtype, confdeltype, confmatchtype FROM pg_constraint WHERE contype = 'f'
SELECT constraint_name::text, column_name::text FROM information_schema.table_constraints JOIN information_schema.key_column_usage USING (constraint_name) WHERE constraint_type = 'FOREIGN KEY'
-- Checks and actions
INSERT INTO fp VALUES (1, 'one', 1, 1.0), (2, 'two', 2, 2.0), (3, NULL, 3, NULL)
INSERT INTO fc VALUES (4)
INSERT INTO fc VALUES (4294967297)
INSERT INTO fc VALUES (NULL, NULL, 1, NULL)
INSERT INTO fc VALUES (NULL, NULL, 1, 2)
INSERT INTO fc VALUES (3, 'two', NULL, NULL), (NULL, 'one', 2, 2.00), (NULL, NULL, 1, 1)
UPDATE fc SET x = 9
DELETE FROM fp WHERE id = 3
UPDATE fp SET id = 4 WHERE id = 3
UPDATE fp SET id = id
INSERT INTO fp VALUES (3) ON CONFLICT (id) DO UPDATE SET id = 5
UPDATE fp SET code = 'long' WHERE id = 1
UPDATE fp SET a = 100 WHERE id = 1
UPDATE fp SET a = NULL WHERE id = 1
UPDATE fp SET code = 'uno', b = 1.000 WHERE id = 1 RETURNING *
SELECT * FROM fc
DELETE FROM fp WHERE id = 2 RETURNING *
SELECT * FROM fc
-- Dependencies
TRUNCATE fp
DROP TABLE fp
ALTER TABLE fp DROP CONSTRAINT fp_pkey
ALTER TABLE fp DROP COLUMN a
ALTER TABLE fp ALTER id TYPE text
ALTER TABLE fp ALTER id TYPE bigint USING id + 10
ALTER TABLE fc ALTER x TYPE int USING x + 10
ALTER TABLE fp ALTER id TYPE bigint
ALTER TABLE fp RENAME code TO label
ALTER TABLE fc RENAME CONSTRAINT fc_x_fkey TO renamed
ALTER TABLE fp DROP COLUMN a CASCADE
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'
ALTER TABLE fc DROP CONSTRAINT renamed
UPDATE fc SET x = 9
ALTER TABLE fc ADD FOREIGN KEY (x) REFERENCES fp
ALTER TABLE fc ADD y int DEFAULT 9 REFERENCES fp
ALTER TABLE fc ADD y int DEFAULT 1 REFERENCES fp ON DELETE SET DEFAULT
UPDATE fc SET y = 3
DELETE FROM fp WHERE id = 3
DELETE FROM fp WHERE id = 1
SELECT * FROM fc
ALTER TABLE fc DROP y
CREATE UNIQUE INDEX fp_b ON fp (b)
ALTER TABLE fc ADD FOREIGN KEY (b) REFERENCES fp (b)
DROP INDEX fp_b
DROP INDEX fp_b CASCADE
TRUNCATE fp CASCADE
SELECT * FROM fc
TRUNCATE fp, fc
DROP TABLE fp CASCADE
INSERT INTO fc VALUES (7, 'any')
DROP TABLE fc
-- NO ACTION accepts a key that another row takes over, and RESTRICT does not.
CREATE TABLE fp (id int PRIMARY KEY)
CREATE TABLE fc (x int NOT NULL REFERENCES fp ON DELETE SET NULL)
INSERT INTO fp VALUES (1), (2), (3)
INSERT INTO fc VALUES (1)
UPDATE fp SET id = id - 1
DELETE FROM fp
ALTER TABLE fc ADD FOREIGN KEY (x) REFERENCES fp ON UPDATE RESTRICT
UPDATE fp SET id = id - 1
DROP TABLE fc
DELETE FROM fp
DROP TABLE fp
-- Self-references
CREATE TABLE ft (tenant int, id int, parent int, FOREIGN KEY (tenant, parent) REFERENCES ft (tenant, id) ON UPDATE CASCADE ON DELETE SET NULL (parent), UNIQUE (tenant, id))
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'
INSERT INTO ft VALUES (1, 1, 2), (1, 2, 3), (1, 3, 3)
UPDATE ft SET id = id + 10
UPDATE ft SET id = id + 10, parent = parent + 10
SELECT * FROM ft
DELETE FROM ft WHERE id = 22
SELECT * FROM ft
ALTER TABLE ft DROP id
ALTER TABLE ft DROP tenant
SELECT conname FROM pg_constraint WHERE contype = 'f'
DROP TABLE ft
