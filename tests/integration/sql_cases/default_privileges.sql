CREATE ROLE maker; CREATE ROLE viewer; CREATE ROLE editor; CREATE SCHEMA granted AUTHORIZATION maker; CREATE SCHEMA ungranted AUTHORIZATION maker
CREATE VIEW default_rules AS SELECT pg_get_userbyid(defaclrole), defaclnamespace::regnamespace::text, defaclobjtype, replace(defaclacl::text, 'tm/', 't/') FROM pg_default_acl
ALTER DEFAULT PRIVILEGES FOR ROLE maker GRANT SELECT ON TABLES TO viewer
ALTER DEFAULT PRIVILEGES FOR ROLE maker GRANT USAGE ON SCHEMAS TO editor, viewer
SET ROLE maker
ALTER DEFAULT PRIVILEGES IN SCHEMA granted GRANT INSERT, UPDATE ON TABLES TO editor, viewer
ALTER DEFAULT PRIVILEGES IN SCHEMA granted REVOKE SELECT, UPDATE ON TABLES FROM viewer
ALTER DEFAULT PRIVILEGES IN SCHEMA granted GRANT ALL ON SEQUENCES TO PUBLIC
ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM maker
ALTER DEFAULT PRIVILEGES FOR ROLE viewer GRANT SELECT ON TABLES TO maker
ALTER DEFAULT PRIVILEGES GRANT USAGE ON TABLES TO viewer
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO missing
ALTER DEFAULT PRIVILEGES IN SCHEMA missing GRANT SELECT ON TABLES TO viewer
ALTER DEFAULT PRIVILEGES IN SCHEMA granted GRANT USAGE ON SCHEMAS TO viewer
CREATE TABLE granted.a (id serial); CREATE VIEW granted.b AS SELECT 1; CREATE TABLE granted.c AS SELECT 1; CREATE TABLE ungranted.d (id serial)
DELETE FROM granted.a
RESET ROLE
CREATE TABLE granted.e (); ALTER TABLE granted.c ADD id serial; CREATE SCHEMA later AUTHORIZATION maker
TABLE default_rules
SELECT relname, replace(relacl::text, 'tm/', 't/') FROM pg_class WHERE relnamespace = 'granted'::regnamespace OR oid = 'ungranted.d'::regclass
SELECT nspacl::text FROM pg_namespace WHERE nspname = 'later'
SELECT has_table_privilege('viewer', 'granted.a', 'INSERT'), has_table_privilege('viewer', 'ungranted.d', 'INSERT'), has_sequence_privilege('viewer', 'ungranted.d_id_seq', 'USAGE')

-- The defaults of the creating role do not apply to another owner's object.
ALTER DEFAULT PRIVILEGES GRANT CREATE ON SCHEMAS TO editor; CREATE SCHEMA foreign_owned AUTHORIZATION viewer
SELECT has_schema_privilege('editor', 'foreign_owned', 'CREATE')
ALTER DEFAULT PRIVILEGES REVOKE ALL ON SCHEMAS FROM editor

DROP SCHEMA granted, ungranted, later, foreign_owned CASCADE
TABLE default_rules
DROP ROLE viewer
DROP ROLE maker
ALTER DEFAULT PRIVILEGES FOR ROLE maker REVOKE ALL ON TABLES FROM viewer
ALTER DEFAULT PRIVILEGES FOR ROLE maker REVOKE ALL ON SCHEMAS FROM viewer, editor
ALTER DEFAULT PRIVILEGES FOR ROLE maker GRANT DELETE ON TABLES TO maker
TABLE default_rules
DROP ROLE maker, viewer, editor; DROP VIEW default_rules
