-- How far a loop reads ahead decides which rows its FOR UPDATE passes over.
CREATE TABLE due_now (id int PRIMARY KEY, paid int, note text); INSERT INTO due_now SELECT i, 0, repeat('x', 600000) FROM generate_series(1, 5) i
DO $$DECLARE r record; BEGIN FOR r IN SELECT id FROM due_now WHERE paid = 0 ORDER BY id FOR UPDATE LOOP UPDATE due_now SET paid = paid + 1; END LOOP; EXCEPTION WHEN lock_not_available THEN NULL; END$$
SELECT max(paid) FROM due_now
CREATE FUNCTION settle_all() RETURNS void LANGUAGE plpgsql AS $$DECLARE r record; BEGIN FOR r IN SELECT * FROM due_now ORDER BY id FOR UPDATE LOOP UPDATE due_now SET paid = paid + 1; END LOOP; END$$
SELECT settle_all(); SELECT max(paid) FROM due_now
DROP TABLE due_now; DROP FUNCTION settle_all
