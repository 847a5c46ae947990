SET bytea_output = 'hex'; SET DateStyle = 'ISO, DMY'; SET TimeZone = 'UTC'; SET extra_float_digits = 1; SET IntervalStyle = 'iso_8601'
SELECT t.oid, t.typname, t.typsend, t.typreceive, t.typoutput, t.typinput, coalesce(r.rngsubtype, 0), ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid ORDER BY attnum) FROM pg_type t LEFT JOIN pg_range r ON t.oid = r.rngtypid OR t.oid = r.rngmultitypid WHERE t.oid IN (16, 18, 19, 20, 25, 26, 1009, 1186, 2249, 2278, 3220, 5038)
SELECT pg_advisory_lock(hashtext('tool')), (SELECT setting FROM pg_settings WHERE name = 'wal_sender_timeout')
SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND hashtext('tool') = (classid::bigint << 32) | objid::bigint AND objsubid = 1 AND granted AND database = (SELECT oid FROM pg_database WHERE datname = 'postgres')
BEGIN; CREATE PUBLICATION shapes WITH (publish_generated_columns = stored); ROLLBACK -- =>
SELECT pg_get_userbyid(pubowner) = current_role, to_jsonb(p) ->> 'pubinsert' FROM pg_publication p
BEGIN; LOCK TABLE items IN SHARE MODE; ALTER PUBLICATION changes DROP TABLE items; ALTER PUBLICATION changes ADD TABLE items; ALTER TABLE items REPLICA IDENTITY FULL; ROLLBACK
WITH input AS (SELECT unnest('{1}'::oid[]) AS oid, unnest('{a}'::text[]) AS name) SELECT (name, relname) FROM input LEFT JOIN pg_class USING (oid)
SELECT relkind, children FROM pg_class LEFT JOIN (SELECT inhparent, array_agg(ARRAY[relname, relname]) AS children FROM pg_inherits JOIN pg_class ON oid = inhrelid GROUP BY 1) c ON oid = inhparent WHERE relname = 'items'
SELECT attname, (atttypid, atttypmod), attndims, attgenerated != '', format_type(atttypid, atttypmod), array_position(indkey, attnum) FROM pg_attribute LEFT JOIN pg_index ON indrelid = attrelid AND indisprimary WHERE attrelid = 'items'::regclass AND attnum >= 0
BEGIN; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT pg_typeof(pg_current_snapshot()), pg_typeof(pg_current_wal_lsn())
SELECT to_json(day::text)::text || coalesce(to_json(span::text)::text, 'null') FROM items
COMMIT
SELECT (pg_current_wal_lsn() - '0/0' + -9223372036854775808)::int8 < 0, pg_wal_lsn_diff(pg_current_wal_lsn(), restart_lsn)::int8 >= 0 FROM pg_replication_slots
SELECT pg_typeof(pg_log_standby_snapshot()) -- => pg_lsn
