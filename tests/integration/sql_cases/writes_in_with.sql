CREATE SCHEMA writes; SET search_path = writes
CREATE TABLE jobs (id serial PRIMARY KEY, state text DEFAULT 'new', cost int CHECK (cost >= 0))
CREATE TABLE steps (job int REFERENCES jobs, name text)
CREATE TABLE done (id int PRIMARY KEY, state text, cost int)
CREATE INDEX ON jobs (lower(state)) WHERE cost > 0
WITH a AS (INSERT INTO jobs (cost) SELECT generate_series(1, 20) RETURNING *) SELECT * FROM a
WITH a (key) AS (INSERT INTO jobs (cost) VALUES ($1) RETURNING id, state) SELECT * FROM a WHERE state = $2

-- All parts read the same snapshot.
WITH a AS (UPDATE jobs SET cost = 100 WHERE id = 1 RETURNING *) SELECT a.cost, jobs.cost FROM a JOIN jobs USING (id)
WITH a AS (INSERT INTO jobs VALUES (50) RETURNING id) SELECT count(*) FROM jobs WHERE id IN (TABLE a)
WITH a AS (INSERT INTO jobs VALUES (51) RETURNING id) UPDATE jobs SET cost = 1 WHERE id = (TABLE a)
WITH a AS (DELETE FROM jobs WHERE id >= 50 RETURNING id) SELECT (SELECT count(*) FROM a), count(*) FROM jobs
BEGIN; UPDATE jobs SET cost = 7 WHERE id = 2; INSERT INTO jobs VALUES (52, 'own', 1)
WITH a AS (UPDATE jobs SET cost = cost + 1, state = 'x' WHERE id IN (2, 52) RETURNING *) SELECT * FROM a JOIN jobs USING (id)
WITH a AS (DELETE FROM jobs WHERE id = 52 RETURNING 1) SELECT * FROM a, jobs WHERE lower(state) = 'x' AND cost > 0
COMMIT

-- A write runs once and to its end, however much of it is read.
WITH a AS (UPDATE jobs SET cost = cost + 1 RETURNING id) SELECT 1 FROM a LIMIT 1
WITH a AS (UPDATE jobs SET cost = cost + 1 RETURNING id) SELECT 1 FROM a WHERE false
WITH a AS (UPDATE jobs SET cost = cost + 1) SELECT 1
WITH a AS (UPDATE jobs SET cost = cost + 1) SELECT
WITH a AS (UPDATE jobs SET cost = cost + 1 RETURNING id), b AS (TABLE a) SELECT 1
WITH a AS NOT MATERIALIZED (UPDATE jobs SET cost = cost + 1 RETURNING id) SELECT count(*) FROM a x, a y
WITH a AS (UPDATE jobs SET cost = cost + 1 RETURNING *) SELECT (SELECT cost FROM a WHERE id = n) FROM generate_series(1, 3) n
WITH a AS (DELETE FROM jobs WHERE id = 20 RETURNING id) SELECT id FROM a UNION ALL SELECT -id FROM a
WITH a AS (DELETE FROM jobs WHERE id = 19 RETURNING ROW(id, state) AS r, ARRAY[id], NULL AS n) SELECT to_json(r), * FROM a
TABLE jobs

-- Chains, and queries that several parts read.
WITH a AS (DELETE FROM jobs WHERE id > 15 RETURNING *) INSERT INTO done TABLE a RETURNING id
WITH next AS (SELECT id FROM jobs WHERE state = 'new' ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED), a AS (UPDATE jobs SET state = 'taken' FROM next WHERE jobs.id = next.id RETURNING jobs.*) SELECT * FROM next JOIN a USING (id)
WITH n AS (SELECT nextval('jobs_id_seq') AS id), a AS (INSERT INTO jobs TABLE n), b AS (INSERT INTO steps TABLE n) TABLE n
WITH n AS (SELECT 3 AS id), a AS (UPDATE jobs SET cost = (SELECT max(cost) FROM done WHERE done.id > jobs.id) WHERE id IN (TABLE n) RETURNING cost) TABLE a
WITH n AS (SELECT 4 AS id), a AS (DELETE FROM jobs USING n WHERE jobs.id = n.id) TABLE n
WITH a AS (WITH n AS (SELECT 5) UPDATE jobs SET cost = 0 WHERE id = (TABLE n) RETURNING id) DELETE FROM done USING a WHERE done.id = a.id + 11
WITH a AS (UPDATE done SET cost = 0 WHERE id = 99 RETURNING 1) INSERT INTO done SELECT 99 WHERE NOT EXISTS (TABLE a)
WITH a AS (UPDATE done SET cost = 0 WHERE id = 99 RETURNING 1) INSERT INTO done SELECT 99 WHERE NOT EXISTS (TABLE a)
WITH a AS (INSERT INTO done VALUES (98), (99) ON CONFLICT DO NOTHING RETURNING id) TABLE a UNION ALL SELECT id FROM done
WITH a AS (INSERT INTO done VALUES (97), (99) ON CONFLICT (id) DO UPDATE SET cost = 5 RETURNING *) TABLE a
WITH RECURSIVE b AS (INSERT INTO done TABLE a RETURNING id), a AS (DELETE FROM jobs WHERE id IN (TABLE n) RETURNING *), n (id) AS (SELECT 6 UNION SELECT id + 1 FROM n WHERE id < 8) TABLE b
CREATE TABLE moved AS WITH a AS (DELETE FROM done WHERE id > 97 RETURNING *) TABLE a
CREATE TABLE unmoved AS WITH a AS (DELETE FROM done RETURNING *) TABLE a WITH NO DATA
TABLE moved
TABLE done

