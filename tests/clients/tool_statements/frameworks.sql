SELECT 'array_in(cstring,oid,integer)'::regprocedure, 'pg_catalog.repeat( text, int4 )'::regprocedure, 'now()'::regprocedure, to_regprocedure('repeat(text)')
SELECT typname FROM pg_type WHERE typname IN ('text', '_text') AND typinput = 'array_in(cstring,oid,integer)'::regprocedure
SELECT castsource::regtype, castcontext FROM pg_cast WHERE casttarget = 'text'::regtype AND castsource IN ('varchar'::regtype, 'int'::regtype)
SELECT t, exists(SELECT FROM pg_proc WHERE proname = 'lower' AND proargtypes = ARRAY[t]::oidvector) OR exists(SELECT FROM pg_proc JOIN pg_cast ON ARRAY[casttarget]::oidvector = proargtypes WHERE proname = 'lower' AND castsource = t) FROM unnest('{text,varchar,integer,uuid}'::regtype[]) t
BEGIN; CREATE SEQUENCE renamed; ALTER TABLE renamed RENAME TO other; ROLLBACK
SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE; SHOW TimeZone
SET TIME ZONE INTERVAL '-03:30:20' HOUR TO MINUTE; SELECT timestamptz '2024-01-01 00:00Z', current_setting('TimeZone')
SET TIME ZONE INTERVAL '04:05'; SHOW TimeZone
SET TIME ZONE INTERVAL '2' HOUR; SHOW TimeZone
SET TIME ZONE INTERVAL '90' HOUR TO MINUTE; SHOW TimeZone
SELECT '"postgres"."pg_catalog"."pg_class"'::regclass
SELECT pg_collation_is_visible(100), pg_collation_is_visible(1)
SELECT * FROM pg_user
