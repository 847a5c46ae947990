SELECT interval '1.234' second, '-4.75 seconds'::text::interval second, interval '1 min 4.75 s' minute
SELECT date '2026-31-Mar'
SELECT date '2026-Mar-31'
SELECT date '31-Mar-2026'
SELECT date 'Mar-31-2026'
SELECT date '2026 31 Mar'
SELECT date '31 Mar 2026'
SELECT date '99 Jan 08'
SELECT date 'Marc 31 2026'
SELECT date 'Sept 1, 2026'
SELECT date 'Mon Tue Mar 31 2026'
SELECT date '2026.090'
SELECT date '2026-090'
SELECT date 'J2461131'
SELECT date '2026-03-31 BC AD'
SELECT date '2026-03/31'
SELECT date '2026--03-31'
SELECT date '20260331'
SELECT date '2026-03-31 25:00'
SELECT date '1/2/3/4'
SELECT time '15:36 America/New_York'
SELECT time '2026-01-01 15:36 America/New_York'
SELECT time '15:36 EST'
SELECT time 'T153601.5-08'
SELECT time '10:00 AM PM'
SELECT time '1:2:3:4'
SELECT time 'allballs'
SELECT time '13:00 PM'
SELECT timestamptz '2026-03-31 10:00 +16'
SELECT timestamptz '2026-03-31 10:00 -0097'
SELECT timestamptz '2026-03-31 10:00 Mars/Olympus'
SELECT timestamptz '2026-03-31 10:00 MET DST'
SELECT timestamptz '2026-03-31 10:00 EDT DST'
SELECT timestamptz '2026-03-31T10:00:00Z'
SELECT timestamptz '20260331T100000-03'
SELECT timestamptz '2026-03-31 10:00 UTC UTC'
SELECT timestamptz 'March 31, 2026 at 10:00 PM AEST'
SELECT interval '5.5 seconds 3 milliseconds'
SELECT interval '1:20:05 5 microseconds'
SELECT interval '1 month - 1 second'
SELECT interval '2 millenniums', interval '1h30m', interval 'PT1H-5M'
SELECT interval '1 day2 hours'
SELECT interval 'P 1-2'
SELECT interval '9223372036854775807 us'
SELECT interval '-9223372036854775808 us'
SELECT interval '9223372036854775808 us'
SELECT decode('U0tVLTc', 'base64')
SELECT decode('U0tVLTc=', 'base64')
SELECT decode('YQ', 'base64')
SELECT decode('YQ=', 'base64')
SELECT decode('YQ..', 'base64')
SELECT decode('Y Q = =', 'base64')
SELECT decode('Y===', 'base64')
SELECT decode('=', 'base64')
SELECT decode('', 'base64')
SELECT decode('YR==', 'base64')
SELECT decode('YQ-_', 'base64')
SELECT make_timestamptz(2026, 5, 4, 9, 0, 0, '+18')
SELECT make_timestamptz(2026, 5, 4, 9, 0, 0, '-16')
SELECT make_timestamptz(2026, 5, 4, 9, 0, 0, '+15:59')
SELECT make_timestamptz(2026, 5, 4, 9, 0, 0, '1')
SELECT '[1:0]={}'::int[]
SELECT '{"a": "\ud801z", "b": 1}'::json -> 'b'
SELECT '["\udc00"]'::json #> '{0}'
SELECT '["\u0000", 1]'::json ->> 1
SELECT '"\ud801"'::json -> 0
SELECT '["\\ud801", "\ud83d\ude04"]'::json -> 1
SELECT json_each('{"a": "\ud801"}')
SELECT json_object_keys('{"a": "\ud801"}')
SELECT json_array_elements('["\ud801"]'), json_array_length('["\ud801"]')
SELECT variance(7e70000 + n), stddev_pop(7e70000 + n) FROM generate_series(2, 4) n
SELECT trim_scale(variance(n) * 1e1000) FROM (VALUES (0), (3e-500), (-3e-500), (4e-500 - 1e-16383), (1e-16383 - 4e-500)) v (n)
SELECT concat_ws('/', VARIADIC NULL::text[]), concat(VARIADIC NULL::int[]), num_nulls(VARIADIC NULL::int[])
SELECT format('a', VARIADIC NULL::text[]), json_build_array(VARIADIC NULL::text[]), jsonb_build_object(VARIADIC NULL::text[])
SELECT format('%s', VARIADIC NULL::text[])
SELECT json_extract_path('{}', VARIADIC '{a,NULL}'::text[])
