-- The fields of a record keep the scales, lengths and domains of what filled it.
CREATE SCHEMA record_fields; SET search_path = record_fields
CREATE DOMAIN above_zero AS int CHECK (VALUE > 0); CREATE TABLE invoice (amount numeric(12,2), currency varchar(3), n above_zero, parts numeric(5,1)[]); INSERT INTO invoice VALUES (100, 'EUR', 1, '{1}')
CREATE FUNCTION try(body text) RETURNS text LANGUAGE plpgsql AS $$DECLARE answer text; BEGIN EXECUTE format('CREATE FUNCTION tried() RETURNS text LANGUAGE plpgsql AS %L', 'DECLARE r record; s record; i invoice; x numeric(12,2) := 100; BEGIN ' || body || '; RETURN r; END'); EXECUTE 'SELECT tried()' INTO answer; DROP FUNCTION tried; RETURN answer; END$$
CREATE FUNCTION any_invoice() RETURNS record LANGUAGE plpgsql AS $$DECLARE i invoice; BEGIN SELECT * INTO i FROM invoice; RETURN i; END$$
SELECT try($$SELECT * INTO r FROM invoice; r.amount := r.amount / 3; r.amount := r.amount / 7; r.parts[2] := 1.26$$)
SELECT try($$SELECT * INTO r FROM invoice; r.currency := 'dollars'$$)
SELECT try($$SELECT * INTO r FROM invoice; r.n := 0$$)
SELECT try($$SELECT * INTO r FROM invoice WHERE false; SELECT 1.005 INTO r.amount$$)
SELECT try($$FOR r IN EXECUTE 'TABLE invoice' LOOP r.amount := 1.005; END LOOP$$)
SELECT try($$SELECT * INTO s FROM invoice; r := s; r.amount := 1.005$$)
SELECT try($$SELECT * INTO i FROM invoice; r := i; r.amount := 1.005$$)
SELECT try($$r := any_invoice(); r.amount := 1.005$$)
SELECT try($$r := (SELECT q FROM (SELECT amount FROM invoice) q); r.amount := 1.005$$)
SELECT try($$r := ROW(1::numeric(5,1)); r.f1 := 1.26$$)
SELECT try($$SELECT 1::numeric(5,1) AS a INTO r; r.a := 1.26$$)
SELECT try($$SELECT amount + 0 AS a INTO r FROM invoice; r.a := 1.005$$)
SELECT try($$FOREACH r IN ARRAY ARRAY(SELECT invoice FROM invoice) LOOP r.amount := 1.005; END LOOP$$)
SELECT try($$SELECT amount INTO s FROM invoice; SELECT s = ROW(100.0), to_json(s) INTO r$$)
SELECT try($$SELECT x AS a, 1 AS b INTO r; r.a := r.a / 3$$)
SELECT try($$r := ROW(x); r.f1 := r.f1 / 3$$)
SELECT try($$SELECT * INTO i FROM invoice; SELECT i.amount INTO s; SELECT s.amount, 1 INTO r; r.amount := 1.005$$)
DROP FUNCTION try, any_invoice; DROP TABLE invoice; DROP DOMAIN above_zero; RESET search_path; DROP SCHEMA record_fields
