-- Statements that were refused, or answered wrongly, for small reasons.
CREATE SCHEMA false_refusals; SET search_path = false_refusals
CREATE FUNCTION caught(query text) RETURNS text LANGUAGE plpgsql AS $$BEGIN EXECUTE query; RETURN 'fine'; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END$$
SELECT a, caught(format('SELECT %L::int[]', a)) FROM unnest(ARRAY['{{1},2}', '{1,{2}}', '{{1},{2,3}}', '{{x}}', '{{1}', '{{1}}x', '{{', '[1][2]', '[1][2]={{1}}', '[1][1]={1}', '[1]={{1}}', '[1]={}', '[2:3]={1,2}', '{{{{{{{1}}}}}}}', '{}']) a ORDER BY a COLLATE "C"
SELECT p, caught(format('SELECT ''a'' ~ %L', p)) FROM unnest(ARRAY['\q', 'C:\users', '\xz', '\U1234', '\1', '\p{L}', '(?P<n>a)', 'a(?i)', '(?', '***', 'a***']) p ORDER BY p COLLATE "C"
SELECT caught($$SELECT 'P1-x'::interval$$), caught($$SELECT '0xZZ'::cidr$$), caught($$SELECT '$.a.nothing()'::jsonpath$$), caught($$SELECT '(1)'::record$$), caught($$SELECT 'J Smith'::date$$), caught($$SELECT 'dst'::date$$)
SELECT caught($$SELECT date_bin('1 month', now(), now())$$), caught($$SELECT extract(timezone FROM now()::timestamp)$$), caught($$SELECT extract(hour FROM current_date)$$)
CREATE TYPE leg AS (amount int)
SELECT json_populate_record(NULL::leg, '{"amount": 1}', false)::text, json_populate_recordset(NULL::leg, '[{"amount": 2}]', true)::text
-- A partition's row passes for its parent's.
CREATE TABLE entries (month int, amount int) PARTITION BY LIST (month); CREATE TABLE later PARTITION OF entries DEFAULT PARTITION BY LIST (month); CREATE TABLE rest PARTITION OF later DEFAULT; CREATE TABLE alike (month int, amount int)
CREATE FUNCTION fee(e entries) RETURNS int LANGUAGE sql AS 'SELECT e.amount / 100'
CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := NEW.amount + fee(NEW) + coalesce((SELECT fee(OLD)), 0); RETURN NEW; END'; CREATE TRIGGER charge BEFORE INSERT OR UPDATE ON entries FOR EACH ROW EXECUTE FUNCTION charge()
INSERT INTO entries VALUES (1, 100) RETURNING amount
UPDATE entries SET amount = 200 RETURNING amount
SELECT fee(r), (r::entries).amount FROM rest r
SELECT fee(a) FROM alike a
-- An outer join gives NULL whatever the domain.
CREATE DOMAIN amount AS numeric NOT NULL CHECK (VALUE > 0); CREATE TABLE paid (id int, amount amount); CREATE TABLE accounts AS SELECT 1 AS id
CREATE TABLE report AS SELECT * FROM accounts LEFT JOIN paid USING (id)
CREATE MATERIALIZED VIEW totals AS SELECT amount, count(*) FROM paid GROUP BY ROLLUP (amount); REFRESH MATERIALIZED VIEW totals; TABLE totals
INSERT INTO report VALUES (2, NULL)
-- A variable passes its domain on.
DO 'DECLARE r record; v amount := 1; BEGIN SELECT v AS x INTO r; r.x := -1; END'
DO 'DECLARE r record; s record; v amount := 1; BEGIN SELECT v AS x INTO s; SELECT s.x INTO r; r.x := -1; END'
DO 'DECLARE r record; v amount := 1; BEGIN SELECT v + 0 AS x, v::numeric AS y INTO r; r.x := -1; r.y := -1; END'
DO 'DECLARE r record; v amount := 1; BEGIN SELECT v AS x INTO r FROM accounts; r.x := -1; END'
DO 'DECLARE r record; v amount := 1; BEGIN r := ROW(v); r.f1 := -1; END'
-- A parameter in a window takes the type of a later use.
PREPARE in_window AS SELECT count(*) OVER (ORDER BY concat($1, $2)), $1::int, $2::date; EXECUTE in_window(1, '2020-01-01')
-- Equal outputs.
SELECT a AS x, a AS y FROM generate_series(1, 1) a GROUP BY GROUPING SETS (y, x) HAVING a IS NOT NULL
SELECT a AS x, a AS y, a + 1, grouping(a) FROM generate_series(1, 1) a GROUP BY GROUPING SETS (y, x) ORDER BY 3
SELECT a AS w, a AS x, a AS y, a + 1 FROM generate_series(1, 1) a GROUP BY GROUPING SETS (y, x) ORDER BY 4
-- A deferred key does not bar a new trigger.
CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent int REFERENCES parents INITIALLY DEFERRED) PARTITION BY LIST (parent); CREATE TABLE all_children PARTITION OF children DEFAULT
INSERT INTO children VALUES (1); CREATE TRIGGER t BEFORE UPDATE ON children FOR EACH ROW EXECUTE FUNCTION charge()
INSERT INTO children VALUES (1); CREATE TRIGGER t BEFORE UPDATE ON children FOR EACH ROW EXECUTE FUNCTION charge(); INSERT INTO parents VALUES (1)
DROP SCHEMA false_refusals CASCADE; RESET search_path
