SET TIME ZONE 'America/St_Johns'
CREATE TABLE times (t timestamptz)
INSERT INTO times VALUES ('2024-02-29 00:05:09.012345'), ('2021-01-03 12:00'), ('2024-12-30 23:59:59.999999'), ('0987-05-31 13:00'), ('2024-11-03 01:45-02:30'), ('2024-11-03 01:15-03:30'), ('2023-03-31 08:00'), (NULL)
SELECT t, f, to_char(t, f), to_char(t::timestamp, f), to_char(t::date, f) FROM times, unnest(ARRAY['', 'YYYY-MM-DD"T"HH24:MI:SS.MSOF', 'yyyy-mm-dd hh:mi:ss.us am', 'Month MONTH month Mon MON mon|Day DAY day Dy DY dy', 'FMMonth FMDD, FMYYYY FMHH12:FMMI PM FMMS FMOF FMYY', 'IYYY-IW-ID D DDD W WW Q YY SSSS FF1 FF4', 'TZH:TZM', '"a\"Y" \"é\ FM- FM']) f
SELECT to_char('infinity'::timestamp, 'YYYY'), to_char(interval '3 days 27:04:05.5', 'DD HH24:MI:SS.MS HH AM'), to_char(time '13:04', 'HH12:MI')
SELECT n, f, to_char(n, f), to_char(n::float8, f), to_char(n::int, f) FROM unnest(ARRAY[0, 0.5, -0.5, -0.001, 0.125, 7, -12.3, 100, 999.995, 1234.5, -1234567.891]) n, unnest(ARRAY['9', '999', '000', 'FM00000', '9099', '9.99', '990.00', 'FM999.99', 'FM999.00', 'FM990.909', 'FM0.99', '9,999,999.99', 'FM$999G990D00', '$0,000', '990.9%', 'FM999 %', 'FM999.99%']) f
SELECT s, to_date(s, f), to_timestamp(s, f) FROM (VALUES ('2024-02-29', 'YYYY-MM-DD'), ('20240229', 'YYYYMMDD'), ('1/2/69', 'MM/DD/YY'), ('1.2.70', 'dd.mm.yy'), ('05 dec 2000', 'DD Mon YYYY'), ('05DEC2000', 'DDMONYYYY'), ('May 5, 2020 12:30 am', 'Month DD, YYYY HH12:MI AM'), ('2020 12', 'YYYY HH'), ('2024-03', 'YYYY-MM-DD'), ('2024-03-10T02:30:00.12', 'YYYY-MM-DD"T"HH24:MI:SS.MS'), ('2024-11-03 01:30:00.0012', 'YYYY-MM-DD HH24:MI:SS.US')) v (s, f)
SELECT to_date('2023-02-29', 'YYYY-MM-DD')
SELECT to_date('2023-xx-01', 'YYYY-MM-DD')
SELECT to_timestamp('2023 13', 'YYYY HH')
SELECT to_timestamp('2023 24', 'YYYY HH24')
SELECT a.t, b.t, age(a.t, b.t), age(a.t::timestamp, b.t::timestamp), age(a.t::date, b.t::date), date_bin('15 minutes', a.t, b.t) FROM times a, times b
SELECT age(current_date), age(current_date::timestamp - interval '1 hour')
SELECT t, date_trunc('day', t, 'Asia/Tokyo'), extract(isoyear FROM t), t::date + t::time, t::time + t::date FROM times
SELECT make_date(2024, 2, 29), make_date(-44, 3, 15), make_time(23, 59, 60), make_time(24, 0, 0), make_timestamp(2024, 1, 2, 3, 4, 5.678), make_timestamptz(2024, 3, 10, 2, 30, 0)
SELECT make_interval(), make_interval(days => 10), make_interval(1, -2, 3, 4, 5, 6, 7.5), make_interval(secs => -0.25, hours => 1)
SELECT make_date(2023, 2, 29)
SELECT make_date(0, 1, 1)
SELECT make_time(24, 0, 1)
SELECT make_timestamp(300000, 1, 1, 0, 0, 0)
SELECT date_bin('0', now(), now())
SELECT t, extract(timezone FROM t) FROM times
SELECT '2024-1 1-03 01:30'::timestamptz
SELECT '2024-1-1-03 01:30'::timestamptz
SELECT '2024-11.03'::date
SELECT '11/03/ 024'::date
SELECT '2024-11-03 -05'::date, '2024.11.03'::date, '3-Nov-2024'::date, '11 3 2024'::date
