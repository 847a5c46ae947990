CREATE TYPE rt_state AS ENUM ('new', 'paid')
CREATE TYPE rt AS (id int, label varchar(3), state rt_state, tags text[], extra jsonb, price numeric(5,1))
CREATE TYPE rt AS (a int)
CREATE TABLE rt ()
CREATE TYPE rt_bad AS (a int, a int)
CREATE TYPE rt_bad AS (a record)
CREATE TABLE rt_table (id int, dropped int, day date)
ALTER TABLE rt_table DROP dropped
INSERT INTO rt_table VALUES (1, '2020-01-01')
SELECT ROW(1, 'a', 'paid', '{x}', '1', 1.26)::rt, NULL::rt, (NULL::rt_table).day, (ROW(1, '2020-02-03')::rt_table).*
SELECT '(1,"a""b",new,"{x,y}",,)'::rt, ' (,"",,,,) '::rt, '(2,\,,,,,)'::rt
SELECT '(1,2)'::rt
SELECT '(1,2020-01-01,)'::rt_table
SELECT '(1,2020-01-01) x'::rt_table
SELECT '1'::rt_table
SELECT '(1,abcd,,,,)'::rt
SELECT ROW(1)::rt_table
SELECT ROW(1, true)::rt_table
SELECT (NULL::rt).missing
SELECT t::rt_table, to_json(t::rt_table), ARRAY[t::rt_table], (ARRAY[t::rt_table])[1].day FROM rt_table t
SELECT * FROM unnest(ARRAY[ROW(1, NULL), NULL]::rt_table[]) WITH ORDINALITY
SELECT * FROM unnest('{"(1,2020-01-01)","(2,)"}'::rt_table[])
SELECT DISTINCT x, x IS NULL FROM (VALUES (ROW(1, NULL)::rt_table), ('(1,)'), ('(,)'), (NULL)) v (x) ORDER BY x
SELECT $1::rt
-- JSON
SELECT * FROM json_populate_record(NULL::rt, '{"id": "1", "id": 2, "label": "a\"", "state": "new", "tags": ["x", null], "extra": "s", "price": 1.26, "other": 1}')
SELECT jsonb_populate_record(ROW(1, '2020-01-01')::rt_table, '{"id": null}'), jsonb_populate_record(NULL::rt_table, NULL), json_populate_record(ROW(1, 2), '{"f2": 5}')
SELECT * FROM jsonb_populate_recordset(NULL::rt, '[{"id": 1, "tags": "{a}", "extra": {"a": [1]}}, {}]')
SELECT json_populate_recordset(t::rt_table, '[{"id": 5}]') FROM rt_table t
SELECT * FROM json_populate_recordset(NULL::rt, NULL)
SELECT * FROM json_populate_recordset(NULL::rt, '{}')
SELECT * FROM json_populate_recordset(NULL::rt, '[1]')
SELECT * FROM json_populate_record(NULL::rt, '[]')
SELECT * FROM json_populate_record(NULL::rt, '{"id": 1.5}')
SELECT * FROM json_populate_record(NULL::rt, '{"tags": 1}')
SELECT * FROM json_populate_record(NULL::rt, '{"label": "long"}')
SELECT * FROM json_populate_record(1, '{}')
SELECT * FROM json_to_record('{"a": 1, "b": {"c":  true}, "d": 2.55, "e": true}') AS t (a int, b text, c date, d numeric(3,1), e bool)
SELECT * FROM jsonb_to_recordset('[{"a": [1, 2]}, {"b": "x"}]') t (a int[], b json) WHERE a IS NULL OR a[1] = 1
SELECT * FROM json_to_record('{"a": "long"}') t (a varchar(2))
SELECT * FROM json_to_record(NULL) t (a int)
SELECT * FROM json_to_record('{}') t (a int, a int)
SELECT * FROM json_to_record('{}')
SELECT json_to_record('{}')
SELECT * FROM generate_series(1, 2) t (a int)
INSERT INTO rt_table SELECT * FROM json_populate_recordset(NULL::rt_table, $1)
CREATE VIEW rt_view AS SELECT * FROM json_to_recordset('[{"s": "paid"}]') t (s rt_state)
SELECT * FROM rt_view
-- Catalogs and dependencies
COMMENT ON TYPE rt IS 'A row'
SELECT typname, typtype, typcategory, typrelid::regclass::text IS NULL, obj_description(oid, 'pg_type'), format_type(oid, NULL) FROM pg_type WHERE typname IN ('rt', '_rt')
SELECT relkind, attname, format_type(atttypid, atttypmod) FROM pg_type t JOIN pg_class c ON c.oid = typrelid JOIN pg_attribute ON attrelid = c.oid WHERE typname = 'rt'
CREATE FUNCTION rt_ids(items rt[]) RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM unnest(items)'
SELECT rt_ids(ARRAY(SELECT json_populate_recordset(NULL::rt, '[{"id": 1}, {"id": 2}]')))
DROP VIEW rt_view; DROP TYPE rt_state
DROP TYPE rt_table
ALTER TYPE rt RENAME TO rt_renamed
DROP TYPE rt_renamed
DROP TYPE rt_renamed CASCADE
SELECT rt_ids(NULL)
DROP TYPE rt_state
