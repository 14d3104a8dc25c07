-- Literals and their types.
SELECT 2147483647, 2147483648, -2147483648, -9223372036854775808, 9223372036854775808, 1.0, 1e3, 1e-3, 'a', NULL, true
SELECT 1e131071 > 0, 1e-16383 > 0
SELECT 1e131072
SELECT 1e-16384
SELECT 1e131071 * 10
SELECT 1e-16383 * 0.5 = 1e-16383, length((1e-10000 * 1e-10000)::text)
SELECT 1::numeric / 3, 10::numeric / 3, 1e20 / 3, 0.0001 / 3, 1 / 3.000000000000000000000, 0 / 7.0, 9999 / 10000.0
SELECT round(2.5), round(-2.5), round(2.5::float8), 2.5::int, 2.5::float8::int, round(1234.5, -2), trunc(-0.9), round(0.5, 30)
SELECT (-2147483648) / -1
SELECT (-9223372036854775808) % -1, -7 / 2, -7 % 2
SELECT 1e23::float8, 8.41e21::float8, 1e15::float8, 1e14::float8, 0.0001::float8, 0.00001::float8, 1e6::real, 33554450::real
SELECT 'abc'::varchar(2), 'é日本'::char(2), 'a'::char(3) || 'b', length('a '::char(3)), 'a'::char(3) = 'a  '::varchar
SELECT 1::numeric(1001)
SELECT 'a'::varchar(0)
SELECT 1::integer[]
SELECT 1::no_such_type
SELECT no_such_function(1)
SELECT '1' + '2'
SELECT 1 || 2
SELECT sum('1')
SELECT count()
SELECT abs(DISTINCT 1)
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END, coalesce(1, 1 / 0), false AND 1 / 0 = 1
SELECT (1, NULL) < (2, 0), (1, NULL) < (1, 0), (1, 2) IN ((1, 2), (3, 4)), (1, NULL) IS DISTINCT FROM (1, NULL)
SELECT (1, 2) = (1, 2, 3)
SELECT pg_typeof(1), pg_typeof(1.5), pg_typeof(now()), pg_typeof(current_date), pg_typeof('a'::varchar(3)), pg_sleep(0)
SELECT now() = current_timestamp, current_date = 'today', 'now'::timestamptz = now(), pg_is_in_recovery(), current_schema()
SELECT random() BETWEEN 0 AND 1, substr(gen_random_uuid()::text, 15, 1), random(3, 3)
SELECT length(repeat('ab', 8 * 1024 * 1024)), repeat('', 2147483647), md5(''), substr('abc', -2147483648, 2147483647)
SELECT 'ab' ~ '^(a|c)b$', 'a.c' !~ '\.', 'AB' ~* 'b$', E'a\nb' ~ 'a.b', 'a1' ~ '^[[:alpha:]]\d$'
SELECT 'a' ~ '('
-- Arrays.
SELECT ARRAY[1, NULL, 3], '{ a , "b c", NULL, "null", "", \"x}'::text[], '[0:1]={5,6}'::int[], ARRAY[]::int[], (ARRAY[4, 5])[2]
SELECT 1 = ANY ('{}'), NULL = ALL ('{}'::int[]), 1 = ANY ('{2,NULL}'), ARRAY[1, 2] < ARRAY[1, 2, 0], '{1.234}'::numeric(3,1)[]
SELECT '{1,}'::int[]
SELECT '{1'::int[]
SELECT array_to_string(ARRAY[1, NULL, 2], '-'), array_length(ARRAY[1], 1), array_upper('{}'::int[], 1), unnest(ARRAY['a', 'b'])
-- Series and aggregates.
SELECT * FROM generate_series(9223372036854775806, 9223372036854775807)
SELECT * FROM generate_series(1.0, 0, -0.25)
SELECT * FROM generate_series(1, 2, 0)
SELECT sum(x), avg(x), sum(x::numeric / 7), avg(x::float8) FROM generate_series(9223372036854775800, 9223372036854775807) x
SELECT sum(x), avg(x), min(x), count(x) FROM (VALUES (1.5), (2.25), (NULL), (1e30), (-3)) v (x)
SELECT sum(x), avg(x), max(x) FROM (VALUES (1::numeric), ('Infinity'), ('-Infinity')) v (x)
SELECT sum(x), avg(x) FROM (VALUES (interval '1 mon'), ('2 days'), ('1 second')) v (x)
SELECT sum(x) FROM (VALUES (1e308::float8), (1e308)) v (x)
SELECT string_agg(x::text, ','), array_agg(x), bool_and(x > 0), bool_or(x > 2) FROM generate_series(1, 3) x
SELECT sum(x), avg(x), max(x), count(*), array_agg(x) FROM generate_series(1, 0) x
-- Time zones: the gap, the overlap, and days that are not 24 hours long.
SET TIME ZONE 'america/new_york'
SHOW TIME ZONE
SELECT '2024-03-10 02:30'::timestamptz, '2024-11-03 01:30'::timestamptz, '1800-01-01'::timestamptz, '12345-07-01'::timestamptz
SELECT timestamptz '2024-03-09 12:00' + '1 day', timestamptz '2024-03-09 12:00' + '24 hours', date '2024-01-31' + interval '1 month'
SELECT * FROM generate_series(timestamptz '2024-11-02', '2024-11-05', '1 day')
SELECT interval '1' day, interval '1:30' minute to second, interval '14 months' year, interval(0) '1.5 s', interval '1 2' day to hour
SET TIME ZONE -7.5
SHOW TIME ZONE
SELECT 'epoch'::timestamptz
SET TIME ZONE 'GMT+05:30'
SELECT 'epoch'::timestamptz
SET TIME ZONE 'Mars/Olympus'
SET TIME ZONE '../../../etc/localtime'
SET TIME ZONE 'UTC'
SET extra_float_digits = 0
SELECT 0.1::float8 + 0.2, 1.1::real, 1e20::float8
RESET extra_float_digits
-- JSON.
SELECT '"\u0000"'::json, '"\ud800"'::json, '[1e400, -0, 0.10]'::jsonb, '{"b":1,"aa":2,"a":{"c":[ ]},"b":3}'::jsonb
SELECT '"\u0000"'::jsonb
SELECT '"\ud800"'::jsonb
SELECT '[1,]'::json
SELECT '01'::jsonb
SELECT ''::json
SELECT '1'::json = '1'::json
SELECT '1.5'::jsonb::int, 'null'::jsonb::numeric, 'true'::jsonb::boolean
SELECT interval '2 millenniums'
