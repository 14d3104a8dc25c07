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
DROP TABLE reminders, unsettled