-- A row is written at most once.
WITH a AS (UPDATE jobs SET cost = 1 WHERE id = 9) UPDATE jobs SET cost = 2 WHERE id = 9
WITH a AS (UPDATE jobs SET cost = 1 WHERE id = 10 RETURNING id) DELETE FROM jobs WHERE id IN (TABLE a)
WITH a AS (UPDATE jobs SET cost = 1 WHERE id = 11), b AS (UPDATE jobs SET cost = 2 WHERE id = 11) SELECT 1
WITH a AS (DELETE FROM jobs WHERE id = 12 RETURNING id) UPDATE jobs SET cost = 1 FROM a WHERE jobs.id >= a.id
WITH a AS (UPDATE jobs SET id = 113 WHERE id = 13 RETURNING id) UPDATE jobs SET cost = 3 FROM a WHERE jobs.id >= 13
WITH a AS (DELETE FROM jobs WHERE id = 14 RETURNING id) INSERT INTO jobs TABLE a
WITH a AS (DELETE FROM jobs WHERE id = 14) INSERT INTO jobs VALUES (14)
WITH a AS (INSERT INTO jobs VALUES (70) RETURNING id) INSERT INTO jobs TABLE a ON CONFLICT (id) DO UPDATE SET cost = 1
TABLE jobs

-- Foreign keys are checked after all parts, and an error undoes them all.
WITH a AS (INSERT INTO steps VALUES (60) RETURNING job) INSERT INTO jobs TABLE a
WITH a AS (DELETE FROM steps WHERE job = 60) DELETE FROM jobs WHERE id = 60
WITH a AS (INSERT INTO steps VALUES (61)) DELETE FROM done
WITH a AS (UPDATE jobs SET cost = -1) DELETE FROM done
WITH a AS (DELETE FROM done RETURNING id) SELECT 1 / (id - id) FROM a
TABLE steps
TABLE done

WITH a AS (DELETE FROM jobs) TABLE a
SELECT * FROM (WITH a AS (DELETE FROM jobs RETURNING id) TABLE a) s
INSERT INTO done WITH a AS (DELETE FROM jobs RETURNING *) TABLE a
WITH a AS (WITH b AS (DELETE FROM done) DELETE FROM jobs) SELECT 1
WITH RECURSIVE a AS (INSERT INTO done TABLE a RETURNING *) TABLE a
CREATE VIEW writer AS WITH a AS (DELETE FROM jobs RETURNING id) TABLE a
DECLARE writer CURSOR WITH HOLD FOR WITH a AS (DELETE FROM jobs RETURNING id) TABLE a
BEGIN READ ONLY; WITH a AS (DELETE FROM done) SELECT 1
ROLLBACK
BEGIN; CREATE PUBLICATION steps FOR TABLE steps; WITH a AS (DELETE FROM steps) SELECT 1
ROLLBACK

CREATE ROLE mover; GRANT USAGE ON SCHEMA writes TO mover; GRANT INSERT ON done TO mover; GRANT SELECT ON jobs TO mover; SET ROLE mover
WITH a AS (INSERT INTO done VALUES (200)) SELECT 1
WITH a AS (INSERT INTO done VALUES (201)), b AS (INSERT INTO done VALUES (202)) INSERT INTO done VALUES (203)
WITH a AS (INSERT INTO done VALUES (204) RETURNING id) SELECT 1
WITH a AS (INSERT INTO done VALUES (205)) TABLE done
WITH a AS (DELETE FROM jobs) SELECT 1
WITH a AS (UPDATE jobs SET cost = 1) INSERT INTO done VALUES (206)
RESET ROLE

-- A locking query that precedes a write returns the old rows.
CREATE TABLE balances (id int PRIMARY KEY, amount int); CREATE TABLE balance_changes (old_amount int, new_amount int); INSERT INTO balances VALUES (1, 10), (2, 20)
WITH old AS (SELECT * FROM balances WHERE id = 1 FOR UPDATE), new AS (UPDATE balances SET amount = 11 WHERE id = 1 RETURNING *) SELECT old.amount, new.amount FROM old, new
WITH old AS (SELECT * FROM balances WHERE id = 1 FOR SHARE), new AS (UPDATE balances SET amount = 12 WHERE id = 1 RETURNING *) TABLE old UNION ALL TABLE new ORDER BY 2
WITH old AS (SELECT amount FROM balances WHERE id = 1 FOR UPDATE), new AS (UPDATE balances SET amount = 13 WHERE id = 1 RETURNING amount) INSERT INTO balance_changes SELECT (TABLE old), (TABLE new) RETURNING *
WITH old AS (SELECT amount FROM balances WHERE id = 1 FOR UPDATE), new AS (UPDATE balances SET amount = 14 WHERE id = 1 RETURNING amount), logged AS (INSERT INTO balance_changes SELECT (TABLE old), (TABLE new)) SELECT 1
WITH RECURSIVE other AS (SELECT * FROM balances WHERE id > (SELECT id FROM new) FOR UPDATE), new AS (UPDATE balances SET amount = 15 WHERE id = 1 RETURNING *) TABLE other
WITH old AS (SELECT * FROM balances FOR UPDATE), removed AS (DELETE FROM balances RETURNING *) SELECT (SELECT sum(amount) FROM old), (SELECT count(*) FROM removed)
TABLE balance_changes ORDER BY 2
