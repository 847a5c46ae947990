CREATE TABLE buyer (id int PRIMARY KEY, code text UNIQUE)
CREATE TABLE sale (id int, buyer_id int CONSTRAINT late REFERENCES buyer DEFERRABLE INITIALLY DEFERRED, code text, CONSTRAINT early FOREIGN KEY (code) REFERENCES buyer (code) ON UPDATE RESTRICT DEFERRABLE)
CREATE TABLE invalid (id int REFERENCES buyer NOT DEFERRABLE INITIALLY DEFERRED)
INSERT INTO sale VALUES (1, 1)
BEGIN; INSERT INTO sale VALUES (1, 1)
COMMIT
BEGIN; INSERT INTO sale VALUES (1, 1); INSERT INTO buyer VALUES (1, 'a'); COMMIT
BEGIN; INSERT INTO sale VALUES (2, 9), (3, 8); UPDATE sale SET buyer_id = 1 WHERE id = 2; DELETE FROM sale WHERE id = 3; COMMIT
BEGIN; INSERT INTO sale VALUES (4, 9); UPDATE sale SET id = 5 WHERE id = 4; COMMIT
BEGIN; DELETE FROM buyer
COMMIT AND CHAIN
BEGIN; DELETE FROM buyer; INSERT INTO buyer VALUES (1, 'b'); COMMIT
BEGIN; UPDATE buyer SET id = 2; UPDATE sale SET buyer_id = 2, code = 'b'; COMMIT
-- Savepoints
BEGIN; SAVEPOINT s; INSERT INTO sale VALUES (6, 9); ROLLBACK TO s; COMMIT
BEGIN; INSERT INTO sale VALUES (6, 9); SAVEPOINT s; INSERT INTO buyer VALUES (9); SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; INSERT INTO sale VALUES (7, 8); INSERT INTO buyer VALUES (8)
COMMIT
-- SET CONSTRAINTS
INSERT INTO sale VALUES (8, 2, 'c'); INSERT INTO buyer VALUES (3, 'c')
BEGIN; SET CONSTRAINTS early DEFERRED; INSERT INTO sale VALUES (8, 2, 'c'); SET CONSTRAINTS public.late IMMEDIATE; INSERT INTO buyer VALUES (3, 'c'); COMMIT
BEGIN; SET CONSTRAINTS ALL DEFERRED; UPDATE buyer SET code = 'd' WHERE id = 3
ROLLBACK
BEGIN; INSERT INTO sale VALUES (9, 9)
SET CONSTRAINTS ALL IMMEDIATE
ROLLBACK
SET CONSTRAINTS missing DEFERRED
SET CONSTRAINTS buyer_pkey DEFERRED
SELECT * FROM sale FULL JOIN buyer ON buyer_id = buyer.id
-- NOT VALID
CREATE TABLE refund (id int, CHECK (id > 0) NOT VALID, FOREIGN KEY (id) REFERENCES buyer NOT VALID); SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'refund'::regclass
DROP TABLE refund
ALTER TABLE sale ADD CONSTRAINT small CHECK (id < 5) NOT VALID, ADD CONSTRAINT known FOREIGN KEY (id) REFERENCES buyer NOT VALID
ALTER TABLE sale ADD CHECK (id > 0), ADD number serial
SELECT conname, condeferrable, condeferred, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'sale'::regclass AND contype <> 'n'
SELECT constraint_name::text, is_deferrable::text, initially_deferred::text FROM information_schema.table_constraints WHERE table_name = 'sale' AND constraint_type = 'FOREIGN KEY'
INSERT INTO sale VALUES (6)
INSERT INTO sale VALUES (4)
UPDATE sale SET code = NULL WHERE id = 1
ALTER TABLE sale VALIDATE CONSTRAINT small
ALTER TABLE sale VALIDATE CONSTRAINT known
ALTER TABLE sale VALIDATE CONSTRAINT missing
ALTER TABLE buyer VALIDATE CONSTRAINT buyer_pkey
DELETE FROM sale WHERE id <> 2
ALTER TABLE sale VALIDATE CONSTRAINT small, VALIDATE CONSTRAINT known
SELECT bool_and(convalidated) FROM pg_constraint WHERE conrelid = 'sale'::regclass
DROP TABLE sale, buyer
