CREATE SCHEMA aggregates; SET search_path = aggregates
-- Polymorphic functions
CREATE FUNCTION earlier(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1'
CREATE FUNCTION once(anyarray) RETURNS anyarray LANGUAGE sql IMMUTABLE AS 'SELECT array_agg(DISTINCT x) FROM unnest($1) x'
CREATE FUNCTION ends(list anyarray, OUT head anyelement, OUT size int) LANGUAGE plpgsql AS $$ DECLARE x head%TYPE; BEGIN x = list[1]; head = x; size = cardinality(list); END $$
CREATE FUNCTION spread(VARIADIC anycompatiblearray) RETURNS SETOF anycompatible LANGUAGE sql AS 'SELECT unnest($1)'
CREATE FUNCTION either(a anynonarray, b anynonarray DEFAULT NULL) RETURNS anyarray LANGUAGE sql AS 'SELECT ARRAY[a, b]'
SELECT earlier(1, 2), earlier('a'::text, 'b'), earlier(ARRAY[1.5], '{}'), once(ARRAY[2, 1, 2]), once('{b,a,b}'::text[]), either(true), ends(ARRAY[7]), (ends(ARRAY['x'])).head
SELECT * FROM ends(ARRAY[date '2024-01-02']), spread(1, 2.5, '3')
SELECT earlier(1, 2.5)
SELECT earlier('a', 'b')
SELECT once(1)
SELECT either(ARRAY[1])
SELECT spread(1, true)
CREATE FUNCTION bad(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1'
SELECT oid::regprocedure, pg_get_function_arguments(oid), pg_get_function_result(oid), format_type(prorettype, NULL) FROM pg_proc WHERE pronamespace = 'aggregates'::regnamespace ORDER BY proname
CREATE TABLE t (id int PRIMARY KEY, kind text CHECK (earlier(kind, '') <> 'bad'), n int, j jsonb); CREATE INDEX ON t (earlier(n, 0))
INSERT INTO t VALUES (1, 'a', NULL, '{"a": 1}'), (2, 'a', 3, '{"b": 2}'), (3, 'b', 4, NULL), (4, 'a', 3, '{"a": 3}')
-- Aggregates
CREATE AGGREGATE first(anyelement) (sfunc = earlier, stype = anyelement, parallel = safe)
CREATE AGGREGATE merged(jsonb) (sfunc = jsonb_concat, stype = jsonb, initcond = '{}')
CREATE AGGREGATE gathered(anycompatible) (sfunc = array_append, stype = anycompatiblearray, initcond = '{}')
CREATE FUNCTION weigh(s numeric[], v int, w int) RETURNS numeric[] LANGUAGE plpgsql AS $$ BEGIN RETURN ARRAY[s[1] + coalesce(v, 0) * w, s[2] + w]; END $$
CREATE FUNCTION share(s numeric[]) RETURNS numeric LANGUAGE sql AS 'SELECT round(s[1] / nullif(s[2], 0), 2)'
CREATE AGGREGATE weighed(v int, w int) (sfunc = weigh, stype = numeric[], finalfunc = share, initcond = '{0,0}')
SELECT kind, first(n ORDER BY id), first(j ORDER BY id DESC), merged(j ORDER BY id), gathered(DISTINCT n ORDER BY n), weighed(n, id) FILTER (WHERE id < 4) FROM t GROUP BY kind HAVING first(id) > 0 ORDER BY 1
SELECT first(n), merged(j), gathered(kind), weighed(n, id) FROM t WHERE false
SELECT id, first(n) OVER (ORDER BY id), merged(j) OVER (ORDER BY id ROWS 1 PRECEDING) FROM t ORDER BY id
SELECT first(first(n)) FROM t
SELECT FROM t WHERE first(n) = 1
SELECT id, first(n) FROM t
CREATE VIEW v AS SELECT kind, weighed(n, id), first(id ORDER BY id) FROM t GROUP BY kind
SELECT * FROM v ORDER BY 1
SELECT aggfnoid, aggtransfn::text, aggfinalfn::text, aggtranstype::regtype, agginitval, prokind FROM pg_aggregate JOIN pg_proc p ON p.oid = aggfnoid WHERE pronamespace = 'aggregates'::regnamespace ORDER BY proname
CREATE AGGREGATE bad(int) (sfunc = absent, stype = int)
CREATE AGGREGATE bad(int) (stype = int)
CREATE AGGREGATE bad(int) (sfunc = int4pl, stype = int, initcond = 'x')
CREATE AGGREGATE bad(int) (sfunc = repeat, stype = text)
CREATE AGGREGATE bad(text) (sfunc = starts_with, stype = text)
CREATE OR REPLACE FUNCTION merged(jsonb) RETURNS jsonb LANGUAGE sql AS 'SELECT $1'
CREATE OR REPLACE AGGREGATE merged(jsonb) (sfunc = jsonb_concat, stype = jsonb, initcond = '{"z": 0}')
ALTER AGGREGATE merged(jsonb) RENAME TO joined; COMMENT ON AGGREGATE joined(jsonb) IS 'all keys'
SELECT joined(j ORDER BY id) FROM t
DROP FUNCTION joined(jsonb)
DROP AGGREGATE share(numeric[])
DROP FUNCTION share
DROP AGGREGATE weighed(int, int)
DROP AGGREGATE joined(jsonb)
DROP FUNCTION share CASCADE
SELECT * FROM v
-- A step that becomes strict must not take its first input for a state of another type.
CREATE FUNCTION kept(int[], int) RETURNS int[] LANGUAGE sql AS 'SELECT $1 || $2'; CREATE AGGREGATE gathered(int) (SFUNC = kept, STYPE = int[])
CREATE OR REPLACE FUNCTION kept(int[], int) RETURNS int[] STRICT LANGUAGE sql AS 'SELECT $1 || $2'
SELECT gathered(n) FROM generate_series(1, 3) n
RESET search_path; DROP SCHEMA aggregates CASCADE
SELECT n % 3, stddev(n), stddev_pop(n / 7.0), variance(n::bigint * 99999999999), var_pop(n / 7::float8 ORDER BY n), stddev_samp(n::real ORDER BY n), any_value(n % 3), bit_and(n), bit_or(n::smallint), bit_xor(-n) FROM generate_series(1, 20) n GROUP BY 1 ORDER BY 1
SELECT stddev(n) OVER w, var_pop(n) OVER w, var_samp(n::float8) OVER w FROM unnest('{NULL,1.50,1.50,4,Infinity,NaN}'::numeric[]) n WINDOW w AS (ORDER BY n NULLS FIRST ROWS 2 PRECEDING)
