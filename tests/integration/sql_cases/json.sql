SET TIME ZONE 'Europe/Berlin'
CREATE TABLE documents (id serial PRIMARY KEY, j json, b jsonb)
CREATE INDEX ON documents (b)
INSERT INTO documents (j) VALUES (NULL), ('null'), ('true '), ('false'), ('1'), ('1.0'), ('-0'), ('12e2'), ('123456789012345678901234567890.5'), ('"a"'), ('""'), ('"\u00e9\ud83d\ude00\/\n\u0001" '), ('[]'), ('[[]]'), ('[null]'), (' [ "a" ] '), ('[1, "a",[1,2], {"a": 1}, null]'), ('{}'), ('{"a":1}'), ('{"b":1}'), ('{"aa":1}'), ('{"a": {"b": [1,  2]}, "0": null}'), ('{"bb": 1, "c": 2, "a": [0], "a": ["a", 5], "": 3}')
UPDATE documents SET b = j RETURNING *
SELECT id, dense_rank() OVER (ORDER BY b) FROM documents
SELECT id FROM documents WHERE b = '1.00' OR b > '[1]'
SELECT id FROM documents WHERE b BETWEEN '"b"' AND '[1]'
SELECT x.id, y.id, x.b @> y.b, x.b <@ y.b, x.b < y.b, x.b || y.b FROM documents x, documents y

-- Input and casts
SELECT ''::json
SELECT '01'::json
SELECT '1.'::json
SELECT '-'::jsonb
SELECT '[1,]'::json
SELECT '{1: 1}'::json
SELECT '{"a" 1}'::json
SELECT '[1] 2'::json
SELECT 'TRUE'::json
SELECT '"\x"'::json
SELECT E'"\n"'::json
SELECT '"a'::json
SELECT '"\u0000"'::json
SELECT '"\u0000"'::jsonb
SELECT '"\ud83d"'::jsonb
SELECT '"\ude00"'::jsonb
SELECT repeat('[', 1000000)::jsonb
SELECT '1.5'::jsonb::int, '1.50'::jsonb::numeric, '2'::jsonb::float8, 'true'::jsonb::bool, '{"{\"a\":1}"}'::jsonb[]
SELECT '"1"'::jsonb::int
SELECT j = j FROM documents

-- Access
SELECT id, j -> 'a', j ->> 'a', j -> 0, j ->> -1, j -> '0', j #> '{a,b,-1}', j #>> '{}', j #> '{}', j #> '{a,NULL}', json_extract_path_text(j, '3', 'a'), json_typeof(j) FROM documents
SELECT id, b -> 'a', b ->> 'a', b -> 0, b ->> -1, b -> '0', b #> '{a,b,-1}', b #>> '{}', b #> '{0}', jsonb_extract_path(b, '2'), jsonb_typeof(b) FROM documents
SELECT id, b ? 'a', b ? '', b ?| '{x,b,NULL}', b ?& '{a,c,NULL}', b ?& '{}' FROM documents
SELECT id, b - 'a', jsonb_set(b, '{0}', '7'), jsonb_set(b, '{-9}', '7'), jsonb_set(b, '{2,9}', '{}'), jsonb_set(b, '{1}', '7', false), jsonb_set(b, '{}', '7') FROM documents WHERE jsonb_typeof(b) IN ('array', 'object')
SELECT id, b - 0, b - -2, jsonb_array_length(b), json_array_elements(j), jsonb_array_elements_text(b) FROM documents WHERE jsonb_typeof(b) = 'array'
SELECT id, json_each(j), (jsonb_each_text(b)).*, jsonb_object_keys(b) FROM documents WHERE jsonb_typeof(b) = 'object'
SELECT *, e, e ->> 'a' FROM jsonb_array_elements('[{"a": 1}]') e, json_object_keys('{"k": 1}') k, jsonb_each('{"x": []}')
SELECT jsonb_array_length('{}')
SELECT '1'::jsonb - 'a'
SELECT '{}'::jsonb - 1
SELECT jsonb_set('[1]', '{a}', '1')

