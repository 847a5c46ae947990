SELECT CAST(current_setting('max_wal_senders') AS int8) > 0, CAST(current_setting('max_replication_slots') AS int8) - (SELECT count(*) FROM pg_replication_slots) > 1
SELECT timeline_id FROM pg_control_checkpoint()
SELECT has_schema_privilege(CURRENT_USER::text, 'public', 'usage'), has_table_privilege(CURRENT_USER::text, 'items'::regclass::oid, 'select')
SELECT rolbypassrls, (SELECT count(*) FROM pg_policy WHERE polcmd IN ('r', '*') AND (0 = ANY (polroles) OR pg_roles.oid = ANY (polroles))) FROM pg_roles WHERE rolname = CURRENT_USER
SELECT attname, atttypid, atttypmod, attnotnull, c.oid IS NOT NULL FROM pg_attribute LEFT JOIN pg_constraint c ON conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey) WHERE attrelid = 'items'::regclass AND attnum > 0::int2 AND attgenerated = ''
SELECT conname, conkey, indnullsnotdistinct FROM pg_constraint JOIN pg_index ON indexrelid = conindid WHERE conrelid = 'items'::regclass AND contype = ANY (ARRAY['p', 'u'])
SELECT relpages >= 0, reltuples::bigint >= -1 FROM pg_class WHERE relname = 'items'
SELECT id, day FROM items WHERE ctid >= '(0,0)'::tid
