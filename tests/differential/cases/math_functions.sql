SELECT sqrt(2), sqrt(0), sqrt('NaN'::float8), exp(1), exp('-inf'::float8), ln(10), log(1000), log10(2), pi()
SELECT sqrt(-1)
SELECT ln(0)
SELECT exp(1000)
SELECT exp(-1000)
SELECT gcd(12, -18), gcd(0, 0), lcm(4, -6), lcm(0, 5), gcd((-9223372036854775808)::bigint, 6)
SELECT gcd(-2147483648, 0)
SELECT lcm(2147483647, 2)
SELECT div(7, 2), div(-7.5, 2), div(1e30 - 1, 1e30), div(5, 'inf'::numeric), div('inf'::numeric, -2), div('NaN'::numeric, 0)
SELECT div(1, 0)
SELECT n, scale(n), min_scale(n), trim_scale(n) FROM unnest('{1.500,100,0.00,-0.0010,1e30,123456789012345678901234.50,NaN,inf}'::numeric[]) n
SELECT 1 << 31, 1 << 33, 1::bigint << 63, 1::smallint << 15, -8 >> 1, 8 >> -1, ~5, ~0::bigint
-- Sliding frames, whose sums take rows out again unless scales differ.
SELECT sum(v) OVER (ORDER BY n ROWS 1 PRECEDING), avg(v) OVER (ORDER BY n ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM unnest('{1.0,2.0,NULL,NULL,3.25,4.25,5,1e30,6,7,NaN,8,9}'::numeric[]) WITH ORDINALITY u (v, n) ORDER BY n
SELECT lag(1)
SELECT sum(1) OVER (ROWS -1 PRECEDING)
SELECT sum(1) OVER (ROWS NULL PRECEDING)
SELECT n % 2, lag(sum(n)) OVER (ORDER BY n % 2), rank() OVER (ORDER BY count(*) DESC) FROM generate_series(1, 5) n GROUP BY 1 ORDER BY 1
SELECT n, (SELECT max(x) FROM (SELECT lead(m) OVER (ORDER BY m) AS x FROM generate_series(1, n) m) s) FROM generate_series(0, 3) n
