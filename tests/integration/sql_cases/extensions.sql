CREATE SCHEMA extended; SET search_path = extended
SELECT uuid_generate_v4()
SELECT digest('a', 'md5')
CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION IF NOT EXISTS pgcrypto WITH SCHEMA extended CASCADE
CREATE EXTENSION pgcrypto
CREATE EXTENSION IF NOT EXISTS pgcrypto
COMMENT ON EXTENSION pgcrypto IS 'digests'
SELECT extname, extnamespace::regnamespace, extrelocatable, obj_description(oid, 'pg_extension') FROM pg_extension WHERE extname <> 'plpgsql'
SELECT * FROM pg_available_extensions WHERE name = 'uuid-ossp'
SELECT uuid_nil(), uuid_ns_dns(), uuid_ns_url(), uuid_ns_oid(), extended.uuid_ns_x500()
SELECT uuid_generate_v3(uuid_ns_dns(), 'köln'), uuid_generate_v5(uuid_ns_url(), ''), uuid_generate_v5(NULL, 'a')
SELECT substr(id::text, 15, 1), count(DISTINCT id), bool_and(substr(id::text, 20, 1) ~ '[89ab]') FROM (SELECT unnest(ARRAY[uuid_generate_v1(), uuid_generate_v1mc(), uuid_generate_v4(), extended.gen_random_uuid()]) FROM generate_series(1, 100)) s (id) GROUP BY 1
SELECT digest('köln', name), digest('\x00ff'::bytea, name), hmac('a', '', name), hmac('\x00'::bytea, repeat('k', 200)::bytea, name), hmac(repeat('a', 100000), 'key', name) FROM unnest('{md5,SHA1,sha224,sha256,sha384,sha512}'::text[]) name
SELECT sha224('a'), sha384('a'), length(gen_random_bytes(1024)), gen_random_bytes(16) = gen_random_bytes(16)
SELECT digest('a', 'missing')
SELECT gen_random_bytes(0)
SELECT gen_random_bytes(1025)
SELECT public.uuid_nil()

CREATE TABLE users (id uuid DEFAULT uuid_generate_v4(), email text, hash bytea GENERATED ALWAYS AS (extended.digest(email, 'sha1')) STORED)
CREATE VIEW nil AS SELECT uuid_nil()
CREATE PUBLICATION hashed FOR TABLE users WHERE (digest(email, 'md5') > '')
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'users'::regclass
RESET search_path
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'extended.users'::regclass
INSERT INTO extended.users (email) VALUES ('a') RETURNING id IS NULL, hash, (TABLE extended.nil)
DROP EXTENSION pgcrypto
DROP TABLE extended.users
CREATE TABLE extended.keys (id uuid DEFAULT extended.gen_random_uuid()); DROP EXTENSION pgcrypto
DROP EXTENSION "uuid-ossp"
CREATE ROLE installer; SET ROLE installer
DROP EXTENSION pgcrypto
CREATE EXTENSION IF NOT EXISTS pgcrypto
RESET ROLE; DROP EXTENSION pgcrypto; SET ROLE installer
CREATE EXTENSION pgcrypto
RESET ROLE; DROP ROLE installer
DROP EXTENSION pgcrypto
DROP EXTENSION IF EXISTS pgcrypto
SELECT extended.digest('a', 'md5')
CREATE EXTENSION pgcrypto SCHEMA missing
DROP VIEW extended.nil
DROP SCHEMA extended
DROP SCHEMA extended CASCADE
SELECT extname FROM pg_extension WHERE extname <> 'plpgsql'
CREATE EXTENSION IF NOT EXISTS plpgsql
