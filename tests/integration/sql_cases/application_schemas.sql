CREATE TYPE "Status" AS ENUM ('new', 'paid'); CREATE EXTENSION pg_trgm
CREATE TABLE invoices (tenant uuid, number text, details jsonb, status "Status" NOT NULL DEFAULT "Status"('new') CHECK (status <> "Status"('paid')))
BEGIN; SET LOCAL search_path = ''; INSERT INTO public.invoices DEFAULT VALUES RETURNING status::text
ROLLBACK
SELECT "Status"('paid')::text, "Status"('new'::text)::text
SELECT "Status"('lost')
SELECT "Status"(1)
CREATE INDEX by_number ON invoices USING gin (tenant, number gin_trgm_ops)
CREATE EXTENSION btree_gin
CREATE INDEX by_number ON invoices USING gin (tenant, number gin_trgm_ops) WHERE details IS NULL
CREATE INDEX by_details ON invoices USING gin (details jsonb_path_ops, number, status)
CREATE INDEX ON invoices USING gin (tenant gin_trgm_ops, number gin_trgm_ops)
CREATE INDEX ON invoices USING gin (tenant, details DESC)
CREATE INDEX ON invoices USING hash (tenant, number)
SELECT indexdef FROM pg_indexes WHERE tablename = 'invoices'
DROP EXTENSION btree_gin
ALTER TABLE invoices ALTER tenant SET STATISTICS 1000, ALTER number SET STATISTICS -1, ALTER details SET STATISTICS 0
ALTER TABLE invoices ALTER missing SET STATISTICS 1
ALTER TABLE ONLY invoices ALTER tenant SET (n_distinct = -0.02, n_distinct_inherited = 5), ALTER number RESET (n_distinct)
ALTER TABLE invoices ALTER tenant SET (n_distinct = -2)
ALTER TABLE invoices ALTER tenant SET (n_distinct = many)
GRANT SELECT ON invoices TO postgres WITH GRANT OPTION
-- Hibernate and Flyway call these.
SELECT * FROM pg_get_keywords() WHERE word IN ('abort', 'bigint', 'binary', 'day', 'select', 'zone')
CREATE FUNCTION pay(int, "Status"[], varchar, timestamptz) RETURNS int LANGUAGE sql AS 'SELECT 1'
SELECT oidvectortypes(proargtypes), oidvectortypes(''), oidvectortypes('0 1') FROM pg_proc WHERE proname = 'pay'
DROP FUNCTION pay; DROP TABLE invoices; DROP TYPE "Status"; DROP EXTENSION btree_gin, pg_trgm
