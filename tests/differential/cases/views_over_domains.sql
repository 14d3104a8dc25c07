-- A view that PostgreSQL refuses for a domain is refused, since it would not load from a dump.
CREATE DOMAIN pence AS bigint; CREATE TYPE stage AS ENUM ('open', 'paid'); CREATE DOMAIN live_stage AS stage
CREATE TABLE nested (id int PRIMARY KEY, parent int, amount pence, plain stage, live live_stage); INSERT INTO nested VALUES (1, NULL, 5, 'open', 'paid'), (2, 1, 7, 'paid', 'open')
CREATE VIEW rolled_up AS WITH RECURSIVE w (id, total) AS (SELECT id, amount FROM nested WHERE parent IS NULL UNION ALL SELECT n.id, total + amount FROM w JOIN nested n ON parent = w.id) SELECT * FROM w
CREATE VIEW rolled_up AS WITH RECURSIVE w (id, total) AS (SELECT id, amount FROM nested WHERE parent IS NULL UNION ALL SELECT n.id, NULL FROM w JOIN nested n ON parent = w.id) SELECT * FROM w
CREATE VIEW rolled_up AS WITH RECURSIVE w (id, total) AS (SELECT id, amount::bigint FROM nested WHERE parent IS NULL UNION ALL SELECT n.id, total + amount FROM w JOIN nested n ON parent = w.id) SELECT * FROM w
CREATE VIEW passed_on AS WITH RECURSIVE w (id, own, root, total, most, plain) AS (SELECT id, amount, amount, amount, amount, 0::bigint FROM nested WHERE parent IS NULL UNION SELECT n.id, amount, root, (total + amount)::pence, greatest(most, amount), amount FROM w JOIN nested n ON parent = w.id) SELECT * FROM w
SELECT * FROM rolled_up JOIN passed_on USING (id) ORDER BY id
CREATE VIEW staged AS SELECT plain AS stage, amount FROM nested; CREATE VIEW unpaid AS SELECT amount FROM staged WHERE stage = 'open'
CREATE OR REPLACE VIEW staged AS SELECT live AS stage, amount FROM nested
CREATE OR REPLACE VIEW staged AS SELECT plain AS stage, amount + 1 AS amount FROM nested
CREATE OR REPLACE VIEW staged AS SELECT live::stage AS stage, (amount + 1)::pence AS amount, live FROM nested
SELECT * FROM unpaid
-- As pg_dump writes a view that needs a key.
BEGIN; CREATE VIEW stub AS SELECT NULL::int AS id, NULL::pence AS amount; CREATE VIEW over_stub AS SELECT * FROM stub
CREATE OR REPLACE VIEW stub AS SELECT id, amount FROM nested GROUP BY id; SELECT * FROM over_stub ORDER BY id; ROLLBACK
-- An element of an array that is made on the spot keeps its domain.
CREATE VIEW picked AS WITH RECURSIVE w (a, b) AS (SELECT amount, amount FROM nested UNION SELECT (ARRAY[a])[1], unnest(ARRAY[a, b]) FROM w) SELECT * FROM w
CREATE VIEW latest AS SELECT NULL::pence AS amount, NULL::bigint AS mixed; CREATE VIEW over_latest AS SELECT * FROM latest
CREATE OR REPLACE VIEW latest AS SELECT (array_agg(amount ORDER BY id DESC))[1] AS amount, (ARRAY[amount, 0])[1] AS mixed FROM nested GROUP BY id
SELECT atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'latest'::regclass ORDER BY attnum
DROP VIEW picked, over_latest, latest, rolled_up, passed_on, unpaid, staged; DROP TABLE nested; DROP DOMAIN pence, live_stage; DROP TYPE stage
-- A view that groups by a domain's cast has only the base type's value.
CREATE DOMAIN pence AS bigint; CREATE DOMAIN pounds AS numeric(12, 2); CREATE TABLE fares (id int PRIMARY KEY, p pence, total pounds); INSERT INTO fares VALUES (1, 5, 1.5)
CREATE VIEW fares_1 AS SELECT p FROM fares GROUP BY p::bigint
CREATE VIEW fares_1 AS SELECT coalesce(p, p) FROM fares GROUP BY p::bigint
CREATE VIEW fares_1 AS SELECT count(*) FROM fares GROUP BY p::bigint HAVING p IS NULL
CREATE VIEW fares_1 AS SELECT count(*) FROM fares GROUP BY p::bigint ORDER BY p
CREATE VIEW fares_1 AS SELECT DISTINCT p FROM fares ORDER BY p::bigint
CREATE VIEW fares_1 AS SELECT p::bigint AS a, p + 1 AS b, abs(p), coalesce(p, 0), sum(p) FROM fares GROUP BY p::bigint HAVING p > 0
CREATE VIEW fares_2 AS SELECT p FROM fares GROUP BY p::bigint, id
CREATE VIEW fares_3 AS SELECT p FROM fares GROUP BY p::bigint, p
CREATE VIEW fares_4 AS SELECT p::bigint, coalesce(p, p) FROM fares GROUP BY p
SELECT * FROM fares_1, fares_2, fares_3, fares_4
-- A dump replaces the stub of a view that takes a domain's value from an array.
CREATE VIEW fares_5 AS SELECT NULL::pounds AS total; CREATE VIEW fares_6 AS SELECT * FROM fares_5
CREATE OR REPLACE VIEW fares_5 AS SELECT (array_agg(total))[1] AS total FROM fares
SELECT total::text FROM fares_6
CREATE OR REPLACE VIEW fares_5 AS SELECT u AS total FROM fares, unnest(ARRAY[total]) u
SELECT total::text FROM fares_6
CREATE OR REPLACE VIEW fares_5 AS SELECT total + 0 AS total FROM fares
CREATE VIEW fares_7 AS WITH RECURSIVE r AS (SELECT p FROM fares UNION SELECT u FROM r, unnest(ARRAY[p]) u) SELECT * FROM r
SELECT * FROM fares_7
-- The array may come from a subquery.
CREATE VIEW fares_8 AS SELECT array_agg(total) AS a FROM fares
CREATE OR REPLACE VIEW fares_5 AS SELECT a[1] AS total FROM (SELECT array_agg(total) AS a FROM fares) s
CREATE OR REPLACE VIEW fares_5 AS SELECT (ARRAY(SELECT total FROM fares))[1] AS total
CREATE OR REPLACE VIEW fares_5 AS SELECT unnest((SELECT array_agg(total) FROM fares)) AS total
CREATE OR REPLACE VIEW fares_5 AS WITH w AS MATERIALIZED (SELECT a FROM fares_8 UNION ALL SELECT ARRAY[total] FROM fares) SELECT total FROM w, unnest(a) total
CREATE OR REPLACE VIEW fares_5 AS SELECT (coalesce(a, a || a[1]))[1] AS total FROM fares_8
CREATE OR REPLACE VIEW fares_5 AS SELECT (a::numeric[])[1] AS total FROM fares_8
CREATE OR REPLACE VIEW fares_5 AS SELECT a[1] AS total FROM (SELECT a FROM fares_8 UNION ALL SELECT a FROM fares_8) s
CREATE VIEW fares_9 AS WITH RECURSIVE r AS (SELECT p FROM fares UNION SELECT u FROM r, unnest(ARRAY(SELECT p FROM fares)) u) SELECT * FROM r
CREATE VIEW fares_10 AS WITH RECURSIVE r AS (SELECT (ARRAY(SELECT p FROM fares))[1] AS p UNION SELECT p + 0 FROM r) SELECT * FROM r
CREATE VIEW fares_11 AS WITH RECURSIVE r AS (SELECT ARRAY[p] AS path FROM fares UNION SELECT path || p FROM r, fares WHERE false) SELECT path[1] FROM r
CREATE OR REPLACE VIEW fares_5 AS SELECT (coalesce(a, '{}'))[1] AS total FROM fares_8
CREATE OR REPLACE VIEW fares_5 AS SELECT (array_remove(a, NULL))[1] AS total FROM fares_8
CREATE OR REPLACE VIEW fares_5 AS SELECT a[1] AS total FROM (SELECT a FROM fares_8 UNION ALL SELECT ARRAY[1.5]) s
CREATE OR REPLACE VIEW fares_5 AS SELECT a[1] AS total FROM (SELECT ARRAY[1.5] AS a UNION ALL SELECT a FROM fares_8) s
DROP TABLE fares CASCADE; DROP DOMAIN pence, pounds
