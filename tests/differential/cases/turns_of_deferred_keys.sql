-- A deferred key is checked in the turn of its row's last write, so a deferred trigger before that may add the parent.
CREATE SCHEMA turns; SET search_path = turns; CREATE TABLE accounts (id int PRIMARY KEY)
CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts INITIALLY DEFERRED, note text)
CREATE FUNCTION open_account() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO accounts SELECT NEW.account WHERE NEW.account > 0; RETURN NULL; END'
CREATE CONSTRAINT TRIGGER open_account AFTER INSERT ON entries INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION open_account()
INSERT INTO entries VALUES (1, 1)
INSERT INTO entries VALUES (1, 1); UPDATE entries SET note = 'once'
INSERT INTO entries SELECT n, n FROM generate_series(2, 50) n; UPDATE entries SET note = 'many'
-- The later check still counts, and one that was rolled back does not.
INSERT INTO entries VALUES (0, 0); UPDATE entries SET note = 'orphan'
BEGIN; INSERT INTO entries VALUES (0, 0); SAVEPOINT s; UPDATE entries SET note = 'undone'; ROLLBACK TO s; COMMIT
SELECT note, count(*) FROM entries GROUP BY note
DROP SCHEMA turns CASCADE; RESET search_path
