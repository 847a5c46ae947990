CREATE SCHEMA generation; SET search_path = generation
CREATE TABLE lines (total numeric(8, 1) GENERATED ALWAYS AS (price * quantity) STORED CHECK (total < 1000), id int PRIMARY KEY, price numeric, quantity int DEFAULT 2, name text, code text GENERATED ALWAYS AS (upper(lines.name)) STORED NOT NULL UNIQUE)
INSERT INTO lines (id, price, name) VALUES (1, 1.26, 'a'), (2, NULL, 'b') RETURNING *
INSERT INTO lines VALUES (DEFAULT, 3, 5, 5, 'c', DEFAULT), (DEFAULT, 4, 1, 1, 'd', DEFAULT) RETURNING *
INSERT INTO lines (id, price, name) SELECT id + 10, total, code || 'x' FROM lines RETURNING *
INSERT INTO lines VALUES (1, 5, 1, 1, 'e')
INSERT INTO lines OVERRIDING SYSTEM VALUE VALUES (1, 5, 1, 1, 'e')
INSERT INTO lines SELECT * FROM lines
INSERT INTO lines (id, name) VALUES (5, 'A')
INSERT INTO lines (id) VALUES (5)
INSERT INTO lines (id, price, name) VALUES (5, 500, 'e')
INSERT INTO lines (id, price, name) VALUES (5, 1e9, 'e')
INSERT INTO lines (id, price, name) VALUES (5, 4, 'A') ON CONFLICT (code) DO UPDATE SET price = excluded.total + lines.total RETURNING *
INSERT INTO lines (id, name) VALUES (1, 'z') ON CONFLICT (id) DO UPDATE SET code = excluded.code
UPDATE lines SET quantity = quantity + 1 WHERE id = 1 RETURNING *
UPDATE lines SET price = total, name = name || id, total = DEFAULT RETURNING *
UPDATE lines SET code = DEFAULT RETURNING *
UPDATE lines SET id = -id RETURNING *
UPDATE lines SET total = 1
UPDATE lines SET price = 999
SELECT id FROM lines WHERE code = 'A1'

ALTER TABLE lines ADD doubled int GENERATED ALWAYS AS (quantity * 2) STORED
ALTER TABLE lines ADD base int DEFAULT 7, ADD derived text GENERATED ALWAYS AS (base + id) STORED, ADD fixed text GENERATED ALWAYS AS ('x') STORED, ADD absent int GENERATED ALWAYS AS (NULL) STORED
ALTER TABLE lines ADD required numeric GENERATED ALWAYS AS (price) STORED NOT NULL
ALTER TABLE lines ADD failing int GENERATED ALWAYS AS (1 / (base - 7)) STORED
ALTER TABLE lines RENAME quantity TO amount
ALTER TABLE lines ALTER doubled TYPE numeric(6, 2)
UPDATE lines SET amount = 1 WHERE id < -3
TABLE lines
SELECT attname, attgenerated, atthasdef, pg_get_expr(adbin, adrelid) FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = 'lines'::regclass AND attnum > 0
SELECT column_name::text, column_default::text, is_generated::text, generation_expression::text FROM information_schema.columns WHERE table_schema = 'generation'
ALTER TABLE lines ALTER amount TYPE bigint
ALTER TABLE lines ALTER total SET DEFAULT 1
ALTER TABLE lines ALTER total DROP DEFAULT
ALTER TABLE lines ALTER price DROP EXPRESSION
ALTER TABLE lines ALTER price DROP EXPRESSION IF EXISTS
ALTER TABLE lines ALTER code DROP EXPRESSION, DROP name
ALTER TABLE lines DROP amount
ALTER TABLE lines DROP amount CASCADE
ALTER TABLE lines DROP derived, DROP base
UPDATE lines SET code = id RETURNING *

CREATE TABLE bad (a int GENERATED ALWAYS AS (a) STORED)
CREATE TABLE bad (a int GENERATED ALWAYS AS (b) STORED, b int GENERATED ALWAYS AS (1) STORED)
CREATE TABLE bad (a int GENERATED ALWAYS AS (missing) STORED)
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (other.a) STORED)
CREATE TABLE bad (a float GENERATED ALWAYS AS (random()) STORED)
CREATE TABLE bad (a timestamptz, b date GENERATED ALWAYS AS (a::date) STORED)
CREATE TABLE bad (a int GENERATED ALWAYS AS ((SELECT 1)) STORED)
CREATE TABLE bad (a int GENERATED ALWAYS AS (sum(1)) STORED)
CREATE TABLE bad (a int GENERATED ALWAYS AS (generate_series(1, 2)) STORED)
CREATE TABLE bad (a int GENERATED ALWAYS AS (true) STORED)
CREATE TABLE bad (a int DEFAULT 1 GENERATED ALWAYS AS (1) STORED)
CREATE TABLE bad (a int GENERATED ALWAYS AS (1) STORED GENERATED ALWAYS AS IDENTITY)
CREATE TABLE bad (a int GENERATED ALWAYS AS (1) STORED REFERENCES lines ON DELETE SET NULL)
CREATE TABLE bad (a int GENERATED ALWAYS AS (1) STORED REFERENCES lines ON UPDATE CASCADE)

-- As a primary key, and under a referential action.
CREATE TABLE notes (line int REFERENCES lines ON UPDATE CASCADE ON DELETE SET NULL, id int GENERATED ALWAYS AS (coalesce(line, 0) * 10) STORED PRIMARY KEY)
CREATE TABLE marks (note int REFERENCES notes ON UPDATE CASCADE)
INSERT INTO notes VALUES (-1), (-2); INSERT INTO marks VALUES (-10), (-20)
UPDATE lines SET id = 9 WHERE id = -1; DELETE FROM lines WHERE id = -2
SELECT * FROM notes FULL JOIN marks ON note = id

CREATE TYPE size AS ENUM ('small', 'large')
CREATE TABLE boxes (size size, weight int, is_large bool GENERATED ALWAYS AS (size = 'large'::size) STORED, body text, copy text GENERATED ALWAYS AS (body) STORED)
ALTER TYPE size RENAME TO box_size
INSERT INTO boxes (size, weight, body) VALUES ('large', 1, repeat('a', 9000))
UPDATE boxes SET body = body; UPDATE boxes SET body = copy || 'b'
UPDATE boxes SET body = body, weight = 2 RETURNING is_large, md5(copy)
DROP TYPE box_size CASCADE
TABLE boxes
