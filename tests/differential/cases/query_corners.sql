CREATE TABLE cornered (id int PRIMARY KEY, region text); INSERT INTO cornered VALUES (1, 'north'), (2, 'north')
SELECT v.* FROM cornered a, LATERAL (VALUES (a.*, 7), ((a).*, 8)) v ORDER BY 1, 3
SELECT amount FROM (SELECT 10 AS amount) p JOIN (SELECT 10.00 AS amount) q USING (amount)
SELECT amount FROM (SELECT 10::numeric(5,1) AS amount) p JOIN (SELECT 10.00 AS amount) q USING (amount)
SELECT amount FROM (SELECT 10 AS amount) p LEFT JOIN (SELECT 10.00 AS amount) q USING (amount)
SELECT 16777217 UNION SELECT 16777216::real UNION SELECT 1::float8 ORDER BY 1
SELECT sum(x) OVER (ORDER BY x ROWS CURRENT ROW) FROM (VALUES (3.00), (1e23)) v (x)
SELECT count(*) OVER (ORDER BY x RANGE '1 day 1 hour' PRECEDING) FROM (VALUES (time '01:00'), ('05:00')) v (x)
SELECT btrim('valid', E' \t\v'), E'\\v', '\v', e'\\\v', $$E'\v'$$
SELECT upper((ROW(x)).f1) FROM (SELECT 'é' COLLATE "C" AS x) q
SELECT (c).region FROM cornered c GROUP BY region
CREATE FUNCTION cornered() RETURNS SETOF record LANGUAGE sql AS 'SELECT 1.005'
SELECT a FROM cornered() AS x(a numeric(6,2))
DROP FUNCTION cornered; DROP TABLE cornered
