CREATE TABLE pairs (a int, b text, PRIMARY KEY (a, b))
INSERT INTO pairs SELECT n / 2, n % 2 FROM generate_series(0, 9999) n
SELECT * FROM pairs WHERE (a, b) IN (SELECT n::bigint, '1'::varchar FROM generate_series(3, 5) n) ORDER BY 1
SELECT * FROM pairs WHERE (b, a) IN (VALUES ('0', 2.0), ('0', 2.5), (NULL, 3), ('1', NULL))
SELECT count(*) FROM pairs WHERE (a, b) NOT IN (VALUES (1, '0'), (2, NULL))
SELECT count(*) FROM pairs p WHERE a < 9 AND (a, b) IN (SELECT q.a, max(q.b) FROM pairs q WHERE q.a = p.a GROUP BY 1)
SELECT * FROM pairs WHERE (a, b) > (SELECT 4998, '1') ORDER BY 2
DELETE FROM pairs WHERE (a, b) IN (SELECT a, b FROM pairs ORDER BY random() LIMIT 7 FOR UPDATE SKIP LOCKED)
SELECT (1, 2) = (SELECT 1, 2 WHERE false), (1, NULL) IN (SELECT 1, 2 WHERE false), (1, 2) < ALL (SELECT 1, 2 WHERE false)
WITH v (n) AS (VALUES (1), (2), (NULL)), r AS (SELECT p.n a, q.n b FROM v p, v q) SELECT (x.a, x.b) IN (VALUES (y.a, y.b), (z.a, z.b)), (x.a, x.b) <> ALL (VALUES (y.a, y.b), (z.a, z.b)), (x.a, x.b) <> ANY (VALUES (y.a, y.b), (z.a, z.b)), (x.a, x.b) = ALL (VALUES (y.a, y.b), (z.a, z.b)), (x.a, x.b) < ANY (VALUES (y.a, y.b), (z.a, z.b)), (x.a, x.b) >= ALL (VALUES (y.a, y.b), (z.a, z.b)), (x.a, x.b) <= (SELECT y.a, y.b) FROM r x, r y, r z ORDER BY x.a, x.b, y.a, y.b, z.a, z.b
SELECT (1, '0') = (SELECT * FROM pairs)
SELECT (1, 2, 3) IN (SELECT * FROM pairs)
SELECT (1, 2) IN (SELECT * FROM pairs)
DROP TABLE pairs
