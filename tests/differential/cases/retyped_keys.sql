-- A foreign key acts last once a column of it has changed its type.
CREATE TABLE payers (id int PRIMARY KEY, code int UNIQUE); INSERT INTO payers VALUES (1, 1)
CREATE TABLE moves (payer int REFERENCES payers, payee int REFERENCES payers ON DELETE CASCADE); INSERT INTO moves VALUES (1, 1)
DELETE FROM payers
ALTER TABLE moves ALTER payer TYPE bigint
DELETE FROM payers; SELECT * FROM moves; ROLLBACK
INSERT INTO moves VALUES (2, 1)
ALTER TABLE moves ALTER payee TYPE int
DELETE FROM payers
ALTER TABLE moves ALTER payer TYPE int USING payer + 1
ALTER TABLE moves ALTER payer TYPE int, ALTER payee TYPE bigint
DELETE FROM payers
-- Also a column of its parent.
CREATE TABLE coded (payer int REFERENCES payers, code int REFERENCES payers (code) ON DELETE CASCADE); TRUNCATE moves; INSERT INTO coded VALUES (1, 1)
DELETE FROM payers
ALTER TABLE payers ALTER id TYPE bigint USING id + 1
ALTER TABLE payers ALTER id TYPE bigint
DELETE FROM payers; SELECT * FROM coded; ROLLBACK
INSERT INTO coded VALUES (2, 1)
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE confrelid = 'payers'::regclass ORDER BY 1
-- And among the keys of several children, or of a table to itself.
CREATE TABLE barred (payer int REFERENCES payers ON DELETE RESTRICT); TRUNCATE coded; INSERT INTO barred VALUES (1); INSERT INTO moves VALUES (1, NULL)
DELETE FROM payers
ALTER TABLE moves ALTER payer TYPE bigint
DELETE FROM payers
CREATE TABLE chained (id int PRIMARY KEY, a int REFERENCES chained, b int REFERENCES chained ON DELETE CASCADE); INSERT INTO chained VALUES (1, NULL, NULL), (2, 1, 1)
DELETE FROM chained WHERE id = 1
ALTER TABLE chained ALTER a TYPE bigint
DELETE FROM chained WHERE id = 1
CREATE TABLE linked (id int REFERENCES chained ON DELETE RESTRICT); ALTER TABLE chained ADD c int REFERENCES chained; INSERT INTO chained VALUES (1, NULL, NULL, NULL), (2, NULL, NULL, 1); INSERT INTO linked VALUES (1)
DELETE FROM chained WHERE id = 1
ALTER TABLE chained ALTER id TYPE bigint
DELETE FROM chained WHERE id = 1
DROP TABLE linked, chained, barred, coded, moves, payers
-- Of two faults, that of an index is named, and else that of the older constraint.
CREATE TABLE tariffs (rate numeric PRIMARY KEY); CREATE TABLE tolls (rate numeric REFERENCES tariffs); ALTER TABLE tolls ADD CHECK (rate < 1.5)
ALTER TABLE tolls ALTER rate TYPE text
CREATE TABLE duties (rate numeric CHECK (rate < 1.5) REFERENCES tariffs)
ALTER TABLE duties ALTER rate TYPE text
CREATE INDEX ON tolls ((rate + 1))
ALTER TABLE tolls ALTER rate TYPE text
DROP TABLE duties, tolls, tariffs
-- Which writes leave a deferred key's table closed to DDL.
CREATE TABLE undone (id int PRIMARY KEY, code int UNIQUE, reverses int REFERENCES undone (code) INITIALLY DEFERRED, n int); INSERT INTO undone VALUES (1, 1, 1), (2, NULL, NULL)
INSERT INTO undone VALUES (3); ALTER TABLE undone ADD note text; ROLLBACK
INSERT INTO undone SELECT generate_series(3, 40); TRUNCATE undone; ROLLBACK
INSERT INTO undone VALUES (3); SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE undone ADD note text; ROLLBACK
BEGIN; SAVEPOINT s; INSERT INTO undone VALUES (3); ROLLBACK TO s; ALTER TABLE undone ADD note text; ROLLBACK
UPDATE undone SET n = 1; ALTER TABLE undone ADD note text; ROLLBACK
UPDATE undone SET n = 1; UPDATE undone SET n = 2; ALTER TABLE undone ADD note text; ROLLBACK
UPDATE undone SET reverses = NULL; UPDATE undone SET n = 2; ALTER TABLE undone ADD note text; ROLLBACK
DELETE FROM undone WHERE id = 2; ALTER TABLE undone ADD note text; ROLLBACK
UPDATE undone SET code = 2 WHERE id = 2; ALTER TABLE undone ADD note text; ROLLBACK
DROP TABLE undone
-- A domain over an enum can be in no key.
CREATE TYPE heading AS ENUM ('in', 'out'); CREATE DOMAIN leg AS heading; CREATE TABLE legs (leg leg PRIMARY KEY); CREATE TABLE headings (heading heading PRIMARY KEY)
CREATE TABLE routes (leg leg REFERENCES legs)
CREATE TABLE routes (leg heading REFERENCES legs)
CREATE TABLE routes (leg leg REFERENCES headings)
CREATE TABLE routes (leg heading REFERENCES headings)
ALTER TABLE routes ALTER leg TYPE leg
ALTER TABLE headings ALTER heading TYPE leg
CREATE VIEW legs_cast AS SELECT leg, leg::heading AS plain FROM legs; SELECT atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'legs_cast'::regclass ORDER BY attnum
DROP VIEW legs_cast; DROP TABLE routes, legs, headings; DROP DOMAIN leg; DROP TYPE heading
