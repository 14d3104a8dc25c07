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
SELECT ((ROW(ROW(1, generate_series(1, 3)), 2)::nest).inside).a
SELECT ((ROW(ROW(1, generate_series(1, 3)), 2)::nest).inside).b
SELECT ((ROW(ROW(1, 2.25), generate_series(1, 3))::nest).inside).*
SELECT (ROW(n, generate_series(1, 3))::pair).a, generate_series(1, 2) FROM items
SELECT (ROW(generate_series(1, 0), '1.25')::pair).b
SELECT (ROW(1, generate_series(1, 3))::pair).*
SELECT NULL::int + generate_series(1, 3), generate_series(1, 2)
SELECT nullif(1, 2) + generate_series(1, 3)
SELECT nullif(1, 1) + generate_series(1, 3)
SELECT n, NULL::int + generate_series(1, 3) FROM items ORDER BY n LIMIT 3
SELECT (NULL::int[])[1:generate_series(1, 3)]
SELECT (ARRAY[generate_series(1, 3)])[1:NULL]
SELECT (NULL::jsonb)[generate_series(1, 3)]
SELECT NULL::jsonb #> ARRAY[generate_series(1, 3)::text]
DROP SCHEMA once CASCADE; RESET search_path
