-- A domain's check may use a composite type that was made before it or after it.
CREATE SCHEMA ranked; SET search_path = ranked; CREATE TYPE earlier AS (n int); CREATE DOMAIN rank AS int DEFAULT 3; CREATE TYPE later AS (n int); CREATE TABLE ranks (n rank)
ALTER DOMAIN rank ADD CHECK (ROW(VALUE)::earlier > '(0)'::earlier)
ALTER DOMAIN rank ADD CHECK (ROW(VALUE)::later < '(9)'::later)
INSERT INTO ranks VALUES (0)
INSERT INTO ranks VALUES (9)
INSERT INTO ranks VALUES (5), (DEFAULT) RETURNING n
DROP SCHEMA ranked CASCADE; RESET search_path
