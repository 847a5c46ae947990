CREATE TABLE wide (id int PRIMARY KEY, n int, document text, note text, numbers int[])
ALTER TABLE wide REPLICA IDENTITY FULL
SELECT pg_create_logical_replication_slot('orders', 'wal2json')
INSERT INTO wide SELECT i, 0, repeat(md5(i::text), 1000), repeat('n', 3000), ARRAY(SELECT generate_series(i, i + 500)) FROM generate_series(1, 4) i
DELETE FROM wide WHERE id = 4
CHECKPOINT
UPDATE wide SET n = 1, note = note || 'a' WHERE id = 2
