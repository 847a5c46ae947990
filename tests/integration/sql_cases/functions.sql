CREATE TABLE numbers (id serial PRIMARY KEY, n numeric)
INSERT INTO numbers (n) SELECT unnest(ARRAY[1, 2, 10, 100, 10000, 0.5, 0.9, 1.1, 1.05, 1.5, 0.0001, 0.00012345, 1.00000001, 2.718281828, 19.99, 22026.4658, 9999.99, 123456789.123456789])
SELECT n, sqrt(n), ln(n), log(n), log10(n), log(2, n), log(0.3, n) FROM numbers
SELECT n, exp(n), exp(-n) FROM numbers WHERE n <= 100
SELECT n, e, power(n, e) FROM numbers, unnest(ARRAY[0.5, -1.25, 1.0 / 3]) e
-- The scale for an integer exponent differs between PostgreSQL 15 and 18.
SELECT n, e, round((-n) ^ e, 6) FROM numbers, unnest(ARRAY[0, 1, 2.00, 3, -3]) e WHERE n BETWEEN 0.1 AND 100
SELECT sqrt(0.0), exp(0.0), 0.0 ^ 0, 0.0 ^ 2, 0.0 ^ 0.5, power(2, 3), sqrt(4)
SELECT sqrt(-1.0)
SELECT ln(0.0)
SELECT log(1.0, 2)
SELECT 0.0 ^ -1
SELECT (-8.0) ^ 0.5
SELECT id / 3, variance(n), var_pop(n), stddev(n), stddev_pop(n), var_samp(id), stddev_samp(id::int8), stddev(1.50) FROM numbers GROUP BY 1
SELECT id, variance(n::float8) OVER w, stddev_pop(n::real) OVER w, stddev(n) OVER w FROM numbers WINDOW w AS (ORDER BY id)
SELECT stddev(n), var_pop(n::float8) FROM numbers WHERE false
SELECT stddev(n), variance(n::float8) FROM unnest('{1,Infinity}'::numeric[]) n
SELECT variance(n) FROM unnest('{1e200,-1e200}'::float8[]) n
SELECT chr(65), chr(233), chr(8364), chr(128512), ascii(''), ascii('ab'), ascii('€'), ascii(chr(128512))
SELECT chr(0)
SELECT chr(-1)
SELECT chr(55296)
SELECT translate('aébcé€', 'ébéc', '€x'), translate('a', '', 'b'), reverse('aé€b'), initcap('o''NEIL éa 1st-class_x' COLLATE "C")
SELECT s, n, overlay('aébcd' PLACING '€x' FROM s), overlay('aébcd' PLACING '€x' FROM s FOR n) FROM generate_series(1, 7) s, generate_series(-3, 6, 3) n
SELECT overlay('a' PLACING 'b' FROM 0)
SELECT format('%2$s %1$s %s|%5s|%1$-5I|%3$6L|%1$1s%%', 'éa', 2, NULL)
SELECT format('%0$s', 1)
SELECT format('%2$s', 1)
SELECT array_remove(ARRAY[1, 2, NULL, 2], 2), array_remove(ARRAY['a', NULL], NULL), array_remove('[0:1]={1,2}'::int[], 1), array_remove('[0:0]={1}'::int[], 1) = '{}', array_remove(NULL::int[], 1), array_replace(ARRAY[1, NULL], NULL, 2.5)
SELECT n, d, div(n, d), scale(n), trim_scale(n) FROM unnest('{0.00,100,-9.500,2.99999999999999999999,NaN,Infinity}'::numeric[]) n, unnest('{3,-0.7,Infinity}'::numeric[]) d
SELECT div(1, 0)
SELECT num_nulls(1, NULL, 'a'), num_nonnulls(1, NULL, 'a'), num_nulls(VARIADIC ARRAY[1, NULL]), to_hex(255), to_hex(-1), to_hex(-1::int8), regexp_substr('abc', '(b|bc)'), regexp_substr('a', 'b')
SELECT i, justify_hours(i), justify_days(i), justify_interval(i) FROM (SELECT make_interval(months => m, days => d, hours => h) AS i FROM generate_series(-1, 1) m, unnest(ARRAY[-65, -30, -1, 0, 1, 35]) d, unnest(ARRAY[-800, -24, -1, 0, 1, 30]) h) s
WITH v (t) AS (VALUES (date '2024-01-01'), ('2024-01-02'), ('2024-01-03'), ('infinity'), (NULL)) SELECT *, (a.t, b.t) OVERLAPS (c.t, d.t), isfinite(a.t), isfinite(a.t::timestamp) FROM v a, v b, v c, v d
SELECT hashtext(t), hashtextextended(t, 0), hashtextextended(t, -7) FROM generate_series(0, 26) n, left('abcdéfghijklmnopqrstuvwxyz', n) t
SELECT interval '1' day, '2'::interval hour, interval '1 day 02:03:04' minute, interval '14' month
SELECT '3'::interval day
SELECT '3'::text::interval day, interval '25 months'::interval year
SELECT ('{1}'::int[])[1], 'a'::text COLLATE "C"
SELECT text 1
SELECT '42'::date
SELECT '[]'::jsonb #- '{a}', jsonb_set('[]', '{a}', '1', false)
SELECT avg(x) FROM unnest('{-0}'::float8[]) x
SELECT avg(x) FROM unnest('{1,1e308}'::float8[]) x
SELECT make_timestamptz(2024, 1, 1, 0, 0, 0, z) FROM unnest('{+03,-05:30,UTC+3,CET}'::text[]) z
SELECT u, d, date_trunc(u, d), date_part(u, d) FROM unnest('{decade,century,millennium}'::text[]) u, unnest('{2000-12-31,2001-01-01,0001-01-01 BC,0101-01-01 BC,infinity}'::timestamp[]) d
SELECT id, percent_rank() OVER w, cume_dist() OVER w FROM numbers WINDOW w AS (ORDER BY id / 3)
SELECT '044'::xid8, '044'::bigint
SELECT '{1}'[1]
SELECT 1; /* unterminated
SELECT extract(1 FROM now())
SELECT date_bin('0', timestamp 'infinity', '2001-01-01')
SELECT interval '-2147483648 days +2562047788:00:54.775807', interval '-1.5 years -1.5 weeks -1:30.5', interval '-1-6'
SELECT pg_catalog.limit 0
