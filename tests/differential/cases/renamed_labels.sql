-- A renamed label stays the same value wherever it is stored, also when another takes its text.
CREATE TYPE lstate AS ENUM ('open', 'held', 'done')
CREATE DOMAIN llive AS lstate DEFAULT 'open' CHECK (VALUE <> 'done')
CREATE TABLE lorders (id int PRIMARY KEY, state lstate DEFAULT 'open' CHECK (state <> 'done' OR id > 100), live llive, word text DEFAULT 'open'::lstate::text, late lstate DEFAULT 'open'::text::lstate, CHECK (state IN ('open', 'held') OR id > 100), CHECK (state = ANY ('{open,held}') OR id > 100))
CREATE UNIQUE INDEX lorders_one_open ON lorders ((id / 10)) WHERE state = 'open'
CREATE INDEX lorders_is_held ON lorders ((state = 'held'), (CASE state WHEN 'open' THEN 1 WHEN 'held' THEN 2 END))
CREATE INDEX ON lorders ((state::text))
CREATE INDEX ON lorders (id) WHERE state::text = 'open'
CREATE INDEX ON lorders ((concat(state)))
CREATE INDEX ON lorders (('a' || state))
CREATE INDEX ON lorders ((word::lstate))
CREATE INDEX ON lorders ((to_jsonb(state)))
CREATE INDEX ON lorders ((enum_first(state)))
INSERT INTO lorders (id) VALUES (1); INSERT INTO lorders (id, state) VALUES (2, 'held'), (101, 'done')
ALTER TABLE lorders ADD added lstate DEFAULT 'held', ADD added_word text DEFAULT 'held'::lstate::text
CREATE VIEW lopen AS SELECT id, 'open'::lstate AS a, 'open'::lstate::text AS b, 'open'::text::lstate AS c, '{open,done}'::lstate[] AS d, ARRAY['open', 'held']::lstate[] AS e, lstate 'held' AS f, CAST('open' AS llive) AS g, CASE state WHEN 'open' THEN 'held' ELSE state END AS h, coalesce(NULL, 'open', state) AS i, nullif(state, 'open') AS j, greatest(state, 'held') AS k, enum_range('held'::lstate, 'done') AS l FROM lorders WHERE state IN ('open', 'done') OR state BETWEEN 'held' AND 'held'
CREATE VIEW lmore AS SELECT state FROM lorders WHERE (state, id) = ('open', 1) OR state = ANY ('{done}') UNION ALL SELECT 'held' UNION ALL SELECT * FROM (VALUES ('open'::lstate), ('done')) v
CREATE VIEW lodd AS SELECT E'op\x65n'::lstate AS a, $$held$$::lstate AS b, U&'d\006Fne'::lstate AS c, count(*) FILTER (WHERE state = 'open') AS d FROM lorders
PREPARE lby (lstate) AS SELECT id FROM lorders WHERE state = $1 ORDER BY id
PREPARE ladd AS INSERT INTO lorders (id) VALUES ($1) RETURNING *
EXECUTE lby ('open'); EXECUTE ladd (11)
SELECT * FROM lopen ORDER BY id; SELECT * FROM lmore ORDER BY 1; SELECT * FROM lodd
SELECT id FROM lorders WHERE state = 'open' AND id < 1000 ORDER BY id
SELECT id FROM lorders WHERE state = 'held' AND id < 1001 ORDER BY id
SELECT id FROM lorders WHERE state = 'open' AND id < 1002 ORDER BY id
ALTER TYPE lstate RENAME VALUE 'open' TO 'x'; ALTER TYPE lstate RENAME VALUE 'held' TO 'open'; ALTER TYPE lstate RENAME VALUE 'done' TO 'held'; ALTER TYPE lstate RENAME VALUE 'x' TO 'done'
SELECT id FROM lorders WHERE state = 'open' AND id < 1003 ORDER BY id
EXECUTE lby ('open')
EXECUTE ladd (21)
EXECUTE ladd (22)
SELECT * FROM lopen ORDER BY id
SELECT * FROM lmore ORDER BY 1
SELECT * FROM lodd
INSERT INTO lorders (id, state) VALUES (31, 'held')
INSERT INTO lorders (id, state, live) VALUES (32, 'open', 'held')
INSERT INTO lorders (id, state, live) VALUES (33, 'open', 'open') RETURNING *
INSERT INTO lorders (id) VALUES (3) ON CONFLICT ((id / 10)) WHERE state = 'done' DO NOTHING
SELECT * FROM lorders ORDER BY id
SELECT id FROM lorders WHERE (state = 'open') = true ORDER BY id
SELECT id FROM lorders WHERE id / 10 = 0 AND state = 'open'
SELECT id FROM lorders WHERE id / 10 = 0 AND state = 'done'
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'lorders'::regclass ORDER BY adnum
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname ~ '^(lorders|llive).*check' ORDER BY conname
SELECT pg_get_indexdef('lorders_one_open'::regclass)
BEGIN; ALTER TYPE lstate RENAME VALUE 'done' TO 'gone'; SELECT * FROM lodd; EXECUTE ladd (41); ROLLBACK
SELECT * FROM lodd; EXECUTE ladd (41)
DELETE FROM lorders
DROP VIEW lopen, lmore, lodd; DROP TABLE lorders; DROP DOMAIN llive; DROP TYPE lstate; DEALLOCATE ALL
