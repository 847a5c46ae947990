WITH RECURSIVE r (n) AS (WITH s AS (SELECT 5 AS n) SELECT n FROM s UNION ALL SELECT r.n + s.n FROM r, s WHERE r.n < 20) TABLE r
SELECT (WITH RECURSIVE r (n) AS (WITH s AS (SELECT i) SELECT i FROM s UNION SELECT n + s.i FROM r, s WHERE n < 9) SELECT sum(n) FROM r) FROM generate_series(1, 4) i
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH s AS (TABLE r) SELECT n + 1 FROM s WHERE n < 4)) TABLE r
WITH RECURSIVE r (n) AS (WITH r AS (SELECT 7) TABLE r UNION ALL TABLE r) TABLE r
WITH RECURSIVE r (n) AS (WITH s AS (TABLE r) SELECT 1 UNION TABLE s) TABLE r
WITH RECURSIVE r (n) AS (TABLE s UNION ALL SELECT n + 1 FROM r WHERE n < 3), s AS (TABLE t), t AS (SELECT 1) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION TABLE s), s (n) AS (SELECT 2 UNION TABLE r) TABLE r
WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT 2 ORDER BY n DESC LIMIT 1) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r ORDER BY 1) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT count(*) FROM r) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT * FROM (SELECT max(n) FROM r) s) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT i FROM generate_series(1, 2) i LEFT JOIN r ON n = i) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT i FROM r LEFT JOIN generate_series(1, 2) i ON n < i) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 EXCEPT TABLE r)) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT n + 1 FROM r EXCEPT SELECT 3)) TABLE r
WITH RECURSIVE r (n) AS (SELECT 1 UNION (TABLE r INTERSECT ALL SELECT 1)) TABLE r
CREATE TABLE excluded (id int PRIMARY KEY, note text); INSERT INTO excluded VALUES (1), (2)
SELECT a.id, j.id FROM excluded a, (excluded a JOIN excluded b USING (id)) j
SELECT count(*) FROM excluded a JOIN (excluded a JOIN excluded b ON a.id < b.id) j ON a.id = 1
SELECT count(*) FROM excluded a, (excluded b JOIN excluded c USING (id) AS a) j
SELECT count(*) FROM excluded a, (excluded a JOIN excluded b USING (id))
SELECT count(*) FROM excluded j, (excluded a JOIN excluded b USING (id)) j
SELECT count(*) FROM (excluded a JOIN excluded a USING (id)) j
INSERT INTO excluded VALUES (1) ON CONFLICT (id) DO UPDATE SET note = 'a' RETURNING excluded.*
INSERT INTO excluded VALUES (1) ON CONFLICT (id) DO UPDATE SET note = excluded.note
-- ALTER TABLE and ALTER INDEX rename any relation.
CREATE TABLE tickets (id serial PRIMARY KEY); CREATE VIEW ticket_ids AS SELECT id FROM tickets
ALTER TABLE ticket_ids RENAME TO ticket_view
ALTER TABLE ticket_view RENAME id TO number
ALTER VIEW ticket_view RENAME number TO ticket_number
ALTER TABLE tickets_pkey RENAME TO ticket_key
ALTER TABLE tickets_id_seq RENAME TO ticket_counter
ALTER SEQUENCE ticket_counter RENAME TO ticket_numbers
ALTER SEQUENCE ticket_numbers RENAME TO tickets
ALTER INDEX tickets RENAME TO old_tickets
ALTER VIEW old_tickets RENAME TO tickets
ALTER SEQUENCE old_tickets RENAME TO tickets
ALTER TABLE ticket_view ADD note text
ANALYZE ticket_view
INSERT INTO old_tickets DEFAULT VALUES
SELECT *, currval('ticket_numbers') FROM ticket_view
DROP SEQUENCE ticket_numbers
-- A name of type text is resolved by each call, and a regclass constant once.
CREATE SEQUENCE late; CREATE SEQUENCE early
CREATE TABLE claims (a bigint DEFAULT nextval('late'::text), b bigint DEFAULT setval('early', 5), c bigint DEFAULT nextval('absent'::varchar))
DROP SEQUENCE late
DROP SEQUENCE early
INSERT INTO claims (c) VALUES (0)
CREATE SEQUENCE late START 40; ALTER SEQUENCE early RENAME TO earlier
INSERT INTO claims (c) VALUES (0) RETURNING *
CREATE TABLE invoices (id int GENERATED ALWAYS AS IDENTITY, number serial)
ALTER SEQUENCE invoices_id_seq OWNED BY NONE
ALTER SEQUENCE invoices_id_seq OWNED BY invoices.number
ALTER SEQUENCE invoices_number_seq OWNED BY NONE
