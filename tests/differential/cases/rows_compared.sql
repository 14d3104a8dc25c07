-- A row beside NULL, a literal or a parameter.
CREATE TYPE held_leg AS (amount numeric(10,2), currency varchar(3)); CREATE TABLE held (id int PRIMARY KEY, leg held_leg); CREATE INDEX ON held (leg); INSERT INTO held VALUES (1, (1.01, 'EUR')), (2, NULL)
SELECT id FROM held WHERE (id, id) IN (NULL)
SELECT id FROM held WHERE NULL IS NULL OR (id, id) > NULL ORDER BY 1
SELECT (1, 2) BETWEEN NULL AND NULL, NULL < (1, 2), q <> NULL FROM (SELECT 1) q
SELECT (1, 2) = '(1,2)'
PREPARE next_held AS SELECT id FROM held WHERE (id, id) > $1
EXECUTE next_held(NULL)
-- A row is compared as it is written, and not as the column would hold it.
DELETE FROM held WHERE leg = ROW(1.005, 'EUR'::varchar) RETURNING id
SELECT id FROM held WHERE ROW(3.02 / 3, 'EUR'::varchar) >= leg
SELECT id FROM held WHERE leg > ROW(1.005, 'EUR'::varchar)
SELECT id FROM held WHERE leg = ROW(1.0100, 'EUR'::varchar)
SELECT id FROM held WHERE leg IN (ROW(1.014, 'EUR'::varchar), ROW(2.0, 'EUR'::varchar))
SELECT id FROM held WHERE leg = ROW(1.01, 'USDC'::varchar)
SELECT leg IS DISTINCT FROM ROW(1.005, 'EUR'::varchar), CASE leg WHEN ROW(1.005, 'EUR'::varchar) THEN 1 END FROM held ORDER BY id
SELECT id FROM held WHERE leg = ROW(1.005, 'EUR')::held_leg
ALTER TABLE held ADD CHECK (leg > ROW(1.005, 'EUR'::varchar))
INSERT INTO held VALUES (3, (1.01, 'EUR'))
INSERT INTO held VALUES (4, (1.00, 'EUR'))
DEALLOCATE next_held; DROP TABLE held; DROP TYPE held_leg
