-- In a select list, a function in SQL runs its last query only as far as its rows are read.
CREATE SEQUENCE turns; CREATE TABLE served (n bigint)
CREATE FUNCTION draw(count int) RETURNS SETOF bigint STRICT LANGUAGE sql AS $$SELECT nextval('turns') FROM generate_series(1, count)$$
SELECT draw(5) LIMIT 2
SELECT * FROM draw(5) LIMIT 2
SELECT draw(2), draw(3), draw(NULL)
SELECT i, (SELECT draw(i) LIMIT 1) FROM generate_series(0, 3) i ORDER BY i
CREATE FUNCTION draw_again(note text) RETURNS TABLE (n bigint, said text) SET app.desk = 'inner' LANGUAGE sql AS $$INSERT INTO served VALUES (0); SELECT draw(5), note || current_setting('app.desk')$$
SET app.desk = 'outer'
SELECT draw_again(repeat('x', 40)), current_setting('app.desk') LIMIT 3
SELECT nextval('turns'), count(*) FROM served
-- A write runs to its end.
CREATE FUNCTION serve() RETURNS SETOF bigint LANGUAGE sql AS $$INSERT INTO served SELECT draw(3) RETURNING n$$
SELECT serve() LIMIT 1
SELECT count(*) FROM served
-- It does not see what its caller writes meanwhile.
CREATE FUNCTION all_served() RETURNS SETOF bigint LANGUAGE sql AS 'TABLE served'
INSERT INTO served SELECT all_served()
-- A cursor goes on after a rollback to a savepoint, and after a commit.
BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT draw(4); DECLARE d CURSOR FOR SELECT all_served() * 0
FETCH 1 c
SELECT nextval('turns')
SAVEPOINT s; FETCH 1 c; FETCH 1 d
SELECT 1 / 0
ROLLBACK TO s; FETCH 1 c; FETCH 1 d
COMMIT
FETCH ALL c; CLOSE c
DO $$DECLARE n bigint; BEGIN FOR n IN SELECT draw(3) LOOP INSERT INTO served VALUES (n); COMMIT; END LOOP; END$$
SELECT * FROM served ORDER BY n
-- An error in a later row arises only if that is read.
CREATE FUNCTION shares() RETURNS SETOF int LANGUAGE sql AS 'SELECT 6 / (3 - i) FROM generate_series(1, 3) i'
SELECT shares() LIMIT 2
SELECT shares(), all_served()
DO $$BEGIN PERFORM shares(), all_served(); EXCEPTION WHEN division_by_zero THEN TRUNCATE served; END$$
RESET app.desk; DROP FUNCTION draw, draw_again, serve, all_served, shares; DROP TABLE served; DROP SEQUENCE turns
