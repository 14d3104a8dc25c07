-- Functions in SQL, how calls find them, and what depends on them.
CREATE TABLE purse (id int PRIMARY KEY, holder varchar(20) NOT NULL, cents bigint NOT NULL DEFAULT 0 CHECK (cents >= 0))
INSERT INTO purse VALUES (1, 'ann', 100), (2, 'bob', 50), (3, 'c "d", e', 0)
CREATE FUNCTION plus(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT a + $2'
SELECT plus(1), plus(1, 2), plus(b => 3, a => 4), plus(5, b := 1), plus(NULL), plus('7'), public.plus(id) FROM purse ORDER BY id
SELECT plus()
SELECT plus(1, 2, 3)
SELECT plus(1.5)
SELECT plus(1, a => 2)
SELECT plus(c => 2)
SELECT plus(a => 1, 2)
SELECT plus(DISTINCT 1)
SELECT plus(2147483647)
CREATE FUNCTION plus(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION plus(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION plus(x int, b int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE FUNCTION plus(a int, b int DEFAULT 1) RETURNS bigint LANGUAGE sql AS 'SELECT 1'
CREATE OR REPLACE PROCEDURE plus(a int, b int DEFAULT 1) LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION plus(a text, b text) RETURNS text LANGUAGE sql AS 'SELECT a || b'; CREATE FUNCTION plus(a numeric) RETURNS text LANGUAGE sql AS 'SELECT a'
SELECT plus('1', '2'), plus(1, '2'), plus(1.5), plus(1), plus(1::int8)
CREATE FUNCTION plus(a int) RETURNS int LANGUAGE sql AS 'SELECT -a'
SELECT plus(1)
DROP FUNCTION plus
DROP PROCEDURE plus(int)
DROP FUNCTION plus(int), plus(numeric), plus(text, text)
DROP FUNCTION plus(date)
DROP FUNCTION IF EXISTS plus(date), nowhere.plus(), plus(nothing), absent
CREATE FUNCTION lower(n int) RETURNS int LANGUAGE sql AS 'SELECT n - 1'; CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$
SELECT lower(5), lower('AB'), public.lower('AB'), lower((SELECT 'CD'::text))
SET search_path = public, pg_catalog; SELECT lower('AB')
RESET search_path; DROP FUNCTION public.lower(int), public.lower(text)
CREATE FUNCTION total(label text, VARIADIC parts numeric[]) RETURNS text LANGUAGE sql AS 'SELECT label || sum(p) FROM unnest(parts) p'
SELECT total('a', 1, 2.5, '3'), total('b', VARIADIC ARRAY[4, 5]), total(label => 'c', VARIADIC parts => '{6}')
SELECT total('a')
-- Bad definitions
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT now()'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'DELETE FROM purse'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS ''
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT id FROM absent'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELEC 1'
CREATE FUNCTION bad(a int) RETURNS int LANGUAGE sql AS 'SELECT a + $2'
CREATE FUNCTION bad() RETURNS int LANGUAGE cobol AS 'x'
CREATE FUNCTION bad() RETURNS int AS 'SELECT 1'
CREATE FUNCTION bad() LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION bad(a int, a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION bad(a int DEFAULT 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION bad(a int DEFAULT now()) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION bad(VARIADIC a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION bad(OUT a int) RETURNS text LANGUAGE sql AS 'SELECT 1'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql STABLE IMMUTABLE AS 'SELECT 1'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql ROWS 5 AS 'SELECT 1'
CREATE FUNCTION bad() RETURNS int LANGUAGE sql SET timezone = 'Nowhere' AS 'SELECT 1'
CREATE FUNCTION bad() RETURNS trigger LANGUAGE sql AS 'SELECT 1'
-- Rows and sets
CREATE FUNCTION richer(cents bigint) RETURNS SETOF purse LANGUAGE sql STABLE AS 'SELECT * FROM purse WHERE cents > richer.cents ORDER BY id'
SELECT * FROM richer(10)
SELECT richer(-1)::text
SELECT (richer(10)).holder
SELECT (array_agg(r))[1].holder FROM richer(10) r
SELECT (richer(10)).*
SELECT p.id, r.id, r.n FROM purse p LEFT JOIN LATERAL richer(p.cents) WITH ORDINALITY r (id, h, c, n) ON true ORDER BY 1, 2
SELECT to_jsonb(r), row_to_json(richer(60))::text FROM richer(60) r
CREATE FUNCTION one(n int) RETURNS purse LANGUAGE sql AS 'SELECT * FROM purse WHERE id = n'
SELECT * FROM one(9)
SELECT one(9) IS NULL, one(1) IS NOT NULL, one(1) = one(1), one(1) < one(2), one(1) IS DISTINCT FROM one(9), (one(2)).cents
CREATE FUNCTION shown(p purse) RETURNS text LANGUAGE sql AS $$SELECT p.holder || ':' || $1.cents$$
SELECT shown(p), shown(p.*), shown(ROW(7, 'x', 3)), shown('(8,y,4)'), shown(one(1)), shown(NULL) FROM purse p ORDER BY id
CREATE FUNCTION halves(n int, OUT low int, OUT int) LANGUAGE sql AS 'SELECT n / 2, n - n / 2'
SELECT *, halves(7), (halves(9)).low FROM halves(5)
CREATE FUNCTION listed() RETURNS TABLE (who text, twice numeric) LANGUAGE sql AS 'SELECT holder, cents * 2 FROM purse ORDER BY id'
SELECT * FROM listed()
CREATE FUNCTION ids() RETURNS TABLE (n int) LANGUAGE sql AS 'SELECT id FROM purse ORDER BY 1'; CREATE FUNCTION plain() RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, 2)'
SELECT *, i FROM ids() i, plain() ORDER BY 1, 2
SELECT ids(), plain()
SELECT 1 WHERE ids() = 1
CREATE FUNCTION anything() RETURNS SETOF record LANGUAGE sql AS 'SELECT id, cents FROM purse ORDER BY 1'
SELECT * FROM anything() AS t (a int, b bigint)
SELECT * FROM anything()
SELECT * FROM listed() AS t (a text, b numeric)
CREATE TYPE leg AS (account int, amount numeric(8, 2), memo text)
SELECT (1, 2.345, 'a b')::leg::text, ('(1,,"")'::leg).memo, ARRAY[(1, 2, NULL)::leg, NULL]::text, ROW(1, 'x', NULL), ROW(NULL, NULL) IS NULL, ROW(1, NULL) IS NOT NULL
SELECT * FROM unnest('{"(1,2,x)","(3,4,\"y,z\")",NULL}'::leg[]) WITH ORDINALITY
SELECT '(1,2)'::leg
SELECT '(1,2,3,4)'::leg
SELECT (1, 2)::leg
SELECT (now(), 2, 3)::leg
SELECT ((1, 2, 3)::leg).absent
SELECT array_agg((id, cents, holder)::leg ORDER BY id) = ARRAY[(1, 100, 'ann')::leg] FROM purse WHERE id = 1
SELECT (SELECT count(*) FROM information_schema.columns WHERE table_name = 'leg'), count(*) FROM information_schema.tables WHERE table_name = 'leg'
CREATE TYPE twice AS (a int, a int)
CREATE FUNCTION net(VARIADIC legs leg[]) RETURNS numeric LANGUAGE sql AS 'SELECT sum(amount) FROM unnest(legs)'
SELECT net((1, 5, ''), (2, -3, ''))
-- Snapshots
CREATE FUNCTION deposit(n int, amount bigint) RETURNS bigint LANGUAGE sql AS 'UPDATE purse SET cents = cents + amount WHERE id >= n; SELECT sum(cents) FROM purse'
CREATE FUNCTION sum_then() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT sum(cents) FROM purse'; CREATE FUNCTION sum_now() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN sum_then(); END'
SELECT deposit(id, 1), sum_then(), sum_now(), cents FROM (SELECT * FROM purse ORDER BY id) p
INSERT INTO purse SELECT n, 'new', sum_now() FROM generate_series(10, 29) n; SELECT sum_then()
UPDATE purse SET cents = sum_then() WHERE id >= 10; SELECT sum_then()
DELETE FROM purse WHERE id >= 10
SELECT deposit(1, -1000)
CREATE FUNCTION cheat() RETURNS void LANGUAGE sql STABLE AS 'DELETE FROM purse'
SELECT cheat()
BEGIN READ ONLY; SELECT deposit(1, 1)
ROLLBACK
CREATE FUNCTION touch() RETURNS int LANGUAGE sql AS 'UPDATE purse SET cents = cents + 1 RETURNING 5'; CREATE FUNCTION quiet() RETURNS void LANGUAGE sql AS 'UPDATE purse SET cents = cents + 1'
SELECT touch(), quiet() IS NULL
UPDATE purse SET cents = touch() WHERE id = 1
DELETE FROM purse WHERE id = 1 AND touch() > 0
UPDATE purse SET cents = touch() FROM generate_series(1, 2) WHERE id = 1
CREATE TABLE marks (n int); CREATE FUNCTION mark() RETURNS int LANGUAGE sql AS $$INSERT INTO marks VALUES (1) RETURNING n$$
UPDATE purse SET cents = cents + mark() FROM generate_series(1, 2)
INSERT INTO purse VALUES (1, $$x$$) ON CONFLICT (id) DO UPDATE SET cents = mark() + purse.cents; DROP FUNCTION mark; DROP TABLE marks
SELECT * FROM purse ORDER BY id
-- Stored expressions and views
CREATE TABLE tagged (id int DEFAULT plus(1, 2), n int CHECK (plus(n, 0) < 100)); CREATE UNIQUE INDEX ON tagged (plus(n, 1)) WHERE plus(id, 0) > 0
INSERT INTO tagged (n) SELECT generate_series(1, 30); SELECT * FROM tagged WHERE plus(n, 1) = 5 AND plus(id, 0) > 0
INSERT INTO tagged (n) VALUES (100)
INSERT INTO tagged (n) VALUES (1)
CREATE INDEX ON tagged (deposit(n, 1))
ALTER TABLE tagged ADD more numeric DEFAULT sum_now(), ALTER n TYPE smallint; ALTER TABLE tagged RENAME n TO m; SELECT sum(more), sum(m) FROM tagged
ALTER TABLE tagged ALTER m TYPE int; ALTER FUNCTION plus RENAME TO added
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'tagged'::regclass ORDER BY 1
SELECT indexname FROM pg_indexes WHERE tablename = 'tagged'
CREATE VIEW summed AS SELECT added(id::int2, 1::int2), l.* FROM purse, listed() l WHERE who = holder
CREATE FUNCTION added(int2, int2) RETURNS int LANGUAGE sql AS 'SELECT 0'
SELECT * FROM summed ORDER BY 1
DROP FUNCTION added(int, int)
DROP FUNCTION listed
CREATE SCHEMA aside; ALTER FUNCTION added(int, int) SET SCHEMA aside; DROP INDEX tagged_plus_idx
CREATE OR REPLACE FUNCTION aside.added(a int, b int DEFAULT 10) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN a + b + 40; END'
INSERT INTO tagged (m) VALUES (0) RETURNING id, (SELECT min(added) FROM summed)
CREATE UNIQUE INDEX ON tagged (aside.added(m))
DROP SCHEMA aside
DROP SCHEMA aside CASCADE
INSERT INTO tagged (m) VALUES (100), (100) RETURNING id, to_regclass('summed')
DROP TYPE leg
DROP TABLE purse
BEGIN; DROP FUNCTION halves; CREATE FUNCTION brief() RETURNS int LANGUAGE sql AS 'SELECT 1'; SELECT brief()
ROLLBACK; SELECT halves(1)
SELECT brief()
-- The catalog
CREATE FUNCTION zoned(at timestamptz DEFAULT '2020-01-01 00:00+00', INOUT "A b" text DEFAULT 'x') LANGUAGE sql STABLE STRICT SECURITY DEFINER PARALLEL SAFE COST 5 SET timezone = 'Asia/Tokyo' SET search_path = public, "B" AS 'SELECT at::text'
SELECT zoned(), '2020-01-01 00:00+00'::timestamptz::text
SELECT pg_get_functiondef('zoned'::regproc), 'zoned(timestamptz, text)'::regprocedure::text, to_regproc('absent'), to_regprocedure('zoned(int)')
ALTER FUNCTION zoned VOLATILE CALLED ON NULL INPUT RESET timezone SET search_path = ''; COMMENT ON FUNCTION zoned IS 'In a zone'
SELECT pg_get_functiondef('zoned'::regproc), obj_description('zoned'::regproc, 'pg_proc')
SELECT proname, prokind, provolatile, proisstrict, prosecdef, proretset, prorows, pronargs, pronargdefaults, prorettype::regtype::text, proargmodes, proargnames, proconfig, proacl IS NULL, pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid), pg_function_is_visible(oid) FROM pg_proc WHERE pronamespace = 'public'::regnamespace AND prolang IN (SELECT oid FROM pg_language WHERE lanname IN ('sql', 'plpgsql')) ORDER BY 1
SELECT proargtypes, proargtypes[0] FROM pg_proc WHERE proname = 'deposit'
SELECT routine_name::text, routine_type::text, data_type::text FROM information_schema.routines WHERE routine_name IN ('deposit', 'one') ORDER BY 1
CREATE ROLE teller; REVOKE ALL ON FUNCTION zoned FROM PUBLIC; SELECT has_function_privilege('teller', 'zoned(timestamptz, text)', 'execute')
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA public TO teller; SELECT has_function_privilege('teller', 'zoned'::regproc, 'execute')
GRANT SELECT ON FUNCTION zoned TO teller
DROP ROLE teller
REVOKE EXECUTE ON ALL ROUTINES IN SCHEMA public FROM teller; DROP ROLE teller
DROP TYPE leg CASCADE; DROP TABLE purse, tagged CASCADE; SELECT to_regproc('net'), to_regproc('richer'), to_regproc('shown')
DROP FUNCTION added, total, halves, listed, ids, plain, anything, deposit, sum_then, sum_now, cheat, touch, quiet, zoned
