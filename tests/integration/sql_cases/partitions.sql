CREATE SCHEMA partitions
SET search_path = partitions
-- Definitions
CREATE TABLE bad (a int, b int) PARTITION BY LIST (a, b)
CREATE TABLE bad (a int) PARTITION BY RANGE (b)
CREATE TABLE bad (a int) PARTITION BY RANGE ((1))
CREATE TABLE bad (a int) PARTITION BY RANGE ((a + random()))
CREATE TABLE bad (a json) PARTITION BY RANGE (a)
CREATE TABLE bad (a int PRIMARY KEY, b int) PARTITION BY RANGE (b)
CREATE TABLE bad (a int PRIMARY KEY) PARTITION BY RANGE ((a + 1))
CREATE TABLE bad (a int, b int GENERATED ALWAYS AS (a) STORED) PARTITION BY RANGE (b)
CREATE TABLE orders (unused int, id int, day date, note text DEFAULT 'new', total int CHECK (total >= 0), PRIMARY KEY (id, day)) PARTITION BY RANGE (day)
ALTER TABLE orders DROP unused
INSERT INTO orders VALUES (1, '2027-01-01')
SELECT * FROM orders
CREATE INDEX ON orders (lower(note))
CREATE TABLE orders_01 PARTITION OF orders FOR VALUES FROM (MINVALUE) TO ('2027-02-01')
CREATE TABLE bad PARTITION OF orders FOR VALUES FROM ('2027-01-31') TO ('2027-03-01')
CREATE TABLE bad PARTITION OF orders FOR VALUES FROM ('2027-03-01') TO ('2027-03-01')
CREATE TABLE bad PARTITION OF orders FOR VALUES FROM (NULL) TO ('2027-03-01')
CREATE TABLE bad PARTITION OF orders FOR VALUES IN ('2027-03-01')
CREATE TABLE bad PARTITION OF orders_01 DEFAULT
CREATE TABLE orders_rest PARTITION OF orders (note NOT NULL, CHECK (total < 1000)) DEFAULT
CREATE TABLE bad PARTITION OF orders DEFAULT
CREATE TABLE orders_02 (total int, note text, day date NOT NULL, id int NOT NULL)
INSERT INTO orders_02 VALUES (5, 'loaded', '2027-02-02', 2), (6, 'late', '2027-03-01', 3)
ALTER TABLE orders ATTACH PARTITION orders_02 FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
ALTER TABLE orders_02 ADD CONSTRAINT orders_total_check CHECK (total >= 0)
ALTER TABLE orders ATTACH PARTITION orders_02 FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
DELETE FROM orders_02 WHERE id = 3
ALTER TABLE orders ATTACH PARTITION orders_02 FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')
ALTER TABLE orders ATTACH PARTITION orders_02 FOR VALUES FROM ('2028-02-01') TO ('2028-03-01')
-- Routing and constraints
INSERT INTO orders (id, day, total) VALUES (1, '2027-01-31', 1), (4, '2027-02-01', 4), (5, '2027-03-01', 5) RETURNING tableoid::regclass, *
INSERT INTO orders VALUES (4, '2027-02-01')
INSERT INTO orders VALUES (6, '2027-02-01', 'a', -1)
INSERT INTO orders VALUES (6, '2027-04-01', 'a', 1000)
INSERT INTO orders VALUES (6, '2027-04-01', NULL, 1)
INSERT INTO orders_01 VALUES (6, '2027-04-01')
INSERT INTO orders_rest VALUES (6, '2027-01-01')
UPDATE orders_01 SET day = '2027-02-02'
CREATE TABLE orders_03 PARTITION OF orders FOR VALUES FROM ('2027-03-01') TO ('2027-04-01')
INSERT INTO orders VALUES (4, '2027-02-01', 'again', 7) ON CONFLICT (id, day) DO UPDATE SET note = orders.note || excluded.note RETURNING *
INSERT INTO orders VALUES (4, '2027-02-01') ON CONFLICT (id, day) DO UPDATE SET day = '2027-01-01'
INSERT INTO orders VALUES (4, '2027-02-01'), (7, '2027-02-01') ON CONFLICT DO NOTHING RETURNING id
UPDATE orders SET total = total + 1 WHERE id = 4 AND day = '2027-02-01' RETURNING *
UPDATE orders SET day = day + 1 WHERE id IN (1, 2) RETURNING tableoid::regclass, *
UPDATE orders SET day = day + 40 RETURNING tableoid::regclass, *
UPDATE orders SET day = day - 41
SELECT tableoid::regclass, * FROM orders
SELECT * FROM ONLY orders
UPDATE ONLY orders SET total = 0
SELECT array_agg(id) FROM (SELECT id FROM orders ORDER BY id DESC, day DESC) AS sorted
SELECT id FROM orders WHERE lower(note) = 'loaded' FOR UPDATE
SELECT min(id), max(id), count(*) FROM orders WHERE day < '2027-02-01'
DELETE FROM orders WHERE id = 7 RETURNING tableoid::regclass, *
-- Catalogs
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname LIKE 'orders%'
SELECT relname, pg_get_partition_constraintdef(oid) FROM pg_class WHERE relname LIKE 'orders%' AND relkind = 'r'
SELECT inhrelid::regclass, inhparent::regclass FROM pg_inherits WHERE inhrelid::regclass::text LIKE 'orders%'
SELECT * FROM pg_partition_tree('orders')
SELECT * FROM pg_partition_tree('orders_pkey')
SELECT pg_partition_root('orders_01'), * FROM pg_partition_ancestors('orders_01')
SELECT partstrat, partnatts, partdefid::regclass, partattrs FROM pg_partitioned_table WHERE partrelid = 'orders'::regclass
SELECT conrelid::regclass, conname, conislocal, coninhcount::int, conparentid <> 0 FROM pg_constraint WHERE conname LIKE 'orders%' AND contype <> 'n'
-- ALTER TABLE
ALTER TABLE orders ADD serial_number serial, ADD doubled int GENERATED ALWAYS AS (total * 2) STORED, ADD flag bool NOT NULL DEFAULT true
SELECT id, doubled, flag, serial_number > 0 FROM orders
ALTER TABLE orders DROP serial_number, DROP doubled
ALTER TABLE orders ALTER total TYPE bigint USING total * 2, ALTER flag DROP NOT NULL, ALTER flag SET DEFAULT false
ALTER TABLE orders RENAME note TO remark
INSERT INTO orders_02 (id, day) VALUES (8, '2027-02-08') RETURNING *
SELECT * FROM orders WHERE lower(remark) = 'loaded'
ALTER TABLE orders ALTER remark SET NOT NULL
ALTER TABLE orders ADD CONSTRAINT small CHECK (total < 5)
ALTER TABLE orders ADD CONSTRAINT small CHECK (total < 5) NOT VALID
ALTER TABLE orders VALIDATE CONSTRAINT small
ALTER TABLE orders_01 DROP CONSTRAINT small
ALTER TABLE orders RENAME CONSTRAINT small TO tiny
INSERT INTO orders_01 (id, day, total) VALUES (9, '2027-01-09', 9)
ALTER TABLE orders DROP CONSTRAINT tiny
INSERT INTO orders_01 (id, day, total) VALUES (9, '2027-01-09', 9)
ALTER TABLE orders DROP day
ALTER TABLE orders ALTER day TYPE timestamp
ALTER TABLE ONLY orders ADD extra int
ALTER TABLE orders_01 ADD extra int
ALTER TABLE orders_01 DROP flag
ALTER TABLE orders_01 RENAME flag TO other
ALTER TABLE orders_01 ALTER id DROP NOT NULL
DROP INDEX orders_01_lower_idx
DROP INDEX orders_lower_idx
CREATE INDEX CONCURRENTLY ON orders (total)
CREATE UNIQUE INDEX ON orders (total)
CREATE UNIQUE INDEX orders_total ON ONLY orders (total, day)
CREATE UNIQUE INDEX orders_01_total ON orders_01 (total, day)
CREATE UNIQUE INDEX orders_02_total ON orders_02 (total, day)
CREATE INDEX orders_rest_total ON orders_rest (total, day)
ALTER INDEX orders_total ATTACH PARTITION orders_01_total
ALTER INDEX orders_total ATTACH PARTITION orders_02_total
ALTER INDEX orders_total ATTACH PARTITION orders_rest_total
SELECT indexrelid::regclass, indisvalid FROM pg_index WHERE indrelid = 'orders'::regclass
CREATE UNIQUE INDEX orders_rest_key ON orders_rest (total, day)
ALTER INDEX orders_total ATTACH PARTITION orders_rest_key
SELECT indexrelid::regclass, indisvalid FROM pg_index WHERE indrelid = 'orders'::regclass
REINDEX TABLE orders
ANALYZE orders
SELECT id FROM orders WHERE total = 9
DROP INDEX orders_total
-- Foreign keys
CREATE TABLE customers (id int PRIMARY KEY)
INSERT INTO customers VALUES (1), (2), (3)
ALTER TABLE orders ADD customer_id int DEFAULT 4 REFERENCES customers
ALTER TABLE orders ADD customer_id int DEFAULT 1 REFERENCES customers ON UPDATE CASCADE
UPDATE orders_02 SET customer_id = 4
DELETE FROM customers WHERE id = 1
UPDATE customers SET id = 4 WHERE id = 1
TRUNCATE customers
CREATE TABLE lines (day date, order_id int, FOREIGN KEY (order_id, day) REFERENCES orders ON UPDATE CASCADE ON DELETE CASCADE) PARTITION BY HASH (order_id)
CREATE TABLE lines_0 PARTITION OF lines FOR VALUES WITH (MODULUS 2, REMAINDER 0)
CREATE TABLE lines_1 PARTITION OF lines FOR VALUES WITH (MODULUS 4, REMAINDER 1)
CREATE TABLE bad PARTITION OF lines FOR VALUES WITH (MODULUS 4, REMAINDER 2)
CREATE TABLE bad PARTITION OF lines FOR VALUES WITH (MODULUS 3, REMAINDER 2)
CREATE TABLE lines_3 PARTITION OF lines FOR VALUES WITH (MODULUS 4, REMAINDER 3)
INSERT INTO lines SELECT day, id FROM orders
INSERT INTO lines VALUES ('2027-01-01', 100)
UPDATE orders SET day = day + 30, id = id + 10
SELECT tableoid::regclass, * FROM lines
DELETE FROM orders_rest
SELECT * FROM lines
TRUNCATE orders_02
DROP TABLE orders_02
ALTER TABLE orders DETACH PARTITION orders_02
ALTER TABLE orders DETACH PARTITION orders_rest
INSERT INTO orders_rest (id, day, remark, customer_id) VALUES (1, '2027-01-01', '', 2)
INSERT INTO orders_rest (id, day, remark, customer_id) VALUES (2, '2027-01-01', '', 9)
DELETE FROM customers WHERE id = 2
ALTER TABLE orders DETACH PARTITION orders_rest
DROP TABLE customers CASCADE
INSERT INTO orders (id, day, customer_id) VALUES (30, '2027-01-01', 9)
TRUNCATE ONLY orders
TRUNCATE orders CASCADE
SELECT count(*) FROM lines
DROP TABLE lines
-- Triggers
CREATE TABLE events (id serial, description text)
CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events (description) VALUES (concat_ws(' ', TG_WHEN, TG_OP, TG_LEVEL, TG_TABLE_NAME, OLD, NEW)); RETURN coalesce(NEW, OLD); END $$
CREATE TRIGGER before_row BEFORE INSERT OR UPDATE OF day OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION record_event()
CREATE TRIGGER after_row AFTER INSERT OR UPDATE OR DELETE ON orders FOR EACH ROW EXECUTE FUNCTION record_event()
CREATE TRIGGER after_statement AFTER INSERT OR UPDATE ON orders EXECUTE FUNCTION record_event()
CREATE TABLE orders_03 PARTITION OF orders FOR VALUES FROM ('2027-03-01') TO ('2027-04-01')
INSERT INTO orders (id, day) VALUES (1, '2027-02-01'), (2, '2027-01-01'), (3, '2027-03-01'), (4, '2027-02-02')
UPDATE orders SET total = 1 WHERE id = 1
UPDATE orders SET day = '2027-01-05' WHERE id = 1
DROP TRIGGER after_row ON orders_01
ALTER TABLE orders DISABLE TRIGGER after_row
DELETE FROM orders WHERE id = 4
ALTER TABLE orders DETACH PARTITION orders_03
DELETE FROM orders_03
DROP TRIGGER before_row ON orders
DELETE FROM orders
SELECT * FROM events
CREATE FUNCTION change_day() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.day := '2027-02-01'; RETURN NEW; END $$
CREATE TRIGGER change_day BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION change_day()
INSERT INTO orders (id, day) VALUES (1, '2027-01-01')
INSERT INTO orders_01 (id, day) VALUES (1, '2027-01-01')
DROP FUNCTION change_day, record_event CASCADE
-- Several levels, and keys with expressions
CREATE TABLE jobs (queue text, priority int, attempt int) PARTITION BY LIST (lower(queue))
CREATE TABLE jobs_mail PARTITION OF jobs FOR VALUES IN ('mail', NULL) PARTITION BY RANGE (priority, attempt)
CREATE TABLE jobs_low PARTITION OF jobs_mail FOR VALUES FROM (MINVALUE, MINVALUE) TO (5, 3)
CREATE TABLE jobs_high PARTITION OF jobs_mail FOR VALUES FROM (5, 3) TO (9, MAXVALUE)
CREATE TABLE bad PARTITION OF jobs_mail FOR VALUES FROM (MAXVALUE, 1) TO (MAXVALUE, 2)
CREATE TABLE jobs_rest PARTITION OF jobs DEFAULT
INSERT INTO jobs VALUES ('Mail', 5, 2), (NULL, 5, 3), ('mail', 9, 100), ('other', NULL, 1) RETURNING tableoid::regclass
INSERT INTO jobs VALUES ('mail', 5, NULL)
INSERT INTO jobs_mail VALUES ('other', 1, 1)
UPDATE jobs_mail SET queue = 'other'
SELECT * FROM jobs WHERE lower(queue) IS NULL OR priority < 9
SELECT relname, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid), pg_get_partition_constraintdef(oid) FROM pg_class WHERE relname LIKE 'jobs%'
ALTER TABLE jobs RENAME queue TO name
UPDATE jobs SET name = 'MAIL', priority = 0 WHERE name = 'other' RETURNING tableoid::regclass
CREATE PUBLICATION leaves FOR TABLE jobs
CREATE PUBLICATION root FOR TABLE jobs WHERE (priority > 0)
CREATE PUBLICATION root FOR TABLE jobs WHERE (priority > 0), jobs_low WITH (publish_via_partition_root)
SELECT pubname, tablename, rowfilter FROM pg_publication_tables WHERE pubname IN ('leaves', 'root')
DELETE FROM jobs
DROP PUBLICATION leaves, root
CREATE VIEW low_jobs AS SELECT * FROM jobs_low
DROP TABLE jobs
DROP TABLE jobs, orders CASCADE
SELECT relname FROM pg_class WHERE relname LIKE 'jobs%' OR relname LIKE 'orders%'
-- A renamed enum label in bounds and keys
CREATE TYPE stage AS ENUM ('new', 'sent', 'done')
CREATE TABLE parcels (id int, stage stage) PARTITION BY LIST (stage)
CREATE TABLE parcels_open PARTITION OF parcels FOR VALUES IN ('new', 'sent', NULL) PARTITION BY RANGE (id, stage)
CREATE TABLE parcels_low PARTITION OF parcels_open FOR VALUES FROM (MINVALUE, MINVALUE) TO (1, 'sent')
CREATE TABLE parcels_high PARTITION OF parcels_open FOR VALUES FROM (1, 'sent') TO (MAXVALUE, MAXVALUE) PARTITION BY LIST ((stage = 'sent'))
CREATE TABLE parcels_sent PARTITION OF parcels_high FOR VALUES IN (true)
INSERT INTO parcels VALUES (1, 'new'), (1, 'sent')
ALTER TYPE stage RENAME VALUE 'sent' TO 'away'; INSERT INTO parcels VALUES (1, 'away')
SELECT tableoid::regclass, * FROM parcels WHERE stage = 'away'
SELECT relname, pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname LIKE 'parcels%'
-- A parallel pg_restore changes a partition's trigger only after the one that creates it.
CREATE FUNCTION keep_parcel() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE TRIGGER keep BEFORE INSERT ON parcels_high FOR EACH ROW EXECUTE FUNCTION keep_parcel()
SELECT child.tgrelid::regclass, parent.tgrelid::regclass, deptype FROM pg_depend JOIN pg_trigger child ON child.oid = objid JOIN pg_trigger parent ON parent.oid = refobjid WHERE child.tgname = 'keep' AND refclassid = classid
-- Domains
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE sizes (id positive, width positive) PARTITION BY LIST (id)
CREATE TABLE sizes_1 PARTITION OF sizes FOR VALUES IN (1)
CREATE TABLE sizes_2 (width positive, id positive)
CREATE TABLE sizes_3 (width int, id positive)
ALTER TABLE sizes ATTACH PARTITION sizes_2 FOR VALUES IN (2)
ALTER TABLE sizes ATTACH PARTITION sizes_3 FOR VALUES IN (3)
INSERT INTO sizes VALUES (1, 1), (2, 2)
INSERT INTO sizes VALUES (1, 0)
UPDATE sizes_2 SET width = 0
ALTER TABLE sizes ADD height positive DEFAULT 0
ALTER TABLE sizes ADD height positive DEFAULT 3, ADD depth int
UPDATE sizes_2 SET height = 0
ALTER TABLE sizes ALTER width TYPE int, ALTER depth TYPE positive
UPDATE sizes SET width = 0 RETURNING *
UPDATE sizes_1 SET depth = 0
ALTER TABLE sizes DETACH PARTITION sizes_2
UPDATE sizes_2 SET height = 0
ALTER TABLE sizes RENAME height TO length
UPDATE sizes SET length = 0
ALTER TABLE sizes DROP length, ADD CONSTRAINT positive_check CHECK (width < 9)
UPDATE sizes_1 SET width = 9
SELECT conname FROM pg_constraint WHERE conrelid = 'sizes_1'::regclass
DROP TABLE sizes, sizes_2, sizes_3
DROP DOMAIN positive
-- The partitions lose a column with its domain.
CREATE DOMAIN weight AS int NOT NULL DEFAULT 1
ALTER TABLE parcels ADD weight weight
DROP DOMAIN weight CASCADE
INSERT INTO parcels VALUES (2, 'away')
SELECT * FROM parcels_sent
DROP SCHEMA partitions CASCADE
