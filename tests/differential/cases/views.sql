-- Plain views.
CREATE TYPE vstate AS ENUM ('open', 'done'); CREATE SEQUENCE vseq; CREATE SCHEMA vother
CREATE TABLE va (id int PRIMARY KEY, name varchar(9), state vstate, at timestamptz, spare int); CREATE TABLE vb (id int PRIMARY KEY, a int, amount numeric(8, 2))
INSERT INTO va SELECT n, 'a' || n, (CASE WHEN n < 3 THEN 'open' ELSE 'done' END)::vstate, '2024-01-01 12:00+00'::timestamptz + n * interval '1 hour' FROM generate_series(1, 4) n
INSERT INTO vb SELECT n, n % 3 + 1, n * 1.25 FROM generate_series(1, 7) n
CREATE VIEW v_all AS SELECT * FROM vb; SELECT 'after' -- not part of it
CREATE VIEW v_open (key) AS SELECT id, name, 'x' AS tag FROM"va"WHERE state='open'AND state <> 'done'::vstate /* remark */
CREATE VIEW v_sum AS SELECT va.id, name, sum(amount) AS total FROM va LEFT JOIN v_all AS b (k, a) ON b.a = public.va.id GROUP BY va.id
SET TIME ZONE 'Asia/Tokyo'; CREATE VIEW v_late AS WITH vb AS (SELECT id FROM va WHERE at > '2024-01-01 23:30') SELECT * FROM vb; RESET TIME ZONE
CREATE VIEW v_next AS SELECT nextval('vseq')
CREATE VIEW v_join AS SELECT * FROM (SELECT id, name FROM va) s NATURAL JOIN vb
CREATE VIEW v_cat AS SELECT c.relname FROM pg_class c WHERE relname = 'vseq'
SELECT * FROM v_open ORDER BY 1
SELECT * FROM v_sum WHERE id = 2
SELECT * FROM v_late ORDER BY 1
SELECT v.key, s.total FROM v_open v JOIN v_sum s ON s.id = v.key ORDER BY 1
SELECT * FROM v_next, v_cat
WITH vb AS (SELECT 1) SELECT count(*) FROM v_all
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'v_sum'::regclass AND attnum > 0 ORDER BY attnum
SELECT table_name, table_type FROM information_schema.tables WHERE table_name LIKE 'v\_%' ORDER BY 1
SELECT table_name FROM information_schema.views WHERE table_schema = 'public' ORDER BY 1
SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1
SELECT pg_get_viewdef('va'::regclass), pg_get_viewdef('v_all') ~ 'amount'
CREATE VIEW v_all AS SELECT 1
CREATE VIEW va AS SELECT 1
CREATE OR REPLACE VIEW va AS SELECT 1
CREATE VIEW v_bad AS SELECT 1 AS a, 2 AS a
CREATE VIEW v_bad (a, b) AS SELECT 1
CREATE VIEW v_bad AS SELECT * FROM nowhere
CREATE VIEW v_bad AS SELECT $1
CREATE VIEW v_bad AS WITH d AS (DELETE FROM va RETURNING id) SELECT * FROM d
CREATE OR REPLACE VIEW v_all AS SELECT id FROM vb
CREATE OR REPLACE VIEW v_all AS SELECT id, a::bigint, amount FROM vb
CREATE OR REPLACE VIEW v_all AS SELECT id, a AS b, amount FROM vb
CREATE OR REPLACE VIEW v_all AS SELECT *, 'new' AS name FROM vb
SELECT * FROM v_sum ORDER BY 1
CREATE INDEX ON v_all (id)
TRUNCATE v_all
COPY v_all TO STDOUT
DROP TABLE v_all
DROP VIEW va
DROP VIEW v_nowhere
DROP VIEW IF EXISTS v_nowhere
ALTER VIEW va RENAME TO vx
ALTER TABLE v_all ADD COLUMN x int
-- What they need cannot go, and they follow what is renamed.
DROP TABLE vb
DROP VIEW v_all
DROP SEQUENCE vseq
ALTER TABLE va DROP COLUMN name
ALTER TABLE va ALTER COLUMN name TYPE text
ALTER TABLE va DROP CONSTRAINT va_pkey
ALTER TABLE va ALTER COLUMN spare TYPE bigint; ALTER TABLE va DROP COLUMN spare
ALTER TABLE vb ADD COLUMN name text, ADD COLUMN other int; ALTER TABLE va ADD COLUMN amount int
ALTER TABLE va RENAME COLUMN name TO title; ALTER TABLE va RENAME TO vz; ALTER TABLE vz SET SCHEMA vother; ALTER SEQUENCE vseq RENAME TO vseq2
ALTER TYPE vstate RENAME VALUE 'open' TO 'fresh'; ALTER TYPE vstate RENAME TO vstage; CREATE TABLE va (id int)
ALTER VIEW v_all RENAME COLUMN amount TO sum; ALTER TABLE v_all RENAME TO v_every; ALTER VIEW v_every SET SCHEMA vother
SELECT * FROM vother.v_every ORDER BY 1
SET search_path = ''; SELECT * FROM public.v_open ORDER BY 1; SELECT nextval FROM public.v_next; RESET search_path
SELECT * FROM v_sum ORDER BY 1
SELECT * FROM v_join ORDER BY 1
SELECT * FROM v_late ORDER BY 1
COMMENT ON VIEW v_sum IS 'totals'; COMMENT ON COLUMN v_sum.total IS 'all'; SELECT obj_description('v_sum'::regclass), col_description('v_sum'::regclass, 3)
BEGIN; DROP VIEW vother.v_every CASCADE; SELECT * FROM v_sum
ROLLBACK
BEGIN; CREATE VIEW v_a AS SELECT 1 AS n; CREATE VIEW v_b AS SELECT * FROM v_a; CREATE OR REPLACE VIEW v_a AS SELECT * FROM v_b; SELECT * FROM v_a
ROLLBACK
ALTER TABLE vother.vz DROP COLUMN at CASCADE; SELECT to_regclass('v_late'), to_regclass('v_sum')
DROP SCHEMA vother CASCADE; SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1
DROP VIEW v_cat, v_next; DROP TABLE va, vb; DROP TYPE vstage; DROP SEQUENCE vseq2
-- A column that is named after a type keeps that name.
CREATE DOMAIN vsum AS numeric(12, 2); CREATE TYPE vside AS ENUM ('debit'); CREATE TABLE vbill (id int, vsum numeric, "end" int); INSERT INTO vbill VALUES (1, 999, 2)
CREATE VIEW v_inner AS SELECT id FROM vbill WHERE EXISTS (SELECT FROM (SELECT (id * 2)::vsum)l WHERE vsum < 100)
CREATE VIEW v_with AS WITH l AS (SELECT CAST(id + 1 AS vsum),vside 'debit', '{debit}'::_vside FROM vbill) SELECT vsum, vside, _vside FROM l
CREATE VIEW v_ordered AS SELECT CASE WHEN id IS DISTINCT FROM b.end THEN -id ELSE 0 END::public.vsum FROM vbill b ORDER BY vsum LIMIT 1
CREATE VIEW v_scalar AS SELECT vsum FROM (SELECT (SELECT 5::vsum) UNION SELECT ((ARRAY[6, 7])[1]::text || '')::vsum) s ORDER BY 1
CREATE VIEW v_last AS SELECT 1::vsum
ALTER DOMAIN vsum RENAME TO vtotal; ALTER TYPE vside RENAME TO vway
SELECT * FROM v_inner, v_with, v_ordered, v_scalar, v_last ORDER BY v_scalar.vsum
DROP VIEW v_inner, v_with, v_ordered, v_scalar, v_last; DROP TABLE vbill; DROP DOMAIN vtotal; DROP TYPE vway
-- A literal that names a type or a schema keeps meaning that one.
CREATE SCHEMA vbooks; CREATE TYPE vstate AS ENUM ('open'); CREATE DOMAIN vcode AS int; CREATE TABLE vbooks.entry (id int, s vstate)
CREATE VIEW v_named AS SELECT attname::text, 'vcode'::regtype::text AS code, 'vstate[]'::regtype::text AS states FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relnamespace = 'vbooks'::regnamespace AND attnum > 0 AND atttypid IN ('vstate'::regtype, 'int'::regtype)
SET search_path = vbooks; SELECT * FROM public.v_named ORDER BY 1; RESET search_path
ALTER SCHEMA vbooks RENAME TO vledger; ALTER TYPE vstate RENAME TO vold; CREATE TYPE vstate AS ENUM ('new')
SELECT * FROM v_named ORDER BY 1
DROP DOMAIN vcode
DROP VIEW v_named; DROP SCHEMA vledger CASCADE; DROP TYPE vstate, vold, vcode
CREATE TYPE vlisted AS ENUM ('open')
CREATE VIEW v_numbered AS SELECT '-'::regtype::oid AS none, '0'::regtype::oid AS zero, '869'::regtype::oid AS other, '99999999'::regtype::oid AS absent, '{-,869,NULL,vlisted}'::regtype[] IS NULL AS listed, '-'::regnamespace::oid AS nowhere
SELECT * FROM v_numbered
DROP VIEW v_numbered; DROP TYPE vlisted
