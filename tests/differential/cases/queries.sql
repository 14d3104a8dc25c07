-- Sets are expanded after ORDER BY and DISTINCT ON, unless those need them.
SELECT DISTINCT ON (acct) acct, generate_series(1, 2) AS part FROM (VALUES (1), (1), (2)) v(acct) ORDER BY acct
SELECT DISTINCT ON (acct) acct, generate_series(1, 2) AS part FROM (VALUES (1), (1), (2)) v(acct) ORDER BY acct, part DESC
SELECT DISTINCT ON (acct) acct, generate_series(1, 2) AS part FROM (VALUES (1), (1), (2)) v(acct) ORDER BY acct LIMIT 2 OFFSET 1
SELECT DISTINCT ON (acct) acct, generate_series(1, n) FROM (VALUES (1, 0), (1, 3), (2, 2)) v(acct, n) ORDER BY acct, n
SELECT count(*) FROM (SELECT DISTINCT ON (acct) acct, generate_series(1, 2) FROM (VALUES (1), (1), (2)) v(acct)) s
SELECT DISTINCT ON (part) acct, generate_series(1, 2) AS part FROM (VALUES (1), (1), (2)) v(acct) ORDER BY part, acct
SELECT DISTINCT acct, generate_series(1, 2) FROM (VALUES (1), (1), (2)) v(acct) ORDER BY acct, 2
SELECT DISTINCT ON (a) a, unnest(ARRAY[count(*), sum(b)]) FROM (VALUES (1, 5), (1, 6), (2, 7)) v(a, b) GROUP BY a, b ORDER BY a, b DESC
SELECT n, generate_series(1, 40) FROM generate_series(1, 3) n ORDER BY n DESC
SELECT n, generate_series(1, n - 2) FROM generate_series(1, 2000) n ORDER BY n + 0 LIMIT 3
-- A star of an enclosing query.
SELECT * FROM (VALUES (1)) a(x), LATERAL (SELECT a.*) b
SELECT x FROM (VALUES (1)) a(x) WHERE EXISTS (SELECT a.*)
SELECT (SELECT (SELECT a.*)), (SELECT a.* FROM (VALUES (7)) a(y)) FROM (VALUES (1), (2)) a(x)
SELECT * FROM (VALUES (1, 'p'), (2, 'q')) a(x, y) LEFT JOIN LATERAL (SELECT a.*, 3 WHERE x > 1 UNION ALL SELECT a.*, 4) b ON true
SELECT * FROM (VALUES (1)) a(x), (SELECT a.*) b
SELECT (SELECT a.*) FROM (VALUES (1, 2)) a(x, y)
SELECT (SELECT a.*) FROM (VALUES (1)) a(x) GROUP BY x + 1
-- ON CONFLICT finds a partial index whose predicate follows from its own.
CREATE TABLE pay (k text, st varchar(9), live bool, n int, m numeric)
CREATE UNIQUE INDEX pay_i ON pay (k) WHERE ((st)::text = ANY ((ARRAY['open'::character varying, 'held'::character varying])::text[]))
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st IN ('open', 'held') DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st IN ('held', 'open') DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st = 'open' DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st = 'open' OR st = 'held' DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st IN ('open', 'done') DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st <> 'open' DO NOTHING
DROP INDEX pay_i; CREATE UNIQUE INDEX pay_i ON pay (k) WHERE live = true
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE live DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE live <> false DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE true = live DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE NOT live DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE NOT NOT live DO NOTHING
DROP INDEX pay_i; CREATE UNIQUE INDEX pay_i ON pay (k) WHERE NOT live
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE live = false DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE live DO NOTHING
DROP INDEX pay_i; CREATE UNIQUE INDEX pay_i ON pay (k) WHERE n > 0
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n > 5 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n >= 0 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n >= 1 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE 0 < n DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n = 3 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n IN (1, 2) DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n IN (0, 2) DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE NOT n <= 0 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n BETWEEN 2 AND 3 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n > 5000000000 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n <> 0 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE m > 0 DO NOTHING
DROP INDEX pay_i; CREATE UNIQUE INDEX pay_i ON pay (k) WHERE n <> 0 AND m < 10
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n > 0 AND m < 9.5 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n < 0 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE m = 1 AND n NOT IN (0, 1) DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE NOT (n = 0 OR m >= 10) DO NOTHING
DROP INDEX pay_i; CREATE UNIQUE INDEX pay_i ON pay (k) WHERE n IS NOT NULL
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n + 1 > 2 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n IN (1, 2) DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE NOT n IS NULL DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE coalesce(n, 1) = 1 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n IS DISTINCT FROM 1 DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE n <> ALL ('{}'::int[]) DO NOTHING
DROP INDEX pay_i; CREATE UNIQUE INDEX pay_i ON pay (k) WHERE st NOT IN ('done', 'void') OR n >= m
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st = 'open' DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st = 'void' DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE m < n DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st <> 'done' DO NOTHING
INSERT INTO pay VALUES ('a', 'open', true, 9, 1) ON CONFLICT (k) WHERE st <> 'done' AND st <> 'void' DO NOTHING
DROP TABLE pay
SELECT 2_0e1_0, 1_0E2, 1_0e+1
SELECT 2_e1
SELECT DISTINCT ON (a) a, b FROM (VALUES (1, 3), (1, 2)) v (a, b) ORDER BY a, b, a
SELECT DISTINCT ON (a) a, b FROM (VALUES (1, 3), (1, 2)) v (a, b) ORDER BY b, a, b
