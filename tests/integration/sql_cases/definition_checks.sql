-- Sequence bounds must contain the current value
CREATE SEQUENCE counter CACHE 0
CREATE SEQUENCE counter CACHE 1
ALTER SEQUENCE counter CACHE -1
ALTER SEQUENCE counter MINVALUE 10 START 10
SELECT setval('counter', 40000)
ALTER SEQUENCE counter MAXVALUE 39999
ALTER SEQUENCE counter AS smallint
ALTER SEQUENCE counter MINVALUE 10 MAXVALUE 40000 START 10
ALTER SEQUENCE counter MAXVALUE 20 RESTART
SELECT nextval('counter')
CREATE TABLE numbered (id int GENERATED ALWAYS AS IDENTITY)
SELECT setval('numbered_id_seq', 40000)
ALTER TABLE numbered ALTER id TYPE smallint
ALTER TABLE numbered ALTER id SET MAXVALUE 5

-- Invalid names and options
CREATE TABLE box (xmin int)
CREATE TABLE box AS SELECT 1 AS xmax
ALTER TABLE numbered ADD ctid int
ALTER TABLE numbered RENAME id TO tableoid
CREATE VIEW bounds AS SELECT 1 AS xmin
CREATE TABLE transactions (id xid PRIMARY KEY)
CREATE INDEX ON numbered (id) INCLUDE (id DESC)
CREATE INDEX ON numbered (id) INCLUDE (id NULLS FIRST)
CREATE INDEX ON numbered (id) INCLUDE (id int4_ops)
CREATE INDEX ON numbered (id) INCLUDE (id)
VACUUM (missing) numbered
ANALYZE (missing) numbered
VACUUM (ANALYZE, SKIP_LOCKED true) numbered

-- Type changes that keep the values of stored constants
CREATE TABLE orders (status varchar(5) CHECK (status IN ('new', 'paid')), price numeric CHECK (price > 0.5 OR price = 0), day date CHECK (day >= '2020-01-01'), amount int CHECK (amount = ANY ('{1,2}') OR amount > '5'))
CREATE INDEX ON orders ((amount + 1)) WHERE status <> 'paid'
ALTER TABLE orders ALTER status TYPE text, ALTER price TYPE int, ALTER day TYPE timestamp, ALTER amount TYPE bigint
ALTER TABLE orders ALTER status TYPE char(4), ALTER price TYPE float8, ALTER day TYPE timestamptz, ALTER amount TYPE numeric
INSERT INTO orders VALUES ('new', 0, '2020-01-01', 2) RETURNING status, price, amount
INSERT INTO orders (day) VALUES ('2019-12-31 23:00')
INSERT INTO orders (amount) VALUES (3)
