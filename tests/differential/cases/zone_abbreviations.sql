-- An abbreviation that the session's zone has ever used keeps that meaning in other years.
SET TimeZone = 'Asia/Kolkata'
SELECT '1900-01-01 12:00 IST'::timestamptz::text, '1943-01-01 12:00 IST'::timestamptz::text, '2020-01-01 12:00 IST'::timestamptz::text
SELECT to_timestamp('1900-01-01 12 IST', 'YYYY-MM-DD HH24 TZ')::text, (timestamp '1943-01-01 12:00' AT TIME ZONE 'IST')::text
SET TimeZone = 'Europe/Dublin'
SELECT '1900-01-01 12:00 IST'::timestamptz::text, '1916-07-01 12:00 IST'::timestamptz::text, '2020-01-01 12:00 IST'::timestamptz::text
SET TimeZone = 'Asia/Shanghai'
SELECT '1890-01-01 12:00 CST'::timestamptz::text, '2020-01-01 12:00 CDT'::timestamptz::text, '2020-01-01 12:00 EDT'::timestamptz::text
SELECT to_timestamp('2020-01-01 12 CDT', 'YYYY-MM-DD HH24 TZ')::text, (timestamptz '2020-01-01 12:00+00' AT TIME ZONE 'CDT')::text
SET TimeZone = 'Asia/Seoul'
SELECT m::text, (to_char(m, 'YYYY-MM-DD') || ' 12:00 KDT')::timestamptz::text, (m AT TIME ZONE 'KST')::text FROM (SELECT timestamp '1945-01-01' + n * interval '1 month' AS m FROM generate_series(0, 600) n) AS months ORDER BY 1
RESET TimeZone
