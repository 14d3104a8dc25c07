SELECT p::jsonpath FROM unnest(ARRAY['$', 'strict $.a."b c"[*].*', 'lax $[0, 2 to last - 1]', '$[0] == "x"', '$ ? (@.a > 1.50 && !(@.b <> null) || exists(@.c)).size()', '($.a + 1) * -2 % $v', '($.a starts with "x") is unknown', '(1).type()', '1e2']) p
SELECT ''::jsonpath
SELECT '$.'::jsonpath
SELECT '@'::jsonpath
SELECT 'last'::jsonpath
SELECT '$ ? (@.a)'::jsonpath
SELECT '$ == 1 == 2'::jsonpath
SELECT '$."a'::jsonpath
SELECT j @? p, j @@ p, jsonb_path_query_array(j, p, silent => true), jsonb_path_query_first(j, p, '{}', true) FROM unnest(ARRAY['1', 'null', 'true', '"xy"', '[]', '[1, [2, 3], "x", {"a": 2}]', '{"a": 1, "b": [1, 2]}', '{"a": [{"b": 1}, {"b": "x"}], "b": null}']::jsonb[]) WITH ORDINALITY j (j, n), unnest(ARRAY['lax ', 'strict ']) m, unnest(ARRAY['$', '$.a', '$.a.b', '$.*', '$[*]', '$[0]', '$[last]', '$[1 to 2, 0]', '$[1.9]', '$["a"]', '$.size()', '$[*].type()', '$ ? (@ > 1)', '$[*] ? (@.a >= 2)', '$.a == 1', '$.a.b == 1', '$.b != null', '$[*] < 2', '$ starts with "x"', '$.a + $.b[0]', '$ / 0', '$ / 3', 'exists($.a) && $.b > 1', '!($ == 1) || $.a == 1', '($ > 0) is unknown', '$.z == $ * 2']) t, LATERAL (SELECT (m || t)::jsonpath) p (p) ORDER BY n, m, t
SELECT jsonb_path_query('[1, 2, 3]', '$[*] ? (@ >= $least)', '{"least": 2}'), jsonb_path_exists('1', '$'), jsonb_path_match('1', '$ == 1')
SELECT jsonb_path_query('1', '$x')
SELECT jsonb_path_query('1', '$', '[]')
SELECT jsonb_path_query('{}', 'strict $.a')
SELECT jsonb_path_query('1', 'strict $.*')
SELECT jsonb_path_query('1', 'strict $[0]')
SELECT jsonb_path_query('[]', 'strict $[0]')
SELECT jsonb_path_query('1', '$ / 0')
SELECT jsonb_path_match('1', '$')
CREATE TYPE filled_inner AS (x int, y text[]); CREATE TYPE filled AS (a int, b varchar(3), c filled_inner, d jsonb)
SELECT * FROM jsonb_populate_record(NULL::filled, '{"a": 1, "c": {"x": 2, "y": ["p", null]}, "d": "s", "e": 0}')
SELECT json_populate_record((7, 'old', NULL, NULL)::filled, '{"a": null, "c": "(1,{})", "d": {"k":1}}'), jsonb_populate_record(NULL::filled, NULL), jsonb_populate_record(NULL::filled, '{}')
SELECT jsonb_populate_record((7, 'old', (1, '{q}'), NULL)::filled, '{"c": {"x": 2}}')
SELECT * FROM json_populate_recordset((7, 'old', NULL, NULL)::filled, '[{"a": 1}, {"b": 2}]')
SELECT jsonb_populate_record(NULL::filled, '{"b": "long"}')
SELECT jsonb_populate_record(NULL::filled, '[]')
SELECT jsonb_populate_recordset(NULL::filled, '[1]')
SELECT jsonb_populate_record(1, '{}')
DROP TYPE filled, filled_inner
