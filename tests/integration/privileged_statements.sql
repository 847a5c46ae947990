AlterDefaultPrivilegesStmt: ALTER DEFAULT PRIVILEGES FOR ROLE keeper GRANT SELECT ON TABLES TO guest
AlterEnumStmt: ALTER TYPE shop.state ADD VALUE 'paid'
AlterFunctionStmt: ALTER FUNCTION shop.stamp SECURITY DEFINER
AlterOwnerStmt: ALTER SCHEMA shop OWNER TO guest
AlterOwnerStmt: ALTER PUBLICATION changes OWNER TO guest
AlterOwnerStmt: ALTER TYPE shop.state OWNER TO guest
AlterPublicationStmt: ALTER PUBLICATION changes SET (publish = 'insert')
AlterRoleSetStmt: ALTER ROLE keeper SET search_path = public
AlterRoleStmt: ALTER ROLE guest SUPERUSER
AlterRoleStmt: ALTER ROLE guest REPLICATION PASSWORD 'other'
AlterRoleStmt: ALTER ROLE keeper PASSWORD 'other'
AlterSeqStmt: ALTER SEQUENCE shop.orders_id_seq RESTART
AlterSystemStmt: ALTER SYSTEM SET lock_timeout = 1
AlterSystemStmt: ALTER SYSTEM RESET lock_timeout
AlterSystemStmt: ALTER SYSTEM RESET ALL
AlterSubscriptionStmt: ALTER SUBSCRIPTION feed DISABLE
AlterTableStmt: ALTER TABLE shop.orders ADD extra int
AlterTableStmt: ALTER TABLE shop.orders OWNER TO guest
AlterTableStmt: ALTER VIEW shop.summary OWNER TO guest
AlterTableStmt: ALTER TABLE shop.orders REPLICA IDENTITY FULL
CheckPointStmt: CHECKPOINT
CommentStmt: COMMENT ON TABLE shop.orders IS 'a'
CommentStmt: COMMENT ON COLUMN shop.orders.note IS 'a'
CommentStmt: COMMENT ON CONSTRAINT orders_pkey ON shop.orders IS 'a'
CommentStmt: COMMENT ON INDEX shop.by_note IS 'a'
CommentStmt: COMMENT ON VIEW shop.summary IS 'a'
CommentStmt: COMMENT ON SEQUENCE shop.orders_id_seq IS 'a'
CommentStmt: COMMENT ON TYPE shop.state IS 'a'
CommentStmt: COMMENT ON SCHEMA shop IS 'a'
CopyStmt: COPY shop.orders TO STDOUT
CopyStmt: COPY (TABLE shop.orders) TO STDOUT
CopyStmt: COPY shop.orders FROM STDIN
CreateEnumStmt: CREATE TYPE shop.created AS ENUM ('a')
CompositeTypeStmt: CREATE TYPE shop.created AS (a int)
CreateDomainStmt: CREATE DOMAIN shop.created AS int
CreateFunctionStmt: CREATE FUNCTION shop.created() RETURNS int LANGUAGE sql AS 'SELECT 1'
CreateExtensionStmt: CREATE EXTENSION pgcrypto
CreatePublicationStmt: CREATE PUBLICATION created
CreateRoleStmt: CREATE ROLE created
CreateSchemaStmt: CREATE SCHEMA created
CreateSeqStmt: CREATE SEQUENCE created
CreateStmt: CREATE TABLE created (id int)
CreateStmt: CREATE TABLE shop.created (id int)
CreateSubscriptionStmt: CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)
CreateTableAsStmt: CREATE TABLE created AS SELECT 1
CreateTrigStmt: CREATE TRIGGER created AFTER INSERT ON shop.orders EXECUTE FUNCTION shop.stamp()
DeclareCursorStmt: DECLARE orders CURSOR FOR TABLE shop.orders; FETCH orders
DeleteStmt: DELETE FROM shop.orders
DropRoleStmt: DROP ROLE reader
DropStmt: DROP TABLE shop.orders
DropStmt: DROP INDEX shop.by_note
DropStmt: DROP SEQUENCE shop.orders_id_seq CASCADE
DropStmt: DROP SCHEMA shop CASCADE
DropStmt: DROP PUBLICATION changes
DropStmt: DROP VIEW shop.summary
DropStmt: DROP INDEX CONCURRENTLY shop.by_note
DropStmt: DROP TYPE shop.state
DropSubscriptionStmt: DROP SUBSCRIPTION feed
ExecuteStmt: PREPARE query AS TABLE shop.orders; EXECUTE query
ExplainStmt: EXPLAIN TABLE shop.orders
ExplainStmt: EXPLAIN ANALYZE DELETE FROM shop.orders
GrantRoleStmt: GRANT keeper TO guest
GrantRoleStmt: REVOKE keeper FROM reader
GrantStmt: GRANT SELECT ON shop.orders TO guest
GrantStmt: REVOKE SELECT ON shop.orders FROM reader
GrantStmt: GRANT ALL ON ALL SEQUENCES IN SCHEMA shop TO guest
IndexStmt: CREATE INDEX ON shop.orders (note)
IndexStmt: CREATE INDEX CONCURRENTLY ON shop.orders (note)
InsertStmt: INSERT INTO shop.orders VALUES (2, 'a')
LockStmt: LOCK shop.orders IN ACCESS SHARE MODE; SELECT 1
RenameStmt: ALTER TABLE shop.orders RENAME TO renamed
RenameStmt: ALTER TABLE shop.orders RENAME note TO renamed
ReindexStmt: REINDEX INDEX shop.by_note
ReindexStmt: REINDEX SCHEMA shop
ReindexStmt: REINDEX TABLE CONCURRENTLY shop.orders
RenameStmt: ALTER INDEX shop.by_note RENAME TO renamed
RenameStmt: ALTER PUBLICATION changes RENAME TO renamed
RenameStmt: ALTER VIEW shop.summary RENAME TO renamed
RenameStmt: ALTER TABLE shop.orders RENAME CONSTRAINT orders_pkey TO renamed
RenameStmt: ALTER TYPE shop.state RENAME TO renamed
SelectStmt: SELECT count(*) FROM shop.orders
SelectStmt: SELECT set_config('role', 'keeper', false)
SelectStmt: SELECT current_setting('ssl_key_file'), current_setting('data_directory')
SelectStmt: SELECT nextval('shop.orders_id_seq')
SelectStmt: SELECT currval('shop.orders_id_seq')
SelectStmt: SELECT setval('shop.orders_id_seq', 1)
SelectStmt: WITH removed AS (DELETE FROM shop.orders) SELECT 1
SelectStmt: SELECT pg_promote()
SelectStmt: SELECT pg_reload_conf()
SelectStmt: SELECT pg_ls_waldir()
SelectStmt: SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'keeper'
SelectStmt: SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'keeper'
SelectStmt: SELECT pg_create_logical_replication_slot('feed', 'pgoutput')
SelectStmt: SELECT pg_create_physical_replication_slot('feed')
SelectStmt: SELECT pg_copy_logical_replication_slot('feed', 'other')
SelectStmt: SELECT pg_copy_physical_replication_slot('feed', 'other')
SelectStmt: SELECT pg_replication_slot_advance('feed', '1/0')
SelectStmt: SELECT pg_drop_replication_slot('feed')
SelectStmt: SELECT pg_logical_slot_get_changes('feed', NULL, NULL)
SelectStmt: SELECT pg_logical_slot_get_binary_changes('feed', NULL, NULL)
SelectStmt: SELECT pg_logical_slot_peek_changes('feed', NULL, NULL, VARIADIC ARRAY['a', 'b'])
SelectStmt: SELECT * FROM pg_logical_slot_peek_binary_changes('feed', NULL, NULL)
SelectStmt: TABLE shop.summary
TruncateStmt: TRUNCATE shop.orders
UpdateStmt: UPDATE shop.orders SET note = 'a'
VariableSetStmt: SET ROLE postgres
VariableShowStmt: SHOW data_directory
ViewStmt: CREATE VIEW shop.created AS SELECT 1
ViewStmt: CREATE OR REPLACE VIEW shop.summary AS SELECT 2 AS total
