-- Shapes that the planner treats specially.
CREATE TABLE pa (id int PRIMARY KEY, x int, y numeric, s text, j json)
CREATE TABLE pb (id bigint PRIMARY KEY, a int, v int); CREATE INDEX ON pb (a, v DESC); CREATE INDEX ON pb (v)
INSERT INTO pa SELECT n, nullif(n % 4, 0), n / 2.0, 's' || n % 3, '{}' FROM generate_series(1, 9) n
INSERT INTO pb SELECT n, nullif(n % 7, 0), n % 5 FROM generate_series(1, 30) n
SELECT pa.id, b.id FROM pa LEFT JOIN (pb b JOIN pb c ON b.id = c.v) ON b.a = pa.id AND c.a = 2 ORDER BY 1, 2
SELECT pa.id, b.id, c.id FROM pa LEFT JOIN (pb b LEFT JOIN pb c ON b.id = c.v AND c.a = 1) ON c.id = pa.id ORDER BY 1, 2, 3
SELECT pa.id, k.one FROM pa LEFT JOIN (SELECT 1 AS one, a FROM pb WHERE v = 0) k ON k.a = pa.id ORDER BY 1, 2
SELECT pa.id, pb.id FROM pa LEFT JOIN pb ON false WHERE pb.id IS NULL ORDER BY 1, 2
SELECT pa.id, pb.id FROM pa JOIN pb ON pb.a = pa.id OR pb.v = pa.x ORDER BY 1, 2
SELECT pa.id, top.v FROM pa LEFT JOIN LATERAL (SELECT v FROM pb WHERE a = pa.id ORDER BY v DESC LIMIT 2) top ON true ORDER BY 1, 2
SELECT id, (SELECT count(*) FROM pb WHERE a = (SELECT max(id) FROM pa i WHERE i.x = o.x)) FROM pa o ORDER BY 1
SELECT id, (SELECT count(*) FROM (SELECT a FROM pb WHERE v = o.x) d JOIN pa i ON i.id = d.a) FROM pa o ORDER BY 1
SELECT id, (SELECT sum(n) FROM (SELECT o.id UNION ALL SELECT o.x) u (n), pa i WHERE i.id < 3) FROM pa o ORDER BY 1
SELECT id FROM pa o WHERE x = ANY (SELECT v FROM pb WHERE a = o.id) OR y < ALL (SELECT v FROM pb WHERE a = o.x) ORDER BY 1
SELECT x, (SELECT count(*) FROM pb WHERE v = pa.x) FROM pa GROUP BY x HAVING EXISTS (SELECT FROM pb WHERE a = pa.x) ORDER BY 1
SELECT * FROM pa JOIN pb USING (id) WHERE id < 3 ORDER BY 1
SELECT id, pa.id, pb.id FROM pa RIGHT JOIN pb USING (id) WHERE id BETWEEN 9 AND 10 ORDER BY 1, 2
SELECT id, j FROM pa GROUP BY id ORDER BY 1
SELECT pa.id, pa.y, count(*) FROM pa JOIN pb ON a = pa.id GROUP BY pa.id ORDER BY 1, 2
SELECT DISTINCT count(*) FROM pb GROUP BY a ORDER BY 1
SELECT DISTINCT ON (a) a, v FROM pb ORDER BY a, v DESC
SELECT DISTINCT ON (v) v FROM pb ORDER BY a
SELECT 1 FROM pa HAVING true ORDER BY 1
SELECT min(v), max(v), min(a), max(a) FROM pb WHERE a = 3 OR v = 1 ORDER BY 1
SELECT max(a) FROM pb WHERE a IS NULL ORDER BY 1
SELECT count(*) FROM pb ORDER BY max(v) LIMIT NULL OFFSET 0 ORDER BY 1
SELECT x AS y FROM pa GROUP BY y ORDER BY 1
SELECT x + 1 AS z FROM pa GROUP BY z ORDER BY z + 1
SELECT a FROM pb UNION SELECT x FROM pa ORDER BY a DESC LIMIT 3
(SELECT a FROM pb ORDER BY id LIMIT 2) UNION ALL (SELECT NULL LIMIT 1)
SELECT a, row_number() OVER (ORDER BY sum(id)) FROM pb GROUP BY a ORDER BY 1
SELECT * FROM generate_series(3, 5) WITH ORDINALITY AS g (n, i), abs(-n) ORDER BY 1
SELECT id FROM pb WHERE (a, v) > (5, 2) ORDER BY a, v, id
SELECT id FROM pb WHERE a = 2147483648 OR v > -9223372036854775807 AND v < 1 ORDER BY 1
SELECT id FROM pa WHERE id = 2.5 OR id > 8.5 ORDER BY 1
SELECT FROM pa WHERE id < 3
UPDATE pb SET v = (SELECT max(v) + 1 FROM pb) WHERE a = 1 OR v = 4
UPDATE pb SET v = x FROM pa WHERE pa.id = pb.id AND pa.id = 5 RETURNING pb.*, pa.s
DELETE FROM pb WHERE id IN (SELECT id FROM pb ORDER BY id DESC LIMIT 20)
INSERT INTO pb SELECT id + 100, x, (SELECT count(*) FROM pb) FROM pa
INSERT INTO pb AS b VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET v = (SELECT excluded.v + b.id + count(*) FROM pa)
SELECT * FROM pb ORDER BY 1
DROP TABLE pa, pb

-- A window without keys reads straight from a join, which still uses the values of its outer row.
SELECT a.t, b, count(*) OVER () FROM (VALUES ('first'), ('second')) a (t), generate_series(1, length(a.t)) b ORDER BY 1, 2
