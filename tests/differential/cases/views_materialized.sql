-- A concurrent refresh gives PostgreSQL's session a temporary schema, so this must follow the files that assume none.
CREATE SCHEMA kept
CREATE DOMAIN kept.cents AS bigint CHECK (VALUE >= 0)
CREATE TABLE kept.entries (id int PRIMARY KEY, account text, amount kept.cents, spare int)
INSERT INTO kept.entries VALUES (1, 'a', 5), (2, 'a', 7), (3, 'b', 1)
CREATE MATERIALIZED VIEW kept.totals (name) AS SELECT account, sum(amount) FROM kept.entries GROUP BY 1
CREATE MATERIALIZED VIEW IF NOT EXISTS kept.totals AS SELECT 1
CREATE MATERIALIZED VIEW kept.totals AS SELECT 1
CREATE MATERIALIZED VIEW kept.later AS SELECT id, amount FROM kept.entries WITH NO DATA; SELECT 1
CREATE MATERIALIZED VIEW kept.above AS SELECT * FROM kept.later WITH NO DATA
CREATE MATERIALIZED VIEW kept.named AS WITH data AS (SELECT 1 AS n) SELECT * FROM data WITH DATA
CREATE VIEW kept.shown AS SELECT * FROM kept.later
SELECT * FROM kept.shown
REFRESH MATERIALIZED VIEW kept.above
REFRESH MATERIALIZED VIEW CONCURRENTLY kept.later
SELECT matviewname, hasindexes, ispopulated FROM pg_matviews WHERE schemaname = 'kept' ORDER BY 1
REFRESH MATERIALIZED VIEW kept.later; REFRESH MATERIALIZED VIEW kept.above; SELECT * FROM kept.above ORDER BY 1
INSERT INTO kept.entries VALUES (4, 'c', 2)
SELECT * FROM kept.totals ORDER BY 1
REFRESH MATERIALIZED VIEW CONCURRENTLY kept.totals
CREATE UNIQUE INDEX ON kept.totals (sum)
CREATE INDEX ON kept.later (amount)
REFRESH MATERIALIZED VIEW CONCURRENTLY kept.totals
SELECT * FROM kept.totals WHERE sum = 2
DO $$ BEGIN REFRESH MATERIALIZED VIEW kept.later; END $$
SELECT * FROM kept.later WHERE amount = 2
INSERT INTO kept.entries VALUES (5, 'd', 2); REFRESH MATERIALIZED VIEW kept.totals
BEGIN; REFRESH MATERIALIZED VIEW kept.totals WITH NO DATA; ROLLBACK
BEGIN; SET LOCAL search_path = kept; REFRESH MATERIALIZED VIEW totals; SHOW search_path; COMMIT
COPY kept.named TO STDOUT
VACUUM FULL kept.totals
SELECT * FROM kept.totals ORDER BY 1
INSERT INTO kept.totals VALUES ('x', 0)
UPDATE kept.totals SET sum = 0
DELETE FROM kept.totals
TRUNCATE kept.totals
SELECT * FROM kept.totals FOR UPDATE
ALTER TABLE kept.totals ADD COLUMN more int
ALTER TABLE kept.totals DROP COLUMN sum
CREATE TABLE kept.child (n numeric REFERENCES kept.totals (sum))
CREATE PUBLICATION of_view FOR TABLE kept.totals
CREATE OR REPLACE VIEW kept.totals AS SELECT 1
DROP TABLE kept.totals
DROP VIEW kept.totals
DROP MATERIALIZED VIEW kept.entries
DROP MATERIALIZED VIEW kept.shown
COMMENT ON TABLE kept.totals IS 'no'
COMMENT ON MATERIALIZED VIEW kept.totals IS 'yes'
COMMENT ON COLUMN kept.totals.name IS 'whose'
ALTER MATERIALIZED VIEW kept.entries RENAME TO other
ALTER MATERIALIZED VIEW kept.totals RENAME TO sums
ALTER MATERIALIZED VIEW kept.later RENAME COLUMN amount TO cents
ALTER MATERIALIZED VIEW kept.sums OWNER TO CURRENT_USER
ALTER MATERIALIZED VIEW kept.sums SET SCHEMA public
GRANT SELECT ON sums TO PUBLIC
ALTER TABLE kept.entries RENAME account TO holder
ALTER TABLE kept.entries DROP COLUMN spare
ALTER TABLE kept.entries DROP COLUMN holder
ALTER TABLE kept.entries ALTER holder TYPE varchar
REFRESH MATERIALIZED VIEW sums; REFRESH MATERIALIZED VIEW kept.later; REFRESH MATERIALIZED VIEW kept.above
SELECT *, obj_description('sums'::regclass, 'pg_class'), col_description('sums'::regclass, 1) FROM sums ORDER BY 1
SELECT relname, relkind, relhasrules, relispopulated FROM pg_class WHERE relnamespace = 'kept'::regnamespace ORDER BY 1
SELECT attname, atttypid::regtype::text FROM pg_attribute WHERE attrelid = 'kept.later'::regclass AND attnum > 0 ORDER BY attnum
SELECT table_name::text FROM information_schema.tables WHERE table_schema = 'kept' UNION ALL SELECT tablename::text FROM pg_tables WHERE schemaname = 'kept' UNION ALL SELECT viewname::text FROM pg_views WHERE schemaname = 'kept' ORDER BY 1
CREATE ROLE reporter; CREATE MATERIALIZED VIEW whoami AS SELECT current_user::text; ALTER TABLE whoami OWNER TO reporter
REFRESH MATERIALIZED VIEW whoami; SELECT *, current_user = session_user FROM whoami
DROP ROLE reporter
DROP MATERIALIZED VIEW whoami; DROP ROLE reporter
CREATE TEMP TABLE fleeting (n int); CREATE MATERIALIZED VIEW kept.never AS SELECT * FROM fleeting
CREATE FUNCTION kept.one() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE MATERIALIZED VIEW kept.called AS SELECT kept.one()
DROP FUNCTION kept.one
DROP FUNCTION kept.one CASCADE
DROP MATERIALIZED VIEW kept.later
DROP TABLE kept.entries
CREATE FUNCTION kept.all_shown() RETURNS SETOF kept.shown LANGUAGE sql AS 'TABLE kept.shown'
BEGIN; DROP TABLE kept.entries CASCADE; SELECT proname FROM pg_proc WHERE proname = 'all_shown'; SELECT relname FROM pg_class WHERE relnamespace = 'kept'::regnamespace; ROLLBACK
DROP MATERIALIZED VIEW IF EXISTS kept.called
DROP SCHEMA kept CASCADE
SELECT count(*) FROM pg_matviews
