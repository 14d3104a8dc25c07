CREATE TABLE regions (id int PRIMARY KEY, region text); INSERT INTO regions VALUES (1, 'north'), (2, 'south'), (9, 'west'); CREATE TABLE booked (id int PRIMARY KEY, account int, amount numeric(10,2), currency varchar(3)); INSERT INTO booked VALUES (1, 1, 10, 'EUR'), (2, 1, 20, 'EUR'), (3, 2, 400, 'USD'); CREATE SEQUENCE drawn_twice
-- A subquery or a window call that is written twice is one expression.
SELECT (SELECT region FROM regions r WHERE r.id = b.account), account, sum(amount) FROM booked b GROUP BY ROLLUP ((SELECT r.region FROM regions r WHERE id = account), account) ORDER BY 1, 2
SELECT (SELECT region FROM regions WHERE id = account), account FROM booked GROUP BY ROLLUP (1, account) HAVING (SELECT region FROM regions WHERE id = account) = 'north' ORDER BY 2
SELECT account IN (SELECT id FROM regions WHERE region = 'north'), count(*) FROM booked GROUP BY account IN (SELECT id FROM regions WHERE region = 'north') ORDER BY 1
SELECT DISTINCT (SELECT region FROM regions WHERE id = account) FROM booked ORDER BY (SELECT region FROM regions WHERE id = account)
SELECT grouping((SELECT account + 1)) FROM booked GROUP BY ROLLUP ((SELECT account + 1)) ORDER BY 1
SELECT DISTINCT account, sum(amount) OVER (PARTITION BY account) FROM booked ORDER BY sum(booked.amount) OVER (PARTITION BY account)
CREATE VIEW by_region AS SELECT (SELECT region FROM regions WHERE id = account), rank() OVER (ORDER BY sum(amount)) AS a, rank() OVER (ORDER BY sum(amount)) AS b FROM booked GROUP BY (SELECT region FROM regions WHERE id = account)
SELECT * FROM by_region ORDER BY 1
-- These only look alike.
SELECT (SELECT max(id) FROM regions r WHERE b.id > 1) FROM booked b GROUP BY (SELECT max(id) FROM regions r WHERE r.id > 1)
SELECT (SELECT account + 1) FROM booked GROUP BY (SELECT account + 2)
SELECT EXISTS (SELECT account = 1) FROM booked GROUP BY (SELECT account = 1)
SELECT (SELECT nextval('drawn_twice')), (SELECT nextval('drawn_twice'))
SELECT sum((SELECT nextval('drawn_twice'))) + sum((SELECT nextval('drawn_twice')))
SELECT sum(nextval('drawn_twice')) OVER () + sum(nextval('drawn_twice')) OVER ()
SELECT rank() OVER (ORDER BY id), rank() OVER (ORDER BY id DESC) FROM booked ORDER BY id
-- HAVING finds a key that is an AND, or a cast that a comparison leaves out.
SELECT amount, amount BETWEEN 0 AND 15 FROM booked GROUP BY amount, ROLLUP (amount BETWEEN 0 AND 15) HAVING amount BETWEEN 0 AND 15
SELECT amount BETWEEN 0 AND 15 FROM booked GROUP BY 1 HAVING amount BETWEEN 0 AND 15 AND count(*) > 0
SELECT currency::text, currency FROM booked GROUP BY ROLLUP (1, 2) HAVING currency::text = 'EUR' ORDER BY 2
SELECT currency::text, currency FROM booked GROUP BY ROLLUP (1, 2) HAVING 'EUR' = currency ORDER BY 2
SELECT currency::text IS DISTINCT FROM 'EUR', currency::text IN ('EUR', 'GBP'), currency::text IN (SELECT 'EUR') FROM booked GROUP BY currency::text ORDER BY 1
-- Equal outputs are two keys.
SELECT count(x), count(y), count(*) FROM (SELECT account AS x, account AS y, count(*) FROM booked GROUP BY x, ROLLUP (y)) q
SELECT count(x), count(y), count(*) FROM (SELECT account AS x, account AS y, count(*) FROM booked GROUP BY y, ROLLUP (account)) q
SELECT count(x), count(y), count(*) FROM (SELECT 'all' AS x, 'all' AS y, count(*) FROM booked GROUP BY ROLLUP (x, y)) q
SELECT account, account, count(*) FROM booked GROUP BY ROLLUP (account, booked.account, 1) ORDER BY 1, 2
SELECT count(*) FROM booked GROUP BY ROLLUP (account, booked.account, id) ORDER BY 1
-- A merged column of FULL JOIN is the coalesce() of its sides.
SELECT id FROM booked b FULL JOIN regions r USING (id) GROUP BY ROLLUP (b.id, r.id) ORDER BY 1
SELECT coalesce(b.id, r.id) FROM booked b FULL JOIN regions r USING (id) GROUP BY ROLLUP (id) ORDER BY 1
DROP VIEW by_region; DROP TABLE regions, booked; DROP SEQUENCE drawn_twice
-- In a view too, one side of USING does not stand for the other.
CREATE TABLE narrow_ids (id int PRIMARY KEY, memo text); CREATE TABLE wide_ids (id numeric)
CREATE VIEW ungrouped AS SELECT b.id FROM narrow_ids a JOIN wide_ids b USING (id) GROUP BY a.id
CREATE VIEW ungrouped AS SELECT b.* FROM narrow_ids a JOIN wide_ids b USING (id) GROUP BY a.id
CREATE VIEW ungrouped AS SELECT 1 FROM narrow_ids a JOIN wide_ids b USING (id) GROUP BY a.id HAVING scale(b.id) = 1
CREATE VIEW ungrouped AS SELECT a.id FROM narrow_ids a JOIN wide_ids b USING (id) GROUP BY b.id
CREATE VIEW ungrouped AS SELECT memo FROM narrow_ids a JOIN wide_ids b USING (id) GROUP BY b.id
DROP TABLE narrow_ids, wide_ids
