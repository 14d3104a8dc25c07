-- Schemas and the search path.
CREATE SCHEMA books; CREATE SCHEMA "Other books"; CREATE SCHEMA IF NOT EXISTS books
CREATE SCHEMA books
CREATE SCHEMA public
CREATE SCHEMA pg_books
CREATE TABLE books.t (id serial PRIMARY KEY, note text DEFAULT 'books'); CREATE TABLE t (id serial PRIMARY KEY, note text DEFAULT 'public')
INSERT INTO books.t DEFAULT VALUES; INSERT INTO t DEFAULT VALUES; PREPARE which AS SELECT note FROM t; EXECUTE which
SET search_path = absent, books, "Other books", public; EXECUTE which; SELECT current_schema, current_schemas(true), current_schemas(false)
SELECT books.t.id, 't'::regclass, 'public.t'::regclass, 'public.t_pkey'::regclass, pg_get_serial_sequence('t', 'id') FROM t
SELECT public.t.id FROM t
SELECT books.t.note, public.t.*, * FROM books.t JOIN public.t ON books.t.id = public.t.id
SELECT t.id FROM books.t, public.t
SELECT 1 FROM books.t, t
UPDATE books.t SET note = public.t.note FROM public.t WHERE false
SELECT pg_table_is_visible('books.t'::regclass), pg_table_is_visible('public.t'::regclass), to_regclass('absent.t'), to_regnamespace('absent'), '"Other books"'::regnamespace
CREATE INDEX by_note ON public.t (note); CREATE INDEX by_note ON t (note); DROP INDEX public.by_note
SELECT schemaname, tablename, indexname, indexdef FROM pg_indexes WHERE tablename = 't' ORDER BY 1, 3
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid IN ('t'::regclass, 'public.t'::regclass) ORDER BY 1
ALTER TABLE t SET SCHEMA public
ALTER SEQUENCE t_id_seq SET SCHEMA "Other books"
ALTER TABLE t SET SCHEMA "Other books"; EXECUTE which; INSERT INTO t DEFAULT VALUES RETURNING id
SELECT relname FROM pg_class WHERE relnamespace = '"Other books"'::regnamespace ORDER BY 1
CREATE SEQUENCE loose OWNED BY public.t.id
BEGIN; ALTER SCHEMA "Other books" RENAME TO elsewhere; EXECUTE which; SELECT last_value, is_called FROM elsewhere.t_id_seq; ROLLBACK
ALTER SCHEMA "Other books" RENAME TO books
COMMENT ON SCHEMA books IS 'The books'; SELECT obj_description('books'::regnamespace, 'pg_namespace')
SELECT * FROM absent.t
DROP TABLE absent.t
DROP TABLE books.t
SELECT books.f()
SELECT absent.f()
SET search_path = pg_catalog; SELECT current_schema
CREATE TABLE mine (a int)
SET search_path = ''; SELECT current_schema, current_schemas(true)
CREATE TABLE mine (a int)
SELECT set_config('search_path', 'a b', false)
SET search_path = information_schema; SELECT count(*) FROM tables WHERE table_name = 't'
RESET search_path; DEALLOCATE which
DROP SCHEMA "Other books"
DROP SCHEMA absent
DROP SCHEMA IF EXISTS absent, books, "Other books" CASCADE; DROP TABLE t
SELECT count(*) FROM pg_class WHERE relname IN ('t', 't_pkey', 't_id_seq', 'by_note')
-- Enums.
CREATE TYPE nothing AS ENUM ()
CREATE SCHEMA books; CREATE TYPE state AS ENUM ('pending', 'posted', 'void'); CREATE TYPE books.state AS ENUM ('b', 'a')
CREATE TYPE state AS ENUM ('x')
CREATE TYPE twice AS ENUM ('x', 'x')
CREATE TYPE long AS ENUM ('a123456789b123456789c123456789d123456789e123456789f123456789g123')
CREATE TABLE state (a int)
CREATE TABLE e (id int, s state NOT NULL DEFAULT 'pending' CHECK (s <> 'void' OR id > 2), o books.state, PRIMARY KEY (s, id))
CREATE TYPE e AS ENUM ('x')
CREATE UNIQUE INDEX e_open ON e (o) WHERE s IN ('pending', 'void')
INSERT INTO e VALUES (1, DEFAULT, 'a'), (2, 'posted', 'b'), (3, 'void', NULL), (4, 'posted', 'a')
INSERT INTO e VALUES (5, 'lost')
INSERT INTO e VALUES (5, 'posted'::text)
INSERT INTO e VALUES (1, 'void')
INSERT INTO e VALUES (5, 'pending', 'a')
ALTER TYPE state ADD VALUE 'held' BEFORE 'posted'; ALTER TYPE state ADD VALUE 'new' BEFORE 'pending'; ALTER TYPE state ADD VALUE 'settled' AFTER 'posted'; ALTER TYPE state ADD VALUE 'last'
ALTER TYPE state ADD VALUE 'held'
ALTER TYPE state ADD VALUE IF NOT EXISTS 'held'
ALTER TYPE state ADD VALUE 'x' AFTER 'absent'
ALTER TYPE state RENAME VALUE 'absent' TO 'x'
ALTER TYPE state RENAME VALUE 'held' TO 'void'
ALTER TYPE state RENAME VALUE 'pending' TO 'open'; ALTER TYPE state RENAME TO stage
INSERT INTO e VALUES (5, 'held'), (6, 'new'), (7, DEFAULT)
SELECT * FROM e ORDER BY s, id
SELECT id FROM e WHERE s > 'open' AND s <= 'posted' ORDER BY s DESC, id
SELECT id FROM e WHERE s IN ('new', 'void') OR o = ANY ('{b}') OR s::text LIKE 'h%' ORDER BY 1
SELECT s, count(*), min(o), max(o), array_agg(o ORDER BY id) FROM e GROUP BY s ORDER BY s
SELECT pg_typeof(s), pg_typeof(o), s || '!', to_jsonb(s), coalesce(o, 'b'), nullif(s, 'open'), greatest(s, 'held'), CASE s WHEN 'open' THEN 1 END, s IS DISTINCT FROM 'new' FROM e ORDER BY id
SELECT enum_range(NULL::stage), enum_range('held'::stage, NULL), enum_range(NULL, 'held'::stage), enum_first(NULL::stage), enum_last(NULL::books.state), enum_range(NULL::nothing)
SELECT enum_first(NULL::nothing)
SELECT 'held'::varchar::stage, '{held,new}'::stage[], ARRAY['void']::stage[]::text[], unnest('{open}'::_stage), 'stage'::regtype, 'books.state[]'::regtype, to_regtype('absent')
SELECT 1 FROM e WHERE s = o
SELECT 1 FROM e WHERE s = 'open'::text
SELECT 1 FROM e WHERE s LIKE 'o%'
SELECT s::int FROM e
SELECT coalesce(s, o) FROM e
SELECT 'a'::stage(3)
SELECT a.id, b.id FROM e a JOIN e b USING (s) WHERE a.id < b.id ORDER BY 1
PREPARE by_stage (stage) AS SELECT id FROM e WHERE s = $1 ORDER BY 1; EXECUTE by_stage ('posted'); DEALLOCATE by_stage
COPY (SELECT * FROM e ORDER BY id) TO STDOUT (FORMAT csv)
COPY (SELECT * FROM e ORDER BY id) TO STDOUT (FORMAT binary)
ALTER TABLE e ADD later stage DEFAULT 'settled'; UPDATE e SET later = s WHERE id = 1; SELECT later FROM e WHERE id < 3 ORDER BY id
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'e'::regclass ORDER BY conname
SELECT pg_get_indexdef('e_open'::regclass), format_type(atttypid, atttypmod), attlen FROM pg_attribute WHERE attrelid = 'e'::regclass AND attnum > 0 ORDER BY attnum
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'stage'::regtype ORDER BY enumsortorder
BEGIN; ALTER TYPE stage ADD VALUE 'undone'; ROLLBACK
SELECT 'undone'::stage
DROP TYPE stage
DROP DOMAIN stage
DROP TYPE absent
ALTER TYPE books.state SET SCHEMA public; COMMENT ON TYPE state IS 'Which'; SELECT obj_description('state'::regtype, 'pg_type')
DROP TABLE e; DROP TYPE IF EXISTS absent, state, nothing
-- Domains.
CREATE DOMAIN amount AS numeric(6, 2) DEFAULT 1 CHECK (VALUE >= 0); CREATE DOMAIN books.fee AS amount NOT NULL CONSTRAINT small CHECK (VALUE < 10); CREATE DOMAIN live AS stage CHECK (VALUE <> 'void'); CREATE DOMAIN code AS varchar(3) CHECK (VALUE ~ '^[A-Z]+$')
CREATE DOMAIN bad AS int CHECK (other > 0)
CREATE DOMAIN bad AS int DEFAULT 'x'
CREATE DOMAIN bad AS int UNIQUE
CREATE DOMAIN bad AS int NULL NOT NULL
CREATE DOMAIN bad AS absent
SELECT 1.234::amount, '7'::books.fee + 1, NULL::amount, 'EURO'::code, 'amount'::regtype, 'books.fee'::regtype
SELECT (-1)::books.fee
SELECT 10::books.fee
SELECT NULL::books.fee
SELECT 'void'::live
SELECT 1::amount(3)
CREATE DOMAIN number AS int; CREATE TABLE numbered (id number GENERATED ALWAYS AS IDENTITY)
CREATE DOMAIN number AS int; CREATE TABLE numbered (id number NOT NULL); ALTER TABLE numbered ALTER id ADD GENERATED ALWAYS AS IDENTITY
CREATE DOMAIN number AS int; CREATE TABLE numbered (id int GENERATED ALWAYS AS IDENTITY); ALTER TABLE numbered ALTER id TYPE number
CREATE TABLE d (id int PRIMARY KEY, a amount, f books.fee DEFAULT 2, c code UNIQUE)
INSERT INTO d (id) VALUES (1); INSERT INTO d VALUES (2, NULL, 9.994, 'USD'); SELECT *, a + f FROM d ORDER BY id
INSERT INTO d (id, a) VALUES (3, -1)
INSERT INTO d (id, f) VALUES (3, NULL)
INSERT INTO d (id, f) VALUES (3, 9.995)
INSERT INTO d (id, c) VALUES (3, 'usd')
INSERT INTO d (id, c) VALUES (3, 'EURO')
UPDATE d SET f = f + 1
INSERT INTO d (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET a = -1
ALTER DOMAIN amount SET NOT NULL
ALTER DOMAIN amount ADD CHECK (VALUE < 5)
ALTER DOMAIN amount ADD CHECK (VALUE < 50); ALTER DOMAIN amount SET DEFAULT 3; INSERT INTO d (id) VALUES (3) RETURNING a
ALTER DOMAIN amount ADD CONSTRAINT amount_check CHECK (true)
UPDATE d SET a = 50
ALTER DOMAIN amount DROP CONSTRAINT amount_check1; ALTER DOMAIN amount DROP CONSTRAINT IF EXISTS absent; UPDATE d SET a = 50 WHERE id = 1
ALTER DOMAIN amount DROP CONSTRAINT absent
ALTER DOMAIN stage SET NOT NULL
ALTER TABLE d ADD g books.fee; ALTER TABLE d ADD l live DEFAULT 'new'; SELECT g, l FROM d WHERE id = 1
ALTER TABLE d ADD h amount DEFAULT -1
ALTER TABLE d ADD h books.fee DEFAULT NULL
ALTER TABLE d ADD t text DEFAULT 'held', ADD n int DEFAULT -1; ALTER TABLE d ALTER t DROP DEFAULT, ALTER t TYPE stage USING t::stage; SELECT id FROM d WHERE t < 'posted' ORDER BY 1
ALTER TABLE d ALTER n TYPE amount
ALTER TABLE d ALTER t TYPE live, ALTER a TYPE numeric; UPDATE d SET a = -1
UPDATE d SET t = 'void'
ALTER TABLE d ALTER t TYPE text; ALTER TABLE d RENAME l TO living; INSERT INTO d (id, t) VALUES (9, 'void') RETURNING *
CREATE TABLE by_stage (s stage PRIMARY KEY); CREATE TABLE staged (s stage CHECK (s::live IS NOT NULL) REFERENCES by_stage ON UPDATE CASCADE); INSERT INTO by_stage VALUES ('new'); INSERT INTO staged VALUES ('new'); UPDATE by_stage SET s = 'held'; TABLE staged
INSERT INTO staged VALUES ('new')
UPDATE by_stage SET s = 'void'
ALTER TABLE d ADD FOREIGN KEY (t) REFERENCES by_stage
DROP TABLE by_stage CASCADE; ALTER TABLE d ADD CHECK (f > 0 OR c <> 'XXX' OR g IS NULL OR living::stage <> 'void' OR f::text = '')
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('d'::regclass, 'staged'::regclass) AND contype = 'c' ORDER BY 1
DROP TABLE staged
SELECT typname, typtype, typbasetype::regtype, typtypmod, typnotnull, typdefault FROM pg_type WHERE typname IN ('amount', 'fee', 'live') ORDER BY 1
SELECT conname, contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid IN ('books.fee'::regtype, 'code'::regtype) ORDER BY 1
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'd'::regclass AND attnum > 0 ORDER BY attnum
SELECT domain_schema, domain_name, data_type, numeric_precision, character_maximum_length, domain_default, udt_name FROM information_schema.domains WHERE domain_schema = 'public' ORDER BY 2
DROP DOMAIN code
DROP TABLE d
DROP DOMAIN amount
DROP SCHEMA books CASCADE; DROP DOMAIN amount, live, code; DROP TYPE stage
