-- PL/pgSQL, procedures and DO.
CREATE TABLE till (id int PRIMARY KEY, label varchar(5), cents bigint NOT NULL DEFAULT 0); CREATE TABLE slip (till int REFERENCES till, n int); CREATE DOMAIN positive AS int CHECK (VALUE > 0)
INSERT INTO till VALUES (1, 'a', 10), (2, 'b', 20), (3, NULL, 30)
-- Runs a block as the body of a function, and gives what that returns.
CREATE FUNCTION try(body text) RETURNS text LANGUAGE plpgsql AS $$DECLARE answer text; BEGIN EXECUTE format('CREATE FUNCTION tried() RETURNS text LANGUAGE plpgsql AS %L', body); EXECUTE 'SELECT tried()' INTO answer; DROP FUNCTION tried; RETURN answer; END$$
-- Variables
SELECT try($$DECLARE a int := 1.6; b CONSTANT numeric(4, 1) = a / 3.0; c text DEFAULT b; d bool NOT NULL := 'yes'; "E e" date; BEGIN a = '4' || 2; RETURN concat_ws(' ', a, b, c, d, "E e"); END$$)
SELECT try($$DECLARE a CONSTANT int := 1; BEGIN a := 2; END$$)
SELECT try($$DECLARE a int NOT NULL; BEGIN END$$)
SELECT try($$DECLARE a int NOT NULL := 1; BEGIN a := NULL; END$$)
SELECT try($$DECLARE a int; a text; BEGIN END$$)
SELECT try($$DECLARE a absent; BEGIN END$$)
SELECT try($$DECLARE a positive := 1; BEGIN a := a - 1; END$$)
SELECT try($$DECLARE a till.label%TYPE; b a%TYPE; BEGIN b := 'too long'; END$$)
SELECT try($$DECLARE a smallint; BEGIN a := 70000; END$$)
SELECT try($$BEGIN absent := 1; END$$)
SELECT try($$BEGIN RETURN absent; END$$)
SELECT try($$BEGIN NULL; END$$)
SELECT try($$BEGIN RETURN; END$$)
SELECT try($$BEGIN RETURN 1 END$$)
SELECT try($$BEGIN RETURN 1, 2; END$$)
SELECT try($$DECLARE a int := 1; BEGIN RETURN a + $1; END$$)
SELECT try($$BEGIN IF true THEN RETURN 1; END; END$$)
SELECT try($$<<top>> DECLARE a int := 1; BEGIN DECLARE a int := a + 1; b ALIAS FOR a; BEGIN top.a := a * 10; /* ; */ RETURN top.a + b; END; END top;$$)
SELECT try($$DECLARE a int[]; BEGIN a[2] := 5; a[4] := '7'; a[1] := a[2] + 1; RETURN a; END$$)
SELECT try($$DECLARE a text[] := '{x}'; BEGIN a[-1] := 'y'; a := a || 'z'::text; RETURN a; END$$)
SELECT try($$DECLARE id int := 1; BEGIN RETURN (SELECT cents FROM till WHERE id = 2); END$$)
SELECT try($$#variable_conflict use_column DECLARE id int := 1; BEGIN RETURN (SELECT cents FROM till WHERE id = 2); END$$)
SELECT try($$#variable_conflict use_variable DECLARE id int := 1; BEGIN RETURN (SELECT cents FROM till WHERE till.id = id); END$$)
SELECT try($$DECLARE n bigint; BEGIN n := count(*) FROM till; RETURN n + max(1); END$$)
SELECT try($$BEGIN RETURN id FROM till; END$$)
-- Records
SELECT try($$DECLARE r till%ROWTYPE; s till; BEGIN r.cents := '5'; s := r; s.id := 9; RETURN r::text || s::text || (r IS NULL) || to_jsonb(s)::text || row_to_json(s.*)::text; END$$)
SELECT try($$DECLARE r record; BEGIN SELECT id, cents * 2 AS more INTO r FROM till WHERE id = 2; r.more := r.more + 0.6; RETURN r; END$$)
SELECT try($$DECLARE r record; BEGIN RETURN r.id; END$$)
SELECT try($$DECLARE r till; BEGIN RETURN r.absent; END$$)
SELECT try($$DECLARE r record; BEGIN SELECT * INTO r FROM till WHERE false; RETURN concat(r, r IS NULL, r.id IS NULL, FOUND); END$$)
SELECT try($$DECLARE r till; BEGIN r := ROW(7, 'g', 70); INSERT INTO till VALUES (r.*); r.id := 8; INSERT INTO till SELECT r.*; r.id := 9; INSERT INTO till SELECT (r).*; RETURN (SELECT sum(cents) FROM till); END$$)
SELECT try($$DECLARE r till; s till; BEGIN SELECT 1 INTO r; s := r; RETURN concat(r, r = s, r IS DISTINCT FROM s, r.* IS DISTINCT FROM s.*, ROW(r.*) IS DISTINCT FROM ROW(s.*)); END$$)
-- Statements
SELECT try($$DECLARE a int; b text; n int; BEGIN DELETE FROM till WHERE id > 3; GET DIAGNOSTICS n = ROW_COUNT; SELECT INTO a, b id, label FROM till ORDER BY id; RETURN concat(n, a, b, FOUND); END$$)
SELECT try($$DECLARE a int; BEGIN SELECT id INTO STRICT a FROM till; END$$)
SELECT try($$DECLARE a int; BEGIN SELECT id INTO STRICT a FROM till WHERE false; END$$)
SELECT try($$DECLARE a int; BEGIN UPDATE till SET cents = 0 RETURNING id INTO a; END$$)
SELECT try($$DECLARE a int; BEGIN UPDATE till SET cents = 0 INTO a; END$$)
SELECT try($$DECLARE cents int := 4; n int; BEGIN INSERT INTO till (id, cents) VALUES (4, cents) RETURNING till.cents + 1 INTO n; DELETE FROM till WHERE id = 4; RETURN n; END$$)
SELECT try($$BEGIN SELECT 1; END$$)
SELECT try($$DECLARE n int; BEGIN PERFORM * FROM till; GET DIAGNOSTICS n := ROW_COUNT; PERFORM 1 WHERE false; RETURN n::text || FOUND; END$$)
SELECT try($$DECLARE a text; n int; BEGIN EXECUTE 'SELECT $1 || cents FROM till WHERE id >= $2 ORDER BY id' INTO a USING $q$'; DROP TABLE till; --$q$, 2; GET DIAGNOSTICS n = ROW_COUNT; RETURN a || n || FOUND; END$$)
SELECT try($$BEGIN EXECUTE 'CREATE TABLE brief (a int); INSERT INTO brief VALUES (3);'; EXECUTE ''; DECLARE n int := (SELECT a FROM brief); BEGIN DROP TABLE brief; RETURN n; END; END$$)
SELECT try($$BEGIN EXECUTE NULL; END$$)
SELECT try($$BEGIN EXECUTE 'DELETE FROM till /* WHERE'; END$$)
SELECT try($$BEGIN EXECUTE 'SELECT $2::int' USING 1; END$$)
SELECT try($$BEGIN EXECUTE 'COMMIT'; END$$)
SELECT try($$BEGIN COMMIT; END$$)
SELECT try($$BEGIN SAVEPOINT a; END$$)
SELECT try($$BEGIN CREATE INDEX CONCURRENTLY ON till (cents); END$$)
SELECT try($$BEGIN TRUNCATE slip, till; END$$) FROM till
SELECT try($$DECLARE r record; BEGIN FOR r IN SELECT * FROM till LOOP DROP TABLE till CASCADE; END LOOP; END$$)
-- Control
SELECT try($$DECLARE s text := ''; BEGIN FOR i IN 1..5 LOOP IF i = 1 THEN s := s || 'a'; ELSIF i < 3 THEN CONTINUE; ELSEIF NULL THEN RETURN 0; ELSE s := s || i; END IF; END LOOP; FOR i IN REVERSE 9..2 BY 3 LOOP s := s || i; END LOOP; RETURN s; END$$)
SELECT try($$DECLARE n int := 0; BEGIN <<a>> LOOP <<b>> WHILE n < 100 LOOP n := n + 1; CONTINUE a WHEN n % 2 = 0; EXIT a WHEN n > 6; END LOOP b; END LOOP; <<c>> BEGIN EXIT c; n := 0; END; FOR i IN 2147483646..2147483647 LOOP n := n + 1; END LOOP; RETURN n; END$$)
SELECT try($$BEGIN EXIT; END$$)
SELECT try($$BEGIN FOR i IN 1..NULL LOOP END LOOP; END$$)
SELECT try($$BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END$$)
SELECT try($$DECLARE s text := ''; BEGIN FOR i IN 1..4 LOOP CASE i WHEN 1, 2 THEN s := s || 'x'; WHEN 3 THEN CASE WHEN s = 'xx' THEN s := s || 'y'; END CASE; ELSE s := s || 'z'; END CASE; END LOOP; RETURN s; END$$)
SELECT try($$BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END$$)
SELECT try($$DECLARE r record; a int; b int; s text := ''; BEGIN FOR r IN SELECT * FROM till ORDER BY id LOOP UPDATE till SET cents = cents + 1; s := s || r.cents; END LOOP; FOR a, b IN EXECUTE 'SELECT id, cents FROM till WHERE id < $1 ORDER BY 1' USING 3 LOOP s := s || a + b; END LOOP; FOR a IN UPDATE till SET cents = cents - 3 RETURNING 1 LOOP EXIT; END LOOP; RETURN s || FOUND || r.id || (SELECT sum(cents) FROM till); END$$)
SELECT try($$DECLARE a text; b int; s text := ''; BEGIN FOREACH a IN ARRAY ARRAY[1, NULL, 3] LOOP s := s || coalesce(a, '-'); END LOOP; FOREACH b, a IN ARRAY ARRAY[(1, 'p'::text), (2, 'q'::text)] LOOP s := s || a || b; END LOOP; RETURN s; END$$)
SELECT try($$DECLARE a int; BEGIN FOREACH a IN ARRAY NULL::int[] LOOP END LOOP; END$$)
SELECT try($$DECLARE r record; s text := ''; BEGIN FOR r IN SELECT id FROM till ORDER BY id FOR UPDATE LOOP UPDATE till SET cents = cents; s := s || r.id; END LOOP; RETURN s; END$$)
SELECT try($$DECLARE a int[] := '{}'; b int[]; t text[]; n int := 2; BEGIN FOR i IN 1..4 LOOP a[i] := i; t[i] := repeat('x', i); END LOOP; b := a; a[2] := -a[4]; a[3] := NULL; a[4] := a[2] + 1; a[3] := 0; t[5] := t[1]; t[2] := 'abcd'; RETURN concat(a, b, t, a[0], a[5], ARRAY(SELECT id FROM till GROUP BY id, n ORDER BY n, id DESC LIMIT n)); END$$)
-- Errors
SELECT try($$BEGIN RAISE 'plain'; END$$)
SELECT try($$BEGIN RAISE check_violation; END$$)
SELECT try($$BEGIN RAISE EXCEPTION SQLSTATE 'AB123' USING MESSAGE = 'x'; END$$)
SELECT try($$BEGIN RAISE USING ERRCODE = 'unique_' || 'violation'; END$$)
SELECT try($$BEGIN RAISE no_such_condition; END$$)
SELECT try($$BEGIN RAISE '% %', 1; END$$)
SELECT try($$BEGIN RAISE 'a' USING MESSAGE = 'b'; END$$)
SELECT try($$BEGIN RAISE; END$$)
SELECT try($$BEGIN RAISE NOTICE 'a'; RAISE WARNING 'b'; RAISE DEBUG 'c'; ASSERT true; RETURN 1; END$$)
SELECT try($$BEGIN ASSERT NULL, 'why'; EXCEPTION WHEN OTHERS THEN RETURN 1; END$$)
SELECT try($$BEGIN ASSERT 1 > 2, 'why'; EXCEPTION WHEN assert_failure THEN RETURN SQLERRM; END$$)
SELECT try($$DECLARE d text; h text; BEGIN RAISE E'100%% of\t% is %', ROW(1, 'a b'), NULL USING DETAIL = 1.50, HINT := 'h', ERRCODE = 'ZZ001'; EXCEPTION WHEN division_by_zero OR SQLSTATE 'ZZ000' THEN GET STACKED DIAGNOSTICS d = PG_EXCEPTION_DETAIL, h = PG_EXCEPTION_HINT; RETURN SQLSTATE || SQLERRM || d || h; END$$)
SELECT try($$DECLARE n int := 0; c text; BEGIN UPDATE till SET cents = cents + 1; BEGIN n := 1; UPDATE till SET cents = 0; SET LOCAL timezone = 'Asia/Tokyo'; INSERT INTO till VALUES (1); EXCEPTION WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS c = CONSTRAINT_NAME; END; RETURN concat(n, c, (SELECT sum(cents) FROM till), current_setting('timezone')); END$$)
SELECT try($$BEGIN BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN BEGIN RAISE 'inner'; EXCEPTION WHEN raise_exception THEN NULL; END; RAISE; END; EXCEPTION WHEN unique_violation THEN RETURN 1; END$$)
SELECT try($$BEGIN INSERT INTO slip VALUES (99); EXCEPTION WHEN foreign_key_violation THEN RETURN (SELECT count(*) FROM slip); END$$)
CREATE FUNCTION forgiving(n int) RETURNS int LANGUAGE plpgsql AS $$BEGIN INSERT INTO slip VALUES (1, 0); RETURN 1 / 0; EXCEPTION WHEN OTHERS THEN RETURN n; END$$
INSERT INTO slip VALUES (99, 1), (1, forgiving(2))
INSERT INTO slip SELECT 1, forgiving(n) FROM generate_series(1, 20) n; SELECT count(*), sum(n) FROM slip
-- Results
CREATE FUNCTION steps(n int) RETURNS TABLE (i int, square bigint) LANGUAGE plpgsql AS $$BEGIN FOR k IN 1..n LOOP i := k; square := k * k; RETURN NEXT; END LOOP; RETURN QUERY SELECT id, cents FROM till WHERE id = n; IF NOT FOUND THEN RETURN; END IF; RETURN QUERY EXECUTE 'SELECT $1, 0::int8' USING -n; END$$
SELECT * FROM steps(2) UNION ALL SELECT * FROM steps(0)
SELECT count(*), sum(square) FROM steps(20000)
CREATE FUNCTION tills(wrong bool) RETURNS SETOF till LANGUAGE plpgsql AS $$DECLARE r record; BEGIN FOR r IN SELECT * FROM till ORDER BY id LOOP RETURN NEXT r; END LOOP; RETURN NEXT NULL; IF wrong THEN RETURN QUERY SELECT 1, 2, 3; END IF; END$$
SELECT * FROM tills(false)
SELECT * FROM tills(true)
CREATE FUNCTION swapped(INOUT a int, INOUT b int, OUT both_ text) LANGUAGE plpgsql AS $$BEGIN SELECT b, a INTO a, b; $3 := a || '/' || $2; END$$
SELECT * FROM swapped(1, 2)
CREATE FUNCTION fact(n positive) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN CASE WHEN n = 1 THEN 1 ELSE n * fact(n - 1) END; END$$
SELECT fact(30)
SELECT fact(0)
SELECT fact(1000000)
CREATE FUNCTION nothing() RETURNS void LANGUAGE plpgsql AS 'BEGIN RETURN; END'; CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.label := TG_OP; RETURN NEW; END$$
SELECT nothing(), nothing() IS NULL
SELECT stamp()
-- Procedures and DO
CREATE PROCEDURE shift(source int, target int, INOUT amount bigint, OUT rest bigint) LANGUAGE plpgsql AS $$BEGIN UPDATE till SET cents = cents - amount WHERE id = source RETURNING cents INTO rest; UPDATE till SET cents = cents + amount WHERE id = target RETURNING cents INTO amount; END$$
CALL shift(1, 2, 3, NULL)
CALL shift(rest => NULL, amount => 1, target => 1, source => 2)
CALL shift(1, 2, 3)
CALL nothing()
CREATE PROCEDURE idle() LANGUAGE sql AS $$$$; SELECT idle()
SELECT try($$DECLARE a bigint := 2; b bigint; BEGIN CALL shift(3, 1, a, b); RETURN a || ' ' || b; END$$)
SELECT try($$DECLARE b bigint; BEGIN CALL shift(3, 1, 5, b); END$$)
CREATE PROCEDURE emptied() LANGUAGE sql AS 'DELETE FROM slip'; CALL emptied()
CREATE PROCEDURE in_batches(fails bool) LANGUAGE plpgsql AS $$DECLARE r record; BEGIN FOR r IN SELECT id FROM till ORDER BY id LOOP INSERT INTO slip VALUES (r.id); IF r.id = 2 THEN ROLLBACK; ELSE COMMIT; END IF; END LOOP; INSERT INTO slip VALUES (2, 0); ASSERT NOT fails; END$$
CALL in_batches(true)
DO $$BEGIN CALL in_batches(false); END$$
BEGIN; CALL in_batches(false)
ROLLBACK
SELECT try($$BEGIN CALL in_batches(false); END$$)
DO $$BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END$$
SELECT * FROM slip ORDER BY 1, 2
DO $$BEGIN CREATE TYPE mood AS ENUM ('calm'); ASSERT 'calm'::mood::text = 'calm'; BEGIN CREATE TYPE mood AS ENUM ('other'); EXCEPTION WHEN duplicate_object THEN NULL; END; IF EXISTS (SELECT FROM pg_type WHERE typname = 'mood') THEN DROP TYPE mood; END IF; END$$
DO LANGUAGE plpgsql $a$BEGIN DO $b$BEGIN RAISE SQLSTATE '22012'; END$b$; END$a$
DO LANGUAGE sql 'SELECT 1'
SELECT pg_get_functiondef('shift'::regproc), pg_get_function_result('stamp'::regproc)
DROP PROCEDURE shift(int, int, bigint, bigint), emptied; DROP ROUTINE in_batches, try, forgiving, steps, tills, swapped, fact, nothing, stamp; DROP TABLE slip, till; DROP DOMAIN positive
CREATE TABLE altered (a int, b int); INSERT INTO altered VALUES (1, 2); CREATE FUNCTION across(change text) RETURNS text LANGUAGE plpgsql AS $$DECLARE r altered; seen text; BEGIN SELECT * INTO r FROM altered; BEGIN EXECUTE 'ALTER TABLE altered ' || change; seen := to_jsonb(r)::text || (r = (SELECT altered FROM altered)); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN seen; END; END$$
SELECT across('DROP b')
SELECT across('RENAME b TO c')
SELECT across('DROP b, ADD b int DEFAULT 5')
SELECT across('DROP a, ADD c text')
DROP FUNCTION across; DROP TABLE altered
