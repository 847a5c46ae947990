CREATE TABLE it (id int PRIMARY KEY, email varchar(40), amount int, data jsonb, deleted_at timestamptz)
INSERT INTO it VALUES (1, 'A@x', 5, '{"k": "a"}', NULL), (2, 'a@X', NULL, '{"k": "b"}', '2024-01-01 00:00Z'), (3, 'b@x', 7, NULL, NULL), (4, NULL, NULL, '{}', NULL)
-- Definitions
CREATE UNIQUE INDEX ON it (lower(email))
CREATE UNIQUE INDEX ON it (lower(email)) WHERE deleted_at IS NULL
CREATE UNIQUE INDEX ON it ((data ->> 'k'))
CREATE INDEX ON it (amount DESC, id NULLS FIRST) INCLUDE (email)
CREATE INDEX ON it ((amount + 1) DESC NULLS LAST, abs(amount), (amount * 2)) WHERE amount > 5
CREATE INDEX ON it (email varchar_pattern_ops)
CREATE UNIQUE INDEX ON it (amount) NULLS NOT DISTINCT
CREATE INDEX ON it ((deleted_at::date))
CREATE INDEX ON it (date_trunc('day', deleted_at))
CREATE INDEX ON it (extract(hour FROM deleted_at))
CREATE INDEX ON it ((deleted_at + interval '1 day'))
CREATE INDEX ON it (id) WHERE deleted_at < now()
CREATE INDEX ON it (id) WHERE amount
CREATE INDEX ON it ((SELECT 1))
CREATE INDEX ON it (sum(amount))
CREATE INDEX ON it ((data::json))
CREATE INDEX ON it ((1 / (amount - 5)))
SELECT indexrelid::regclass, indkey, indoption, indnatts, indnkeyatts, indexprs IS NULL, indpred IS NULL FROM pg_index WHERE indrelid = 'it'::regclass
SELECT indexdef FROM pg_indexes WHERE tablename = 'it' AND indexdef ~ 'amount'
SELECT attname, atttypid FROM pg_attribute JOIN pg_index ON attrelid = indexrelid WHERE indrelid = 'it'::regclass
-- Writes
INSERT INTO it VALUES (5, 'B@X')
INSERT INTO it VALUES (5, 'B@X', 6, NULL, '2024-01-01 00:00Z')
UPDATE it SET deleted_at = NULL WHERE id = 2
UPDATE it SET deleted_at = '2024-01-01 00:00Z' WHERE id = 1
UPDATE it SET deleted_at = NULL, id = 12 WHERE id = 2
INSERT INTO it VALUES (6, 'A@X') ON CONFLICT (lower(email)) DO NOTHING
INSERT INTO it VALUES (6, 'A@X') ON CONFLICT (email) WHERE deleted_at IS NULL DO NOTHING
INSERT INTO it VALUES (6, 'A@X') ON CONFLICT (lower(email)) WHERE deleted_at IS NULL DO UPDATE SET amount = 9 RETURNING id
INSERT INTO it VALUES (6, 'A@X', 1, NULL, '2024-01-01 00:00Z') ON CONFLICT (lower(email)) WHERE deleted_at IS NULL AND id > 0 DO UPDATE SET amount = 9 RETURNING id
INSERT INTO it VALUES (7, 'c@x', 1, '{"k": "a"}') ON CONFLICT ((data ->> 'k')) DO UPDATE SET amount = 8 RETURNING id
INSERT INTO it VALUES (7, 'B@x') ON CONFLICT DO NOTHING
DELETE FROM it WHERE lower(email) = 'b@x' AND deleted_at IS NULL RETURNING id
SELECT id FROM it WHERE lower(email) = 'a@x'
SELECT id FROM it WHERE lower(email) = 'a@x' AND deleted_at IS NULL
SELECT id FROM it WHERE data ->> 'k' IN ('a', 'b')
-- A partial or expression index is no key for other objects.
CREATE UNIQUE INDEX it_partial ON it (id) WHERE id > 0
ALTER TABLE it REPLICA IDENTITY USING INDEX it_partial
CREATE UNIQUE INDEX ON it (email) WHERE id > 100
CREATE TABLE it_child (email text REFERENCES it (email))
-- Changes of the table
ALTER TABLE it RENAME amount TO total
ALTER TABLE it ALTER total TYPE bigint
INSERT INTO it (id, total) VALUES (8, 3000000000)
SELECT id FROM it WHERE total > 5 AND total + 1 > 8
ALTER TABLE it ALTER data TYPE int USING 1
ALTER TABLE it DROP deleted_at, DROP email
SELECT indexname FROM pg_indexes WHERE tablename = 'it'
CREATE TABLE iu (a int, b int, UNIQUE NULLS NOT DISTINCT (a) INCLUDE (b))
INSERT INTO iu VALUES (NULL, 1), (NULL, 2) ON CONFLICT (a) DO NOTHING
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'iu'::regclass AND contype <> 'n'
DROP TABLE it, iu
CREATE TABLE collated (a int COLLATE "C")
-- Each key has the default operator class of its type.
CREATE TABLE classified (a int, b varchar(9), c text[], d timestamptz, e numeric)
CREATE INDEX ON classified (a, b, c, d, e, lower(b))
SELECT n, opcname, opcdefault FROM pg_index, generate_series(0, 5) n, pg_opclass c WHERE c.oid = indclass[n] AND indrelid = 'classified'::regclass ORDER BY n
