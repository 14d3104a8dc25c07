-- What migration tools ask before they do anything.
SELECT pg_collation_is_visible(100), pg_collation_is_visible(1), pg_function_is_visible(1), pg_opclass_is_visible(NULL)
SELECT * FROM pg_get_keywords() WHERE word IN ('abort', 'between', 'binary', 'select', 'year', 'from')
SELECT word FROM pg_get_keywords() WHERE NOT barelabel ORDER BY 1
CREATE USER asker
CREATE ROLE asked_group
ALTER ROLE asker SET statement_timeout = '1min'
SELECT usename, usecreatedb, usesuper, userepl, usebypassrls, passwd, valuntil, useconfig FROM pg_user WHERE usename LIKE 'ask%'
CREATE SCHEMA asked
CREATE TABLE asked_table (id serial, note text)
GRANT SELECT, UPDATE ON asked_table TO asker
GRANT USAGE ON SEQUENCE asked_table_id_seq TO asker
SELECT has_schema_privilege('public', 'USAGE'), has_schema_privilege('asker', 'public', 'create'), has_schema_privilege('asker', 'asked', 'usage'), has_schema_privilege('asker', 'pg_catalog', 'create, usage'), has_schema_privilege('asker', 1, 'usage')
SELECT p, has_table_privilege('asker', 'asked_table', p), has_table_privilege('asker', 'pg_class', p), has_table_privilege('asked_table'::regclass, p) FROM unnest('{select,insert,UPDATE,delete,truncate,references,trigger,maintain,"insert , select",select with grant option}'::text[]) p
SELECT has_column_privilege('asker', 'asked_table', 'note', 'update'), has_column_privilege('asker', 'asked_table', 9::int2, 'update'), has_any_column_privilege('asker', 'asked_table', 'insert')
SELECT has_sequence_privilege('asker', 'asked_table_id_seq', 'usage'), has_sequence_privilege('asker', 'asked_table_id_seq', 'update')
SELECT has_database_privilege('asker', current_database(), 'connect'), has_database_privilege('asker', current_database(), 'create'), has_database_privilege(current_database(), 'create')
ALTER TABLE asked_table OWNER TO asker
ALTER SCHEMA asked OWNER TO asker
SELECT has_table_privilege('asker', 'asked_table', 'delete with grant option'), has_schema_privilege('asker'::regrole::oid, 'asked', 'create')
SELECT has_table_privilege('nobody_at_all', 'asked_table', 'select')
SELECT has_table_privilege('no_such_table', 'select')
SELECT has_table_privilege('asked_table', 'usage')
SELECT has_table_privilege('asked_table', '')
SELECT has_schema_privilege('no_such_schema', 'usage')
SELECT has_column_privilege('asked_table', 'none', 'select')
SELECT has_sequence_privilege('asked_table', 'usage')
DROP TABLE asked_table
DROP SCHEMA asked
DROP ROLE asker, asked_group
-- JDBC's getPrimaryKeys, drizzle-kit and TypeORM.
SELECT (k.keys).x, (k.keys).n, place FROM (SELECT information_schema._pg_expandarray(a) AS keys, (information_schema._pg_expandarray(a)).n AS place FROM (VALUES (ARRAY['p', NULL, 'q'])) v (a)) k ORDER BY 3
SELECT (r).f2, (SELECT (r).f1) FROM (SELECT ROW(1, 2.5) AS r) s
SELECT * FROM pg_policies
SELECT name FROM pg_available_extensions WHERE name = 'pgcrypto'
BEGIN; SET LOCAL search_path = public; CREATE EXTENSION IF NOT EXISTS pgcrypto; CREATE TABLE salted (salt bytea DEFAULT gen_random_bytes(8))
SELECT column_default::text FROM information_schema.columns WHERE table_name = 'salted'
SET LOCAL search_path = ''; SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.salted'::regclass
ROLLBACK
CREATE TABLE counted (id serial PRIMARY KEY); SELECT pg_sequence_last_value('counted_id_seq')
INSERT INTO counted DEFAULT VALUES; SELECT pg_sequence_last_value('counted_id_seq')
SELECT indexrelname FROM pg_stat_user_indexes WHERE relid = 'counted'::regclass
DROP TABLE counted
