-- What is written once, or is one to PostgreSQL, has its effect once.
CREATE SCHEMA once; SET search_path = once; CREATE SEQUENCE drawn; CREATE TYPE pair AS (a bigint, b numeric(9, 1)); CREATE TABLE items (n int, m int); INSERT INTO items VALUES (1, 1), (2, 0), (3, 3), (4, NULL)
CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RETURN nextval('drawn'); END$$
SELECT array_agg(draw() ORDER BY draw() DESC) FROM items
SELECT array_agg(DISTINCT draw() % 2 ORDER BY draw() % 2) FROM items
SELECT array_agg(n ORDER BY draw(), draw()) FILTER (WHERE n > 1), json_object_agg(draw(), draw() ORDER BY n) FROM items
SELECT nextval('drawn')
SELECT (ROW(draw(), draw())::pair).*
SELECT (ROW(draw(), draw())::pair).b
SELECT (ROW(draw(), n)).* FROM items
CREATE TYPE nest AS (inside pair, n bigint)
SELECT ((ROW(ROW(draw(), draw()), draw())::nest).inside).*
SELECT nextval('drawn')
DROP SCHEMA once CASCADE; RESET search_path
