SET DateStyle = 'ISO, DMY'; SET IntervalStyle = postgres; SET xmloption = content; SET idle_session_timeout = 0; SET bytea_output = hex; SHOW DateStyle
SELECT setting::int < 2 FROM pg_settings WHERE name = 'max_wal_senders'
SELECT setting::bool FROM pg_settings WHERE name = 'hot_standby_feedback' -- => t
SELECT to_regproc('pg_catalog.aurora_version') IS NULL, to_regtype('hstore')::oid
SELECT t.typname, coalesce(e.typtype, t.typtype), coalesce(e.typdelim, 0::"char"), t.typbasetype, t.typtypmod FROM pg_type t LEFT JOIN pg_type e ON e.typarray = t.oid WHERE t.oid IN (25, 1009)
SELECT attname FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey) WHERE indrelid = 'items'::regclass AND indisprimary ORDER BY array_position(indkey, attnum::int2)
SELECT attname, atthasmissing, attinhcount, attislocal, to_json(attmissingval) ->> 0 FROM pg_attribute WHERE attrelid = 'items'::regclass AND attnum > 0
SELECT tablename FROM pg_publication_tables WHERE (schemaname, tablename) NOT IN (SELECT a.name, b.name FROM unnest('{public}'::text[]) WITH ORDINALITY a (name, n) FULL JOIN unnest('{other}'::text[]) WITH ORDINALITY b (name, n) USING (n))
SELECT DISTINCT ON (inhrelid) inhparent, relkind FROM pg_inherits JOIN pg_class ON oid = inhparent ORDER BY inhrelid, inhseqno
SELECT pg_relation_size(to_regclass('items')) / current_setting('block_size')::int > 0
BEGIN; CREATE TABLE tiny AS SELECT 1 AS id; SELECT pg_relation_size('tiny') / current_setting('block_size')::int
ROLLBACK
SELECT bucket, min(id), max(id) FROM (SELECT ntile(3) OVER (ORDER BY id) AS bucket, id FROM items) s GROUP BY 1
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; DECLARE load CURSOR FOR SELECT * FROM ONLY items WHERE id BETWEEN 1 AND 3; FETCH 0 FROM load
FETCH 10 FROM load
SELECT txid_snapshot_xmin(txid_current_snapshot()) > 0
COMMIT
SELECT pg_size_bytes(size) FROM unnest('{1,65536kB,"-1.5 gb",1e3 bytes,8191PB}'::text[]) size
SELECT s.slot_name, c.redo_lsn <= greatest(pg_current_wal_lsn(), s.restart_lsn), s.wal_status, r.sent_lsn::text, round((s.confirmed_flush_lsn - s.restart_lsn) / 1024 / 1024), a.wait_event, extract(epoch FROM t.stats_reset)::bigint, t.spill_bytes FROM pg_control_checkpoint() c, (pg_replication_slots s LEFT JOIN pg_stat_activity a ON a.pid = s.active_pid LEFT JOIN pg_stat_replication r ON r.pid = s.active_pid LEFT JOIN pg_stat_replication_slots t ON t.slot_name = s.slot_name)