-- Construction
SELECT to_json(s), to_jsonb(s), row_to_json(ROW(1, s)) FROM (SELECT 1 AS "a""b", 'NaN'::float8 f, 1e30::float8 g, 1.50 n, true t, NULL z, ARRAY['a', NULL] r, '\x01'::bytea y, 5::oid o, date '2020-01-02' d, timestamp '2020-01-02 03:04:05.6' p, timestamptz '2020-01-02 03:04:05Z' q, timestamptz 'infinity' i, interval '1 day' v) s
SELECT json_build_object('a', 1, 2, j, true, NULL), jsonb_build_object('b', b, 'a', 'x'), json_build_array(id, b, 'x'), json_build_object(), jsonb_build_array() FROM documents
SELECT json_agg(j ORDER BY id), json_agg(d ORDER BY id), jsonb_agg(d ORDER BY id), json_object_agg(id, j ORDER BY id), jsonb_object_agg(id, j), array_to_json(array_agg(d ORDER BY id)) FROM documents d
SELECT json_agg(id) FROM documents WHERE false
SELECT json_build_object('a')
SELECT json_build_object(ARRAY[1], 1)
SELECT FROM documents WHERE b @> $1 AND j ->> $2 = $3
SELECT v #> '{}', v #>> '{}' FROM (VALUES (' 1 '::json), (' "a" '), (' [ 1 ] '), (' null ')) t (v)
-- json has no equality or order.
SELECT j FROM documents ORDER BY j
SELECT id FROM documents ORDER BY ARRAY[j]
SELECT count(*) FROM documents GROUP BY j
SELECT DISTINCT j FROM documents
SELECT DISTINCT ON (id) j FROM documents
SELECT j FROM documents GROUP BY id
SELECT j FROM documents UNION SELECT j FROM documents
SELECT j FROM documents UNION ALL SELECT j FROM documents
SELECT j FROM documents EXCEPT ALL SELECT j FROM documents
SELECT count(DISTINCT j) FROM documents
SELECT array_agg(id ORDER BY j) FROM documents
SELECT rank() OVER (ORDER BY j) FROM documents
SELECT rank() OVER (PARTITION BY j) FROM documents
SELECT greatest(j, j) FROM documents
SELECT ARRAY[j] = ARRAY[j] FROM documents
SELECT ARRAY[j] @> ARRAY[j] FROM documents
SELECT array_position(ARRAY[j], j) FROM documents
SELECT b, jsonb_strip_nulls(b), jsonb_pretty(b) FROM unnest(ARRAY['null', '"a"', '[]', '{"a": [null, {"b": null}, [], 1], "c": null, "d\n": {"e": 1}}']::jsonb[]) b
SELECT b, b - ARRAY['a', NULL, '0'], b #- '{0}', b #- '{0,-1}', b #- '{}', b #- '{9,1}' FROM unnest(ARRAY['[]', '["a", 0, "0"]', '[[1, 2]]', '{"a": 1, "0": [1, 2], "c": 3}']::jsonb[]) b
SELECT b, p, jsonb_insert(b, p::text[], '7'), jsonb_insert(b, p::text[], '7', true) FROM unnest(ARRAY['[]', '[[1, 2], 3]', '{"a": 1}']::jsonb[]) b, unnest(ARRAY['{0}', '{-1}', '{9}', '{-9}', '{0,1}', '{}']) p
SELECT jsonb_insert('{"a": 1}', '{a}', '2')
SELECT id, jsonb_exists(b, 'a'), jsonb_exists_any(b, '{a,c}'), jsonb_exists_all(b, '{a,c}') FROM documents
SELECT id, b['a'], b[0], b[-1], b['1'], b['a']['b'][1], b[NULL], (ARRAY[b])[1] FROM documents
SELECT b[$1] FROM documents
SELECT b[1:2] FROM documents
SELECT b[1::int8] FROM documents
SELECT '[1, 2]'::jsonb #> '{" 1"}', '[1, 2]'::jsonb #> '{"1 "}'
SELECT '{"a":"x\"y"}'::jsonb @> '{"a":"x\u0022y"}', '["é/"]'::jsonb @> '"\u00e9\/"', '[""]'::jsonb @> '""', '["a\\"]'::jsonb @> '["a\\"]', to_jsonb(ARRAY[E'\x01\x7f\n']) @> '["\u0001\u007f\u000a"]', jsonb_build_object('a', '"\u0041"'::json) @> '{"a":"A"}', '{"b":"a"}'::jsonb @> '{"a":"b"}'
