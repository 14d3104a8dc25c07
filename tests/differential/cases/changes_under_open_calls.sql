-- A plain SET outlasts its function's SET clause, even if it only repeats the session's lasting value.
CREATE FUNCTION leave_tenant() RETURNS void SET app.tenant = 'inner' LANGUAGE plpgsql AS $$BEGIN SET app.tenant = 'lasting'; END$$
CREATE FUNCTION visit_tenant() RETURNS void SET app.tenant = 'inner' LANGUAGE plpgsql AS $$BEGIN SET app.tenant = 'next'; SET LOCAL app.tenant = 'brief'; END$$
CREATE FUNCTION try_tenant() RETURNS void SET app.tenant = 'inner' LANGUAGE plpgsql AS $$BEGIN SET app.tenant = 'undone'; RAISE 'no'; EXCEPTION WHEN OTHERS THEN SET LOCAL app.tenant = 'handled'; END$$
SET app.tenant = 'lasting'
BEGIN; SET LOCAL app.tenant = 'local'
SELECT try_tenant(); SHOW app.tenant
SELECT leave_tenant(); SHOW app.tenant
SELECT visit_tenant(); SHOW app.tenant
COMMIT; SHOW app.tenant
RESET app.tenant; DROP FUNCTION leave_tenant, visit_tenant, try_tenant
-- FOR KEY SHARE passes over a row that its transaction has updated since, but not one that it has only locked.
CREATE TABLE unsettled (id int PRIMARY KEY, paid bool); INSERT INTO unsettled SELECT i, false FROM generate_series(1, 4) i
BEGIN; UPDATE unsettled SET paid = false WHERE id = 4
DECLARE c CURSOR FOR SELECT id FROM unsettled WHERE NOT paid ORDER BY id FOR KEY SHARE
UPDATE unsettled SET paid = true WHERE id = 2; SELECT FROM unsettled WHERE id > 2 FOR UPDATE
FETCH ALL c
COMMIT
-- A change of type makes a key anew, so SET CONSTRAINTS no longer names it.
CREATE TABLE reminders (id int CONSTRAINT reminded REFERENCES unsettled DEFERRABLE)
BEGIN; SET CONSTRAINTS reminded DEFERRED; SAVEPOINT s; ALTER TABLE reminders ALTER id TYPE bigint
INSERT INTO reminders VALUES (9)
ROLLBACK TO s
INSERT INTO reminders VALUES (9)
ROLLBACK
CREATE TABLE dunnings (month int, id int CONSTRAINT dunned REFERENCES unsettled DEFERRABLE) PARTITION BY LIST (month)
CREATE TABLE other_dunnings PARTITION OF dunnings DEFAULT
BEGIN; SET CONSTRAINTS dunned DEFERRED; SAVEPOINT s; ALTER TABLE dunnings ALTER id TYPE bigint
INSERT INTO dunnings VALUES (5, 9)
ROLLBACK TO s; ALTER TABLE unsettled ALTER id TYPE bigint
INSERT INTO dunnings VALUES (5, 9)
ROLLBACK TO s; ALTER TABLE dunnings ALTER id TYPE bigint; SET CONSTRAINTS dunned DEFERRED
INSERT INTO dunnings VALUES (5, 9)
ROLLBACK TO s
INSERT INTO dunnings VALUES (5, 9)
ROLLBACK
DROP TABLE dunnings, reminders, unsettled
-- A constraint's name means those of the first schema that has any, even on a hidden table.
CREATE SCHEMA annex; CREATE TABLE payers (id int PRIMARY KEY)
CREATE TABLE dues (id int CONSTRAINT owed REFERENCES payers DEFERRABLE); CREATE TABLE annex.fines (id int CONSTRAINT owed REFERENCES payers DEFERRABLE)
BEGIN; SET LOCAL search_path = public, annex; CREATE TEMP TABLE dues (); SET CONSTRAINTS owed DEFERRED
INSERT INTO public.dues VALUES (9)
INSERT INTO annex.fines VALUES (9)
ROLLBACK
-- Deferred triggers run before a cursor is held.
CREATE FUNCTION add_payer() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO payers VALUES (1); RETURN NULL; END'
CREATE FUNCTION count_payers() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM payers); END'
CREATE CONSTRAINT TRIGGER paid AFTER INSERT ON dues INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_payer()
BEGIN; INSERT INTO dues VALUES (NULL); DECLARE held CURSOR WITH HOLD FOR SELECT count_payers(); COMMIT
FETCH held
CLOSE held; DROP TABLE dues, annex.fines, payers; DROP SCHEMA annex; DROP FUNCTION add_payer, count_payers
-- A missing schema, and the constraints of a domain.
CREATE DOMAIN counted AS int CONSTRAINT is_given NOT NULL CONSTRAINT is_positive CHECK (VALUE > 0)
SET CONSTRAINTS nowhere.owed DEFERRED
SET CONSTRAINTS public.owed DEFERRED
SET CONSTRAINTS is_given DEFERRED
SET CONSTRAINTS public.is_positive DEFERRED
SET CONSTRAINTS is_positive IMMEDIATE
DROP DOMAIN counted
