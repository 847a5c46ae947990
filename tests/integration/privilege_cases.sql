-- Each line is "role: statement". Walshift and PostgreSQL must give the same result.
-- Tables
reader: SELECT * FROM shop.orders
reader: SELECT * FROM shop.orders o WHERE EXISTS (SELECT FROM shop.secrets)
reader: SELECT * FROM shop.orders FOR UPDATE
keeper: GRANT INSERT, UPDATE, DELETE ON shop.orders TO guest
guest: INSERT INTO shop.orders VALUES (7, 'a')
guest: INSERT INTO shop.orders (note) VALUES ('a')
keeper: GRANT USAGE ON ALL SEQUENCES IN SCHEMA shop TO guest
guest: INSERT INTO shop.orders (note) VALUES ('a') RETURNING 1
guest: SELECT currval('shop.orders_id_seq'), lastval()
guest: SELECT setval('shop.orders_id_seq', 9)
keeper: REVOKE ALL ON SEQUENCE shop.orders_id_seq FROM guest
guest: SELECT lastval()
guest: INSERT INTO shop.orders VALUES (8, 'a') RETURNING id
guest: INSERT INTO shop.orders VALUES (7, 'a') ON CONFLICT DO NOTHING
guest: INSERT INTO shop.orders VALUES (7, 'a') ON CONFLICT (id) DO NOTHING
guest: INSERT INTO shop.orders VALUES (7, 'a') ON CONFLICT (id) DO UPDATE SET note = 'b'
guest: INSERT INTO shop.orders SELECT id + 10, note FROM shop.orders
guest: UPDATE shop.orders SET note = 'hidden'
guest: UPDATE shop.orders SET id = NULL
keeper: UPDATE shop.orders SET id = NULL
guest: UPDATE shop.orders SET note = note
guest: UPDATE shop.orders SET note = (SELECT note)
guest: UPDATE shop.orders SET note = 'd' WHERE id = 1
guest: UPDATE shop.orders SET note = 'd' RETURNING to_json(orders)
guest: WITH total AS (SELECT count(*) FROM shop.orders) DELETE FROM shop.orders USING total
guest: DELETE FROM shop.orders RETURNING *
guest: DELETE FROM shop.orders
keeper: GRANT TRUNCATE ON ALL TABLES IN SCHEMA shop TO PUBLIC
guest: TRUNCATE shop.orders
guest: TRUNCATE shop.orders RESTART IDENTITY
keeper: REVOKE USAGE ON SCHEMA shop FROM PUBLIC
reader: SELECT * FROM shop.orders
keeper: GRANT USAGE ON SCHEMA shop TO PUBLIC
keeper: REVOKE SELECT ON shop.secrets FROM keeper
keeper: SELECT * FROM shop.secrets
keeper: CREATE TABLE shop.events (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY)
keeper: GRANT INSERT ON shop.events TO guest
guest: INSERT INTO shop.events DEFAULT VALUES
keeper: GRANT CONNECT ON shop.events TO guest
keeper: GRANT SELECT ON shop.events TO missing
reader: LOCK shop.orders IN ACCESS SHARE MODE; SELECT 1
reader: LOCK shop.orders; SELECT 1
-- Membership
guest: SET ROLE missing
postgres: CREATE ROLE analysts IN ROLE reader ROLE guest
postgres: GRANT guest TO reader
postgres: CREATE ROLE guest
postgres: CREATE ROLE pg_guest
guest: SELECT * FROM shop.orders
guest: SELECT pg_has_role('reader', 'usage'), pg_has_role('keeper', 'guest', 'member')
guest: SELECT pg_drop_replication_slot('missing')
postgres: ALTER ROLE guest NOINHERIT
guest: SELECT * FROM shop.orders
guest: SET ROLE reader
guest: RESET ALL
guest: SELECT current_user, session_user, current_setting('is_superuser'), count(*) FROM shop.orders
guest: DISCARD ALL
guest: BEGIN; SET ROLE reader; ROLLBACK
guest: SELECT current_user
postgres: SET ROLE guest
postgres: SELECT * FROM shop.secrets
postgres: RESET ROLE
postgres: DROP ROLE analysts
guest: SET ROLE reader
postgres: DROP ROLE reader
postgres: DROP ROLE keeper
postgres: DROP ROLE postgres
postgres: DROP ROLE IF EXISTS missing
postgres: BEGIN; GRANT SELECT ON shop.secrets TO guest; ROLLBACK
guest: SELECT * FROM shop.secrets
-- Ownership
postgres: ALTER TABLE shop.secrets ADD number serial
keeper: INSERT INTO shop.secrets DEFAULT VALUES
keeper: ALTER TABLE shop.secrets OWNER TO guest
postgres: GRANT guest TO keeper
keeper: ALTER TABLE shop.secrets OWNER TO guest
keeper: GRANT CREATE ON SCHEMA shop TO guest
keeper: ALTER TABLE shop.secrets OWNER TO guest
postgres: REVOKE guest FROM keeper
keeper: ALTER TABLE shop.secrets ADD extra int
guest: ALTER TABLE shop.secrets ADD extra int
guest: ALTER TABLE shop.secrets ADD FOREIGN KEY (extra) REFERENCES shop.events
keeper: GRANT REFERENCES ON shop.events TO guest
guest: ALTER TABLE shop.secrets ADD FOREIGN KEY (extra) REFERENCES shop.events
guest: INSERT INTO shop.secrets (extra) VALUES (1)
guest: REVOKE TRUNCATE ON shop.secrets FROM PUBLIC
keeper: TRUNCATE shop.events CASCADE
postgres: CREATE SEQUENCE shop.linked OWNED BY shop.orders.id
postgres: ALTER SEQUENCE shop.orders_id_seq OWNER TO guest
postgres: GRANT CREATE ON DATABASE postgres TO keeper
keeper: CREATE SCHEMA AUTHORIZATION guest
keeper: CREATE SCHEMA archive
postgres: ALTER SCHEMA archive OWNER TO guest
keeper: CREATE PUBLICATION own FOR ALL TABLES
keeper: CREATE PUBLICATION own FOR TABLES IN SCHEMA shop
keeper: CREATE PUBLICATION own FOR TABLE shop.secrets
keeper: CREATE PUBLICATION own FOR TABLE shop.orders
keeper: ALTER PUBLICATION own ADD TABLES IN SCHEMA shop
keeper: ALTER PUBLICATION own ADD TABLE shop.secrets
postgres: ALTER PUBLICATION changes OWNER TO guest
-- Catalogs
guest: SELECT pubname, pg_get_userbyid(pubowner) FROM pg_publication ORDER BY 1
guest: SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'archive'
guest: SELECT relname, pg_get_userbyid(relowner) FROM pg_class WHERE relnamespace = 'shop'::regnamespace ORDER BY 1
guest: SELECT array_to_string(relacl, ' ') FROM pg_class WHERE relname IN ('orders', 'secrets') ORDER BY relname
guest: SELECT rolname, rolsuper, rolinherit, rolcanlogin, rolreplication, rolpassword FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1
guest: SELECT has_table_privilege('shop.orders', 'SELECT'), has_table_privilege('reader', 'shop.orders', 'insert, select'), has_table_privilege('pg_class', 'select')
guest: SELECT has_schema_privilege('public', 'create'), has_database_privilege('postgres', 'connect'), has_sequence_privilege('shop.orders_id_seq', 'usage')
guest: SELECT has_table_privilege('shop.orders', 'connect')
-- DROP ROLE succeeds once no object refers to the role.
postgres: DROP TABLE shop.orders CASCADE
postgres: DROP ROLE reader
