-- Equal set-returning calls run once, unless every call is a whole target.
CREATE SCHEMA repeated; SET search_path = repeated; CREATE SEQUENCE drawn; CREATE TABLE posted (id serial, account int, amount int); CREATE TABLE wide (a numeric, b numeric)
CREATE FUNCTION transfer(x bigint) RETURNS SETOF posted LANGUAGE sql AS 'INSERT INTO posted (account, amount) VALUES (1, -x), (2, x) RETURNING *'
CREATE FUNCTION draw() RETURNS SETOF bigint LANGUAGE plpgsql AS $$BEGIN RETURN NEXT nextval('drawn'); END$$
SELECT (transfer(100)).*
SELECT (transfer(1)).id, (transfer(1)).amount, (transfer(2)).amount
SELECT (transfer(nextval('drawn'))).*
SELECT (transfer((SELECT count(*) FROM wide))).*
SELECT (transfer((SELECT nextval('drawn')))).id, (transfer((SELECT nextval('drawn')))).amount
SELECT n, (transfer(n)).* FROM generate_series(1, 2) n ORDER BY n DESC
SELECT (transfer(count(*))).* FROM wide
SELECT DISTINCT (transfer(3)).* ORDER BY 1
SELECT amount FROM (SELECT (transfer(4)).*) AS moved
DO $$BEGIN PERFORM (transfer(5)).*; END$$
SELECT count(*), sum(amount) FROM posted
SELECT draw(), draw()
SELECT draw(), draw() ORDER BY 1
SELECT draw(), draw(), random() < 2
SELECT draw() + 0, draw(), draw()
SELECT draw(), draw(), -generate_series(1, 2)
SELECT draw()::bigint, draw()
SELECT draw()::numeric, draw()
SELECT draw() + draw()
SELECT draw(), draw() UNION ALL SELECT 0.5, 0.5
INSERT INTO wide SELECT draw(), draw() RETURNING *
SELECT * FROM jsonb_each(jsonb_build_object(nextval('drawn'), nextval('drawn')))
SELECT nextval('drawn')
DROP SCHEMA repeated CASCADE; RESET search_path
