CREATE TABLE pl (id int PRIMARY KEY, name text NOT NULL, price numeric(8,2))
INSERT INTO pl VALUES (1, 'a', 1.5), (2, 'b', 2.5), (3, 'c', NULL)
-- pl_run makes a function of its argument, and calls it.
CREATE FUNCTION pl_run(body text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE format('CREATE OR REPLACE FUNCTION pl_case() RETURNS text LANGUAGE plpgsql AS %L', body); EXECUTE 'SELECT pl_case()' INTO result; RETURN result; END $$
-- Variables
SELECT pl_run($$ DECLARE a int := 1.6; b numeric(4,1) DEFAULT a / 3.0; c varchar(3) = 'ab'; d date := '2020-01-02'; "E f" bool := 'yes'; BEGIN RETURN concat_ws(',', a, b, c, d + 1, "E f"); END $$)
SELECT pl_run($$ DECLARE a pl.price%TYPE := 1; b a%TYPE := 2.345; r pl%ROWTYPE; s public.pl; BEGIN r.price := 1.234; s.name = 'x'; RETURN concat_ws(',', a, b, r, s, s.id IS NULL); END $$)
SELECT pl_run($$ DECLARE c varchar(2); BEGIN c := 'long'; RETURN c; END $$)
SELECT pl_run($$ DECLARE a int; BEGIN a := 'x'; END $$)
SELECT pl_run($$ DECLARE a int NOT NULL := 1; BEGIN a := NULL; END $$)
SELECT pl_run($$ DECLARE a int NOT NULL; BEGIN END $$)
SELECT pl_run($$ DECLARE a CONSTANT int := 1; BEGIN a := 2; END $$)
SELECT pl_run($$ DECLARE a int; a text; BEGIN END $$)
SELECT pl_run($$ DECLARE a pl_missing; BEGIN END $$)
SELECT pl_run($$ DECLARE a pl_missing%ROWTYPE; BEGIN END $$)
SELECT pl_run($$ BEGIN a := 1; END $$)
SELECT pl_run($$ <<top>> DECLARE a int := 1; BEGIN DECLARE a int := a + 10; b ALIAS FOR a; BEGIN top.a := 2; b := b + 1; RETURN a || ',' || top.a; END; END top $$)
SELECT pl_run($$ DECLARE a int[]; i int := 3; BEGIN a[i] := 1; a[i + 2] := '2'; RETURN a::text || a[3]; END $$)
SELECT pl_run($$ DECLARE id int := 2; BEGIN RETURN (SELECT name FROM pl WHERE id = 1); END $$)
SELECT pl_run($$ #variable_conflict use_variable DECLARE id int := 2; BEGIN RETURN (SELECT name FROM pl WHERE pl.id = id); END $$)
SELECT pl_run($$ #variable_conflict use_column DECLARE id int := 2; BEGIN RETURN (SELECT name FROM pl WHERE id = 1); END $$)
SELECT pl_run($$ DECLARE id int := 9; name text := 'n'; BEGIN INSERT INTO pl (id, name) VALUES (id, name); DELETE FROM pl WHERE pl.id = 9 RETURNING pl.name || '!' INTO name; RETURN name; END $$)
SELECT pl_run($$ DECLARE a text; BEGIN a := name FROM pl WHERE id = 2; RETURN a; END $$)
SELECT pl_run($$ BEGIN RETURN name FROM pl; END $$)
SELECT pl_run($$ BEGIN RETURN 1, 2; END $$)
-- Records
SELECT pl_run($$ DECLARE r record; BEGIN RETURN r.a; END $$)
SELECT pl_run($$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; RETURN r.b; END $$)
SELECT pl_run($$ DECLARE r record; t text; BEGIN SELECT * INTO r FROM pl WHERE id = 1; r.name := 'z'; t := to_jsonb(r) || jsonb_build_object('n', r.name); SELECT 5 AS b INTO r WHERE false; RETURN t || r::text || (r IS NULL) || FOUND; END $$)
SELECT pl_run($$ DECLARE r pl; BEGIN r := ROW(7, 'g'); INSERT INTO pl VALUES (r.*); r.id := 8; INSERT INTO pl SELECT r.*; r := NULL; DELETE FROM pl WHERE id > 6; GET DIAGNOSTICS r.id = ROW_COUNT; RETURN r; END $$)
SELECT pl_run($$ DECLARE r record; s record; BEGIN r := ROW(1, 'a'::text); s := r; r.f1 := 2; RETURN s.f1 || r::text || (r IS DISTINCT FROM s); END $$)
-- Control flow
SELECT pl_run($$ DECLARE t text := ''; BEGIN FOR i IN 1..4 LOOP IF i = 1 THEN t := t || 'a'; ELSIF i = 2 THEN NULL; ELSEIF NULL THEN t := 'x'; ELSE t := t || i; END IF; END LOOP; RETURN t || FOUND; END $$)
SELECT pl_run($$ DECLARE t text := ''; BEGIN FOR i IN REVERSE 10..1 BY 4 LOOP t := t || i; i := 0; END LOOP; FOR i IN 2147483646..2147483647 LOOP t := t || '.'; END LOOP; FOR i IN 1..0 LOOP END LOOP; RETURN t || FOUND; END $$)
SELECT pl_run($$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$)
SELECT pl_run($$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$)
SELECT pl_run($$ DECLARE t text := ''; n int := 0; BEGIN <<a>> LOOP n := n + 1; EXIT WHEN n > 4; WHILE true LOOP CONTINUE a WHEN n = 2; EXIT a WHEN n = 4; t := t || n; EXIT; END LOOP; END LOOP a; <<b>> BEGIN EXIT b; t := 'x'; END; RETURN t; END $$)
SELECT pl_run($$ BEGIN EXIT; END $$)
SELECT pl_run($$ BEGIN <<a>> BEGIN CONTINUE a; END; END $$)
SELECT pl_run($$ BEGIN <<a>> LOOP END LOOP b; END $$)
SELECT pl_run($$ DECLARE t text := ''; BEGIN FOR i IN 1..3 LOOP CASE i * 2 WHEN 2, 4 THEN t := t || 'low'; ELSE CASE WHEN i > 2 THEN t := t || 'high'; END CASE; END CASE; END LOOP; RETURN t; END $$)
SELECT pl_run($$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$)
SELECT pl_run($$ DECLARE t text := ''; e text; a int; b text; BEGIN FOREACH e IN ARRAY ARRAY['x', NULL] LOOP t := t || coalesce(e, '-'); END LOOP; FOREACH a, b IN ARRAY ARRAY(SELECT pl FROM pl ORDER BY id) LOOP t := t || a || b; END LOOP; RETURN t; END $$)
SELECT pl_run($$ DECLARE e int; BEGIN FOREACH e IN ARRAY NULL::int[] LOOP END LOOP; END $$)
SELECT pl_run($$ DECLARE t text := ''; r record; a int; b text; BEGIN FOR r IN SELECT * FROM pl ORDER BY id LOOP t := t || r.name; INSERT INTO pl VALUES (r.id + 10, 'n'); END LOOP; FOR a, b IN DELETE FROM pl WHERE id = 12 RETURNING id, name LOOP t := t || a || b; END LOOP; DELETE FROM pl WHERE id > 10; RETURN t || r.id; END $$)
SELECT pl_run($$ BEGIN NULL; END $$)
SELECT pl_run($$ BEGIN RETURN; END $$)
SELECT pl_run($$ BEGIN IF true THEN END $$)
SELECT pl_run($$ BEGIN RETURN 1 +; END $$)
SELECT pl_run($$ BEGIN RETURN 1; END; extra $$)
-- SQL statements
SELECT pl_run($$ DECLARE a int; b text; c int := 5; BEGIN SELECT INTO a, b, c id, name FROM pl ORDER BY id DESC; RETURN concat(a, b, c, FOUND); END $$)
SELECT pl_run($$ DECLARE a int; BEGIN SELECT id INTO STRICT a FROM pl; END $$)
SELECT pl_run($$ DECLARE a int; BEGIN SELECT id INTO STRICT a FROM pl WHERE false; END $$)
SELECT pl_run($$ DECLARE a int; BEGIN UPDATE pl SET price = 0 RETURNING id INTO a; END $$)
SELECT pl_run($$ DECLARE a int; BEGIN UPDATE pl SET price = 0 INTO a; END $$)
SELECT pl_run($$ BEGIN SELECT 1; END $$)
SELECT pl_run($$ DECLARE n bigint; t text; BEGIN PERFORM 1 FROM pl; GET DIAGNOSTICS n := ROW_COUNT; t := FOUND; UPDATE pl SET price = 0 WHERE false; RETURN n || t || FOUND; END $$)
SELECT pl_run($$ DECLARE a int; r record; t text := ''; BEGIN EXECUTE 'SELECT $1 + $2' INTO a USING 1, 2; EXECUTE 'SELECT 1; SELECT name FROM pl WHERE id = $1' USING a INTO STRICT r; FOR a IN EXECUTE 'SELECT id FROM pl WHERE id < $1 ORDER BY 1' USING 3 LOOP t := t || a; END LOOP; EXECUTE ''; RETURN r.name || t; END $$)
SELECT pl_run($$ BEGIN EXECUTE NULL; END $$)
SELECT pl_run($$ BEGIN EXECUTE 'SELECT $2' USING 1; END $$)
SELECT pl_run($$ BEGIN EXECUTE 'BEGIN'; END $$)
SELECT pl_run($$ DECLARE t text; BEGIN CREATE TABLE pl_new (a int); INSERT INTO pl_new VALUES (1); ALTER TABLE pl_new ADD b int DEFAULT 2; CREATE INDEX ON pl_new (b); SELECT pl_new INTO t FROM pl_new; DROP TABLE pl_new; RETURN t; END $$)
SELECT pl_run($$ BEGIN CREATE INDEX CONCURRENTLY ON pl (name); END $$)
SELECT pl_run($$ DECLARE r record; BEGIN FOR r IN SELECT * FROM pl LOOP DROP TABLE pl; END LOOP; END $$)
SELECT pl_run($$ DECLARE t text; BEGIN LOCK TABLE pl; SET LOCAL lock_timeout = '2s'; SHOW lock_timeout INTO t; RETURN t; END $$), current_setting('lock_timeout')
SELECT pl_run($$ DECLARE c CURSOR (low int, high int) FOR SELECT id FROM pl WHERE id BETWEEN low AND high ORDER BY id; d refcursor; a int; t text := ''; BEGIN FOR r IN c(2, 3) LOOP t := t || r.id; END LOOP; OPEN c(high := 1, low := 0); FETCH c INTO a; t := t || a; FETCH NEXT FROM c INTO a; t := concat(t, a, FOUND); CLOSE c; OPEN d FOR EXECUTE 'SELECT id FROM pl ORDER BY id'; MOVE d; FETCH d INTO a; CLOSE d; RETURN t || a; END $$)
SELECT pl_run($$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$)
SELECT pl_run($$ DECLARE c CURSOR FOR SELECT 1; BEGIN CLOSE c; END $$)
-- Errors
SELECT pl_run($$ BEGIN RAISE 'a'; END $$)
SELECT pl_run($$ BEGIN RAISE unique_violation; END $$)
SELECT pl_run($$ BEGIN RAISE EXCEPTION SQLSTATE 'AB123' USING MESSAGE = 'm'; END $$)
SELECT pl_run($$ BEGIN RAISE 'a' USING ERRCODE = 'no_data_found'; END $$)
SELECT pl_run($$ BEGIN RAISE 'a' USING MESSAGE = 'b'; END $$)
SELECT pl_run($$ BEGIN RAISE 'a' USING HINT = NULL; END $$)
SELECT pl_run($$ BEGIN RAISE 'a %'; END $$)
SELECT pl_run($$ BEGIN RAISE 'a', 1; END $$)
SELECT pl_run($$ BEGIN RAISE no_such_condition; END $$)
SELECT pl_run($$ BEGIN RAISE; END $$)
SELECT pl_run($$ BEGIN ASSERT true; ASSERT NULL, 'm'; EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END $$)
SELECT pl_run($$ BEGIN RAISE 'a % %% % %', 1, NULL, ROW(true, 'x y'); EXCEPTION WHEN raise_exception THEN RETURN SQLSTATE || SQLERRM; END $$)
SELECT pl_run($$ DECLARE a text; b text; c text; d text; BEGIN RAISE USING DETAIL = 'd', HINT = 'h', COLUMN = 'c', ERRCODE = '22012'; EXCEPTION WHEN SQLSTATE '23505' OR data_exception THEN GET STACKED DIAGNOSTICS a = MESSAGE_TEXT, b = PG_EXCEPTION_DETAIL, c = COLUMN_NAME, d = PG_EXCEPTION_CONTEXT; RETURN concat_ws(',', a, b, c, split_part(d, chr(10), 1)); END $$)
SELECT pl_run($$ DECLARE a text; BEGIN GET STACKED DIAGNOSTICS a = MESSAGE_TEXT; END $$)
SELECT pl_run($$ DECLARE n int := 0; t text; BEGIN INSERT INTO pl VALUES (4, 'kept'); BEGIN n := 1; INSERT INTO pl VALUES (5, 'lost'); CREATE TABLE pl_lost (); SET lock_timeout = '3s'; INSERT INTO pl VALUES (1, 'x'); EXCEPTION WHEN not_null_violation THEN n := 9; WHEN unique_violation THEN GET STACKED DIAGNOSTICS t = CONSTRAINT_NAME; END; RETURN concat(n, t, to_regclass('pl_lost'), current_setting('lock_timeout'), (SELECT max(id) FROM pl)); END $$)
SELECT pl_run($$ BEGIN BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN BEGIN RAISE 'inner'; EXCEPTION WHEN OTHERS THEN NULL; END; RAISE; END; EXCEPTION WHEN division_by_zero THEN RETURN SQLERRM; END $$)
SELECT pl_run($$ BEGIN INSERT INTO pl VALUES (6, 'lost'); PERFORM 1 / 0; EXCEPTION WHEN unique_violation THEN NULL; END $$)
BEGIN; SAVEPOINT before_call; SELECT pl_run($$ BEGIN DELETE FROM pl; RAISE 'a'; EXCEPTION WHEN unique_violation THEN NULL; END $$)
ROLLBACK TO before_call; SELECT * FROM pl
COMMIT
-- Results
CREATE FUNCTION pl_outputs(int, INOUT b int, OUT c text) LANGUAGE plpgsql AS $$ DECLARE a ALIAS FOR $1; BEGIN b := a + $2; c := pl_outputs.b; IF a > 1 THEN RETURN; END IF; $3 := 'small'; END $$
SELECT *, pl_outputs(2, 2) FROM pl_outputs(1, 2)
CREATE FUNCTION pl_table(n int) RETURNS TABLE (number int, label text) LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..n LOOP number := i; RETURN NEXT; END LOOP; RETURN QUERY SELECT id, name FROM pl WHERE id = n; RETURN QUERY EXECUTE 'SELECT $1, $2' USING 0, FOUND::text; END $$
SELECT * FROM pl_table(2)
CREATE FUNCTION pl_rows() RETURNS SETOF pl LANGUAGE plpgsql STABLE AS $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM pl LOOP RETURN NEXT r; END LOOP; RETURN NEXT NULL; RETURN QUERY SELECT * FROM pl WHERE id = 1; END $$
SELECT * FROM pl_rows()
CREATE FUNCTION pl_mismatch(which int) RETURNS SETOF pl LANGUAGE plpgsql AS $$ BEGIN IF which = 1 THEN RETURN QUERY SELECT 1; ELSIF which = 2 THEN RETURN NEXT 1; END IF; RETURN NEXT ROW(1, 2); END $$
SELECT pl_mismatch(1)
SELECT pl_mismatch(2)
SELECT pl_mismatch(3)
CREATE FUNCTION pl_bad() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
CREATE FUNCTION pl_bad() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 1; END $$
CREATE FUNCTION pl_bad() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$
CREATE FUNCTION pl_void() RETURNS void LANGUAGE plpgsql STABLE AS $$ BEGIN IF false THEN DELETE FROM pl; END IF; END $$
SELECT pl_void(), pl_void() IS NULL
CREATE FUNCTION pl_larger(a anyelement, b anyelement) RETURNS anyelement LANGUAGE plpgsql AS $$ DECLARE c a%TYPE := greatest(a, b); BEGIN RETURN c; END $$
SELECT pl_larger(1, 2), pl_larger('b'::text, 'a')
CREATE FUNCTION pl_field(r record) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN r.name; END $$
SELECT pl_field(pl) FROM pl
CREATE FUNCTION pl_factorial(n int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN n = 0 THEN 1 ELSE n * pl_factorial(n - 1) END; END $$
SELECT pl_factorial(300)
SELECT pl_factorial(-1)
CREATE FUNCTION pl_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$
SELECT pl_trigger()
-- DO
DO $$ BEGIN IF NOT EXISTS (SELECT FROM pg_type WHERE typname = 'pl_kind') THEN CREATE TYPE pl_kind AS ENUM ('in'); END IF; END $$
DO LANGUAGE plpgsql $$ BEGIN CREATE TYPE pl_kind AS ENUM ('in'); EXCEPTION WHEN duplicate_object THEN NULL; END $$
DO $$ DECLARE k pl_kind := 'in'; BEGIN DO 'BEGIN UPDATE pl SET price = 9 WHERE id = 3; END'; UPDATE pl SET name = k WHERE price = 9; END $$
SELECT * FROM pl
DO LANGUAGE sql 'SELECT 1'
DO 'BEGIN RETURN 1; END'
CREATE EXTENSION plpgsql
