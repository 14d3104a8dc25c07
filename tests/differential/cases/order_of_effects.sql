-- When a statement draws from a sequence, or takes an advisory lock.
CREATE TABLE drawn (id serial PRIMARY KEY, root bigint, a bigint); INSERT INTO drawn (a) SELECT 10 - n FROM generate_series(1, 5) n; CREATE SEQUENCE draws
UPDATE drawn SET root = currval('drawn_id_seq'), id = DEFAULT WHERE id = 5 RETURNING *
UPDATE drawn SET (a, root) = (nextval('draws'), nextval('draws')) WHERE id = 1 RETURNING *
INSERT INTO drawn VALUES (1) ON CONFLICT (id) DO UPDATE SET a = nextval('draws'), root = nextval('draws') RETURNING *
SELECT nextval('draws') FROM drawn ORDER BY id OFFSET 2 LIMIT 2
SELECT id, nextval('draws') FROM drawn ORDER BY a, id OFFSET 2 LIMIT 2
SELECT id, nextval('draws') FROM drawn GROUP BY id ORDER BY id OFFSET 2
SELECT DISTINCT ON (a) a, nextval('draws') FROM drawn ORDER BY a OFFSET 4
SELECT id, nextval('draws') FROM drawn ORDER BY id OFFSET 2 LIMIT 1 FOR UPDATE
SELECT n, n FROM (SELECT nextval('draws') FROM generate_series(1, 5) OFFSET 3) AS later (n)
SELECT nextval('draws') OFFSET 1
SELECT nextval('draws') FROM drawn OFFSET 2 LIMIT 0
SELECT currval('draws')
SELECT (SELECT nextval('draws') + id) FROM drawn ORDER BY id OFFSET 3
SELECT count(*) FROM (SELECT (SELECT nextval('draws') + id) FROM drawn) AS unread
SELECT 1 FROM (SELECT (SELECT nextval('draws'))) AS unread
SELECT currval('draws')
CREATE TABLE unsorted (id int PRIMARY KEY, a int); INSERT INTO unsorted SELECT n, n * 3 % 5 FROM generate_series(1, 5) n
SELECT id, (SELECT nextval('draws') + 0 * id) FROM unsorted ORDER BY a OFFSET 1
SELECT id, (SELECT nextval('draws') + 0 * id) FROM unsorted ORDER BY a
SELECT id, (SELECT nextval('draws') + 0 * id) FROM unsorted ORDER BY a LIMIT 2
SELECT id, nextval('draws'), (SELECT nextval('draws') + 0 * id), (SELECT nextval('draws')) FROM unsorted ORDER BY a
SELECT id, (SELECT nextval('draws') FROM unsorted d WHERE d.id = unsorted.id) FROM unsorted ORDER BY a OFFSET 1
SELECT id, (SELECT nextval('draws') FROM unsorted d WHERE d.id = unsorted.id) FROM unsorted ORDER BY a OFFSET 1 LIMIT 2
SELECT id, nextval('draws'), (SELECT nextval('draws') FROM unsorted d WHERE d.id = unsorted.id) FROM unsorted ORDER BY a
SELECT id, (SELECT nextval('draws') + id + id + id + id + id + id + id + id) FROM unsorted ORDER BY a LIMIT 2
SELECT id, (SELECT nextval('draws') + id), generate_series(1, 2) FROM unsorted ORDER BY a
BEGIN; DECLARE early CURSOR FOR SELECT id, (SELECT nextval('draws') FROM unsorted d WHERE d.id = unsorted.id) FROM unsorted ORDER BY a; FETCH 2 early; COMMIT
SELECT * FROM (SELECT id, (SELECT nextval('draws') FROM unsorted d WHERE d.id = unsorted.id) FROM unsorted ORDER BY a) AS sorted LIMIT 2
SELECT DISTINCT ON (id % 2) id, (SELECT nextval('draws') + id) FROM unsorted ORDER BY id % 2, a
SELECT id, (SELECT nextval('draws') + id) FROM unsorted ORDER BY a LIMIT 2 FOR UPDATE
SELECT currval('draws')
SELECT id, pg_try_advisory_lock(id) FROM drawn ORDER BY id OFFSET 2 LIMIT 1
SELECT pg_advisory_unlock(n) FROM generate_series(1, 5) n
-- Beyond the rows that are written one by one.
CREATE TABLE receipts (id int PRIMARY KEY, number bigint DEFAULT nextval('draws'), body text); INSERT INTO receipts SELECT n, NULL, repeat('x', CASE n WHEN 12 THEN 7168 ELSE 1 END) FROM generate_series(1, 20) n
BEGIN; UPDATE receipts SET number = nextval('draws'); SELECT id, number FROM receipts ORDER BY id; ROLLBACK
BEGIN; UPDATE receipts SET number = DEFAULT; SELECT id, number FROM receipts ORDER BY id; ROLLBACK
BEGIN; UPDATE receipts SET number = (SELECT nextval('draws') + 0 * id); SELECT id, number FROM receipts ORDER BY id; ROLLBACK
BEGIN; DELETE FROM receipts r WHERE id = 1 OR EXISTS (SELECT FROM receipts WHERE id = r.id - 1 FOR UPDATE); SELECT id FROM receipts ORDER BY id; ROLLBACK
-- In a condition. The table is too small for PostgreSQL to analyze it, so its plans stay the same.
CREATE TABLE queued (id int PRIMARY KEY, queue int, state text, place int UNIQUE, due timestamptz); INSERT INTO queued SELECT n, n % 4, CASE WHEN n > 8 THEN 'new' END, n, '2000-01-01' FROM generate_series(1, 20) n
SELECT id FROM queued WHERE pg_try_advisory_lock(id) AND state = 'new' LIMIT 1
SELECT id FROM queued WHERE state = 'new' AND pg_try_advisory_lock(id + 20) AND due < clock_timestamp() AND queue = 3 LIMIT 1
SELECT id FROM queued WHERE (SELECT pg_try_advisory_lock(id + 40)) AND queue IN (0, 1)
SELECT id FROM (SELECT * FROM queued WHERE pg_try_advisory_lock(id + 60)) AS taken WHERE queue = 2
SELECT min(id) FROM queued WHERE pg_try_advisory_lock(id + 80)
SELECT n FROM generate_series(1, 100) n WHERE pg_advisory_unlock(n)
SELECT id, currval('draws') FROM queued WHERE nextval('draws') + id > 0 AND queue = 3
SELECT id, currval('draws') FROM queued WHERE nextval('draws') > 0 AND id % 2 = 0
SELECT id FROM queued WHERE nextval('draws') > 0 AND currval('draws') > id AND queue = 3
SELECT id, currval('draws') FROM queued WHERE nextval('draws') + id + id + id + id + id > 0 AND (id = 3 AND queue = 0 OR place = 5 AND queue = 1)
SELECT count(*) FROM queued WHERE nextval('draws') + id + id > 0 AND queue + 0 > 0 AND 1 / queue > 0
SELECT id FROM queued WHERE set_config('application_name', id::text, true) IS NOT NULL AND current_setting('application_name') || '' || '' = id::text AND queue = 3
SELECT id FROM queued WHERE state = 'new' AND 1 / (id - 1) = 0
SELECT count(*) FILTER (WHERE state = 'new' AND nextval('draws') > 0), currval('draws') FROM queued
SELECT count(*) FROM queued WHERE nextval('draws') > 0 AND due > now() - interval '1 day' AND state::int > 6
SELECT count(*) FROM queued WHERE due > clock_timestamp() - interval '1 day' AND state::int > 6
SELECT min(id), max(id), currval('draws') FROM queued WHERE nextval('draws') > 0
SELECT queue FROM queued GROUP BY queue HAVING nextval('draws') + queue > 0 AND max(id) = 20
UPDATE queued SET state = 'taken' WHERE nextval('draws') + id > 0 AND queue = 1
SELECT currval('draws')
DROP TABLE drawn, unsorted, receipts, queued; DROP SEQUENCE draws
-- An effect runs once for each row that it reads, though a join multiplies them.
CREATE TABLE chores (id int PRIMARY KEY, due timestamptz); CREATE TABLE steps (chore int); CREATE SEQUENCE calls
INSERT INTO chores SELECT n, CASE WHEN n < 3 THEN timestamptz '2000-01-01' END FROM generate_series(1, 9) n
INSERT INTO steps SELECT id FROM chores, generate_series(1, 3)
SELECT count(*) FROM chores JOIN steps ON chore = id WHERE nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM steps JOIN chores ON chore = id AND nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM chores LEFT JOIN steps ON chore = id WHERE nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM chores JOIN steps ON chore = id WHERE nextval('calls') + chore > 0; SELECT nextval('calls')
SELECT count(*) FROM chores JOIN steps ON chore = id WHERE nextval('calls') > 0; SELECT nextval('calls')
SELECT count(*) FROM chores JOIN steps ON chore = id WHERE nextval('calls') + id + chore > 0; SELECT nextval('calls')
SELECT count(*) FROM chores JOIN steps a ON a.chore = id JOIN steps b ON b.chore = id WHERE nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM steps JOIN chores ON chore = id WHERE nextval('calls') + chore > 0 AND nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM chores, generate_series(1, 4) WHERE id = 5 AND nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM steps LEFT JOIN chores ON chore = id AND id > 8 WHERE nextval('calls') + coalesce(id, -1000) > 0; SELECT nextval('calls')
SELECT count(*) FROM chores JOIN steps ON chore = id WHERE pg_try_advisory_lock(id); SELECT count(*) FROM chores WHERE pg_advisory_unlock(id); SELECT count(*) FROM chores WHERE pg_advisory_unlock(id)
UPDATE steps SET chore = chore FROM chores WHERE chore = id AND nextval('calls') + id > 0; SELECT nextval('calls')
-- PostgreSQL makes these calls under every plan: through a subquery's join, and beside a side that is empty.
SELECT count(*) FROM (SELECT id FROM chores LEFT JOIN steps ON chore = id) c WHERE nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM (SELECT id FROM chores LEFT JOIN steps ON chore = id) b) c LEFT JOIN steps ON chore = id WHERE nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM chores JOIN (SELECT * FROM steps WHERE false) s ON chore = id WHERE nextval('calls') + id > 0; SELECT nextval('calls')
SELECT count(*) FROM chores LEFT JOIN (SELECT * FROM steps WHERE false) s ON chore = id WHERE nextval('calls') + chore > 0; SELECT nextval('calls')
SELECT id, count(*) FROM chores LEFT JOIN steps ON chore = id WHERE nextval('calls') * 0 + nullif(id % 3, 0) = 1 GROUP BY id ORDER BY id; SELECT nextval('calls')
SELECT count(*) FROM chores LEFT JOIN steps ON chore = id AND nextval('calls') + id + chore > 0 WHERE nextval('calls') + id < 0; SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM steps WHERE nextval('calls') + chore > 0) s JOIN chores ON chore = id WHERE id = 3; SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM steps WHERE nextval('calls') + chore > 0) s JOIN (SELECT 3 AS id) c ON chore = id; SELECT nextval('calls')
-- The volatile condition of a reader is tested once, and ahead of a subquery's effect if it is cheaper.
SELECT count(*) FROM (SELECT * FROM chores WHERE nextval('calls') + id > 0) c WHERE due < clock_timestamp(); SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM (SELECT * FROM chores WHERE nextval('calls') + id > 0) b) c WHERE due < clock_timestamp(); SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM chores WHERE nextval('calls') + id > 0) c WHERE nextval('calls') > 0; SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM chores WHERE nextval('calls') + id > 0 OFFSET 0) c WHERE due < clock_timestamp(); SELECT nextval('calls')
SELECT count(*) FROM (SELECT due FROM chores WHERE nextval('calls') + id > 0 GROUP BY due) c WHERE due < clock_timestamp()
SELECT count(*) FROM (SELECT due FROM chores WHERE nextval('calls') + id > 0 UNION ALL SELECT due FROM chores) c WHERE due < clock_timestamp()
SELECT count(*) FROM steps JOIN (SELECT * FROM chores WHERE nextval('calls') + id > 0) c ON chore = id WHERE due < clock_timestamp()
SELECT count(*) FROM steps, LATERAL (SELECT * FROM chores WHERE id = chore AND nextval('calls') + id > 0) c WHERE due < clock_timestamp()
-- No call for a repeat of one row, beside a side that is plainly empty, or where constants decide.
SELECT setval('calls', 1)
SELECT count(*) FROM (SELECT id FROM chores LEFT JOIN steps ON chore = id) a WHERE EXISTS (SELECT FROM chores q WHERE q.id = a.id AND nextval('calls') * 0 + q.id <> 2); SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM chores WHERE nextval('calls') + id > 0) a JOIN (SELECT * FROM steps WHERE false) b ON chore = id; SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM chores WHERE nextval('calls') + id > 0) a LEFT JOIN (SELECT * FROM steps WHERE false) b ON chore = id; SELECT nextval('calls')
SELECT count(*) FROM (SELECT count(*) n FROM steps WHERE false) b WHERE nextval('calls') + n > 0; SELECT nextval('calls')
SELECT count(*) FROM (SELECT * FROM chores WHERE nextval('calls') + id > 0) a JOIN (SELECT * FROM chores) b USING (due) WHERE b.id IS NULL; SELECT nextval('calls')
SELECT count(*) FROM (SELECT id FROM steps LEFT JOIN chores ON id = chore + 5) a WHERE id IS NULL AND nextval('calls') > 0; SELECT nextval('calls')
SELECT * FROM (SELECT 2 id, 1 k) a WHERE nextval('calls') + k < 0 OR id = 2; SELECT nextval('calls')
SELECT * FROM (SELECT 2 id, 1 k) a WHERE nextval('calls') + k < 0 OR id = 3; SELECT nextval('calls')
SELECT * FROM (SELECT 2 id) a JOIN (SELECT * FROM chores WHERE nextval('calls') + id > 0) b USING (id) WHERE b.id = 3 AND nextval('calls') + a.id > 0; SELECT nextval('calls')
SELECT count(*) FROM steps LEFT JOIN chores ON id = chore AND nextval('calls') + chore > 0 WHERE id IN (TABLE steps) AND id IS NULL; SELECT nextval('calls')
SELECT count(*) FROM steps LEFT JOIN chores ON id = chore + 5 WHERE id NOT IN (TABLE steps LIMIT 0)
DROP TABLE chores, steps; DROP SEQUENCE calls
-- A function in FROM runs again only for other arguments.
CREATE SEQUENCE rounds; CREATE FUNCTION two_rounds(n int) RETURNS TABLE (r bigint, t text) LANGUAGE plpgsql AS $$BEGIN RETURN QUERY SELECT nextval('rounds'), 'n' || n FROM generate_series(1, 2); END$$
SELECT g, (SELECT sum(r) + g FROM two_rounds(0)), (SELECT v + g FROM nextval('rounds') v) FROM generate_series(1, 3) g
SELECT g, (SELECT max(t || r) FROM two_rounds(g)), (SELECT (SELECT max(t || r) FROM two_rounds((SELECT g)))) FROM generate_series(1, 3) g
SELECT * FROM generate_series(1, 3) g, LATERAL (SELECT * FROM two_rounds(0) WITH ORDINALITY LIMIT g) some_rows
SELECT g, (SELECT max(t || r) || g FROM generate_series(1, 2) h, two_rounds(h)) FROM generate_series(1, 3) g
SELECT g, (WITH w AS MATERIALIZED (SELECT g AS h) SELECT max(t) FROM two_rounds((SELECT h FROM w))) FROM generate_series(1, 3) g
WITH RECURSIVE up (n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, x FROM up, nextval('rounds') x WHERE n < 4) TABLE up
PREPARE twice(int) AS SELECT g, (SELECT max(t || r) || g FROM two_rounds($1)) FROM generate_series(1, 2) g; EXECUTE twice(1); EXECUTE twice(2)
DEALLOCATE twice; DROP FUNCTION two_rounds; DROP SEQUENCE rounds
