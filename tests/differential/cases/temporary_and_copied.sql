CREATE SCHEMA copies; SET search_path = copies
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0); CREATE TYPE pair AS (x int, y text)
CREATE TABLE model (id int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2) PRIMARY KEY, name varchar(9) NOT NULL DEFAULT 'x' CHECK (name <> ''), amount cents UNIQUE, twice bigint GENERATED ALWAYS AS (id * 2) STORED); CREATE INDEX ON model (lower(name)) INCLUDE (amount) WHERE id > 0
COMMENT ON COLUMN model.name IS 'who'; INSERT INTO model (amount) SELECT generate_series(1, 30); CREATE VIEW seen AS SELECT name, amount FROM model
-- LIKE.
CREATE TABLE bare (LIKE model); CREATE TABLE whole (first date, LIKE model INCLUDING ALL, LIKE pair, UNIQUE (first, name)); CREATE TABLE most (LIKE model INCLUDING ALL EXCLUDING INDEXES EXCLUDING IDENTITY) PARTITION BY LIST (name); CREATE TABLE of_view (LIKE seen)
CREATE TABLE bad (id int, LIKE model)
CREATE TABLE bad (k int PRIMARY KEY, LIKE model INCLUDING INDEXES)
CREATE TABLE bad (LIKE absent)
CREATE TABLE bad (LIKE model_pkey)
INSERT INTO whole (amount) VALUES (1), (2) RETURNING *
INSERT INTO whole (amount) VALUES (1)
INSERT INTO whole (name) VALUES ('')
-- From a query.
CREATE TABLE made (n, who) AS SELECT id, name, amount, 1.5 AS f, 'x' AS t, NULL AS nothing, ARRAY[id] FROM model
SELECT * FROM made ORDER BY n
CREATE TABLE made AS SELECT 1
CREATE TABLE IF NOT EXISTS made AS SELECT 1 / (id - id) FROM model
CREATE TABLE empty AS TABLE model WITH NO DATA
CREATE TABLE bad (a, b) AS VALUES (1)
CREATE TABLE bad AS SELECT 1 AS a, 2 AS a
CREATE TABLE bad AS SELECT 1 / (id - 45) FROM model
SELECT id INTO united FROM model WHERE id < 9 UNION SELECT 100 UNION ALL SELECT 100
CREATE TABLE moved AS WITH gone AS (DELETE FROM united WHERE id = 100 RETURNING *) SELECT * FROM gone
DO $$DECLARE least_id int := 60; n int; BEGIN CREATE TABLE chosen AS SELECT id FROM model WHERE id > least_id; GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 2; END$$
DELETE FROM moved WHERE ctid IN (SELECT ctid FROM moved LIMIT 1); SELECT * FROM moved
WITH batch AS (SELECT ctid FROM made WHERE who = 'x' LIMIT 12 FOR UPDATE) UPDATE made SET who = 'y' FROM batch WHERE made.ctid = batch.ctid
-- Unlogged.
CREATE UNLOGGED TABLE light (id serial PRIMARY KEY, model int REFERENCES model)
CREATE TABLE bad (id int REFERENCES light)
CREATE PUBLICATION bad FOR TABLE light
ALTER TABLE model SET UNLOGGED
ALTER TABLE made SET UNLOGGED; ALTER TABLE made SET LOGGED; ALTER TABLE moved SET UNLOGGED
SELECT relname, relpersistence, pg_get_indexdef(oid) FROM pg_class WHERE relnamespace = 'copies'::regnamespace ORDER BY 1
SELECT table_name, column_name, data_type, domain_name, character_maximum_length, is_nullable, column_default, is_identity, generation_expression, col_description(table_name::text::regclass, ordinal_position) FROM information_schema.columns WHERE table_schema = 'copies' ORDER BY 1, ordinal_position
SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'copies'::regnamespace ORDER BY 1, 2
-- Temporary.
BEGIN; CREATE TEMP TABLE undone (n int); ROLLBACK
SELECT * FROM undone
PREPARE counted AS SELECT count(*) FROM model; EXECUTE counted
CREATE TEMP TABLE model AS SELECT * FROM model WHERE id < 10
EXECUTE counted
SELECT (SELECT count(*) FROM pg_temp.model), (SELECT count(*) FROM copies.model), 'pg_temp.model'::regclass::text, 'copies.model'::regclass::text, cardinality(current_schemas(true))
BEGIN; SET LOCAL search_path = copies, pg_temp; EXECUTE counted; COMMIT
CREATE TEMP TABLE copies.bad (n int)
CREATE TABLE bad (n int) ON COMMIT DROP
CREATE TEMP TABLE bad (n int REFERENCES light)
CREATE TEMP TABLE bad PARTITION OF most DEFAULT
ALTER TABLE model SET SCHEMA public
ALTER TABLE made SET SCHEMA pg_temp
CREATE VIEW copies.bad AS SELECT * FROM model
CREATE VIEW brief AS SELECT * FROM model; CREATE TEMP SEQUENCE counter; CREATE FUNCTION pg_temp.one() RETURNS int LANGUAGE sql AS 'SELECT 1'; SELECT pg_temp.one(), nextval('counter')
SELECT one()
CREATE TEMP TABLE scratch (id serial PRIMARY KEY, n int UNIQUE) ON COMMIT DELETE ROWS
CREATE TABLE bad (n int REFERENCES scratch)
INSERT INTO scratch (n) SELECT generate_series(1, 50); SELECT count(*) FROM scratch
INSERT INTO scratch (n) VALUES (1); SELECT * FROM scratch
BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TEMP TABLE passing ON COMMIT DROP AS SELECT 1 AS n; CREATE VIEW over_it AS SELECT * FROM passing; SELECT * FROM over_it; COMMIT
SELECT relname, relpersistence, pg_is_other_temp_schema(relnamespace), pg_table_is_visible(oid) FROM pg_class WHERE relnamespace = pg_my_temp_schema() ORDER BY 1
SELECT table_name FROM information_schema.tables WHERE table_type = 'LOCAL TEMPORARY' ORDER BY 1
BEGIN; DISCARD TEMP; ROLLBACK; EXECUTE counted
DISCARD TEMP; EXECUTE counted
SELECT 1 INTO TEMP again
DROP SCHEMA copies CASCADE
DISCARD ALL
TABLE again
