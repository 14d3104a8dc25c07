-- Full joins, grouping sets and the frames of windows. test_reports.py has random ones.
CREATE TABLE booked (id int PRIMARY KEY, ref int, region text, amount numeric(8,2), day date)
CREATE TABLE settled (ref bigint, amount numeric, bank text NOT NULL)
INSERT INTO booked VALUES (1, 10, 'north', 5, '2026-01-31'), (2, 10, 'south', 7.5, '2026-02-28'), (3, 20, 'north', 1, '2026-03-31'), (4, NULL, NULL, 2, NULL), (5, 50, 'south', NULL, '2026-03-01')
INSERT INTO settled VALUES (10, 5, 'a'), (30, 3, 'b'), (NULL, 2, 'c'), (20, 9, 'a'), (20, 1, 'b')
SELECT * FROM booked FULL JOIN settled USING (ref) ORDER BY id, bank
SELECT * FROM booked NATURAL FULL JOIN settled ORDER BY id, bank
SELECT ref, count(*) FROM booked FULL JOIN settled USING (ref) FULL JOIN (VALUES (30), (70)) v (ref) USING (ref) GROUP BY ref ORDER BY 1
SELECT id FROM booked b FULL JOIN settled s ON b.ref = s.ref WHERE s.bank IS NULL ORDER BY 1
SELECT bank FROM booked b FULL JOIN settled s ON b.ref = s.ref WHERE b.id IS NULL ORDER BY 1
SELECT count(*), min(id), max(bank) FROM booked FULL JOIN settled ON false
SELECT count(*) FROM (SELECT id FROM booked FULL JOIN settled USING (ref)) j
SELECT n, (SELECT count(*) FROM (SELECT * FROM booked WHERE id > n) b FULL JOIN (SELECT * FROM settled WHERE amount > n) s USING (ref)) FROM generate_series(0, 9) n ORDER BY 1
SELECT n, x FROM generate_series(1, 3) n, generate_series(1, n) a (x) FULL JOIN generate_series(n, 4) b (x) USING (x) ORDER BY 1, 2
SELECT to_json(b), to_json(s) FROM booked b FULL JOIN settled s USING (ref) ORDER BY id, bank
SELECT * FROM booked FULL JOIN settled USING (ref) FOR UPDATE
WITH RECURSIVE r (ref) AS (SELECT 1 UNION SELECT ref FROM r FULL JOIN booked USING (ref)) SELECT * FROM r
CREATE VIEW unmatched AS SELECT * FROM booked FULL JOIN settled USING (ref, amount)
SELECT * FROM unmatched WHERE ref > 10 ORDER BY id, bank
BEGIN
UPDATE booked t SET amount = 0 FROM booked b FULL JOIN settled s USING (ref) WHERE s.bank IS NULL AND t.id = b.id
ROLLBACK
SELECT region, ref, grouping(region, ref), sum(amount), count(region) FROM booked GROUP BY ROLLUP (region, ref) ORDER BY 3, 1, 2
SELECT region, ref, grouping(ref, region), count(DISTINCT ref), array_agg(id ORDER BY id) FROM booked GROUP BY CUBE (1, 2) ORDER BY 3, 1, 2
SELECT region, count(*), sum(amount), grouping(region) FROM booked WHERE id < 0 GROUP BY GROUPING SETS ((), region, ())
SELECT 1 FROM booked GROUP BY ()
SELECT max(id) FROM booked GROUP BY GROUPING SETS ((), ())
SELECT 'k' AS k, 'k', count(*) FROM booked GROUP BY ROLLUP (1) ORDER BY 1
SELECT count(*) FROM (SELECT FROM booked GROUP BY DISTINCT ROLLUP (region, ref), ROLLUP (region, day)) g
SELECT * FROM (SELECT region, sum(amount) FROM booked GROUP BY ROLLUP (region)) g WHERE region IS NULL ORDER BY 2
SELECT * FROM (SELECT id, count(*) FROM booked GROUP BY ROLLUP (id)) g, (SELECT 1 WHERE random() < 2) r WHERE id IS NULL
SELECT region, (SELECT region || '!'), count(*) FROM booked GROUP BY ROLLUP (region) HAVING region IS NULL OR count(*) > 1 ORDER BY 1, 3
SELECT id, day, region FROM booked GROUP BY id, ROLLUP (region) ORDER BY 1, 3
SELECT id, day FROM booked GROUP BY ROLLUP (id)
SELECT count(DISTINCT s) FROM (SELECT sum((random() * 1e6)::int) s FROM booked GROUP BY GROUPING SETS ((), ())) g
SELECT upper(region), rank() OVER (PARTITION BY grouping(upper(region)) ORDER BY sum(amount)) FROM booked GROUP BY ROLLUP (upper(region)) ORDER BY 1, 2
SELECT grouping(region) FROM booked GROUP BY region
SELECT grouping(ref) FROM booked GROUP BY ROLLUP (region)
SELECT grouping(ref) FROM booked
SELECT 1 FROM booked WHERE grouping(ref) = 0 GROUP BY ref
SELECT sum(grouping(ref)) FROM booked GROUP BY ref
SELECT 1 FROM booked GROUP BY CUBE (id, id, id, id, id, id, id, id, id, id, id, id, id)
SELECT 1 FROM booked GROUP BY CUBE (id, id, id, id, id, id, id), CUBE (id, id, id, id, id, id)
SELECT id, sum(amount) OVER w, rank() OVER w, count(*) OVER (p ORDER BY id ROWS 1 PRECEDING), max(id) OVER p FROM booked WINDOW p AS (PARTITION BY region), w AS (p ORDER BY id) ORDER BY id
SELECT id, count(*) OVER (ORDER BY day RANGE BETWEEN '1 month' PRECEDING AND '1 day' FOLLOWING) FROM booked ORDER BY id
SELECT t, count(*) OVER (ORDER BY t RANGE BETWEEN '2 hours' PRECEDING AND '2 hours' FOLLOWING) FROM unnest('{00:30,01:00,23:00}'::time[]) t ORDER BY 1
SELECT id, count(*) OVER (ORDER BY ref RANGE BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775807 FOLLOWING) FROM booked ORDER BY id
SELECT id, sum(10 / (id - 2)) FILTER (WHERE id <> 2) OVER (ORDER BY id) FROM booked ORDER BY id
SELECT n, (SELECT sum(c) FROM (SELECT count(*) OVER (ORDER BY id ROWS n PRECEDING) c FROM booked) w) FROM generate_series(0, 2) n
SELECT count(*) OVER w FROM booked
SELECT 1 FROM booked WINDOW w AS (), w AS ()
SELECT 1 FROM booked WINDOW w AS (ORDER BY nothing)
SELECT count(*) OVER (w ORDER BY id) FROM booked WINDOW w AS (ORDER BY ref)
SELECT count(*) OVER (w) FROM booked WINDOW w AS (ROWS 1 PRECEDING)
SELECT count(*) OVER (GROUPS 1 PRECEDING) FROM booked
SELECT count(*) OVER (ORDER BY id, ref RANGE 1 PRECEDING) FROM booked
SELECT count(*) OVER (ORDER BY region RANGE 1 PRECEDING) FROM booked
SELECT count(*) OVER (ORDER BY id RANGE 1.5 PRECEDING) FROM booked
SELECT count(*) OVER (ORDER BY amount RANGE -0.5 PRECEDING) FROM booked
SELECT count(*) OVER (ORDER BY day RANGE '-1 day' PRECEDING) FROM booked
SELECT count(*) OVER (ORDER BY id ROWS ref PRECEDING) FROM booked
CREATE VIEW running AS SELECT region, grouping(region) g, sum(sum(b.amount)) OVER w FROM booked b GROUP BY CUBE (region) WINDOW w AS (ORDER BY b.region GROUPS 1 PRECEDING)
SELECT * FROM running ORDER BY 1, 2
DROP TABLE booked, settled CASCADE
