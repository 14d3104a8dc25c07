-- Editing.
SELECT jsonb_set('{"a": {"b": 1}, "ccc": 2}', '{a,b}', '[1]'), jsonb_set('{"a": 1, "ccc": 2}', '{bb}', '3'), jsonb_set('{"a": 1}', '{x,y}', '3'), jsonb_set('{}', '{"a\"b"}', '1')
SELECT jsonb_set('{"a": 1}', '{b}', '2', false), jsonb_set('[1]', '{-9}', '2'), jsonb_set('[1]', '{9}', '2'), jsonb_set('[]', '{0}', '2'), jsonb_set('[1]', '{}', '2'), jsonb_set('[1]', '{0}', NULL)
SELECT jsonb_set('{"a": 1}', '{b}', '2', create_if_missing => false), jsonb_set(path => '{b}', replacement => '2', jsonb_in => '{}')
SELECT jsonb_set('{}', replacement => '2')
SELECT jsonb_set('{}', '{a}', '2', path => '{b}')
SELECT jsonb_set('{}', '{a}', '2', nothing => 1)
SELECT jsonb_set('{}', path => '{a}', '2')
SELECT jsonb_set('{}', path => '{a}', path => '{a}')
SELECT jsonb_set('1', '{a}', '2')
SELECT jsonb_set('[1]', '{a}', '2')
SELECT jsonb_set('{"a": 1}', '{a,NULL}', '2')
SELECT jsonb_insert('[1, 2]', '{1}', '9'), jsonb_insert('[1, 2]', '{-1}', '9', true), jsonb_insert('{"a": []}', '{a,3}', '9'), jsonb_insert('{"b": 1}', '{a}', '9')
SELECT jsonb_insert('{"a": 1}', '{a}', '9')
SELECT jsonb_set_lax('{"a": 1}', '{a}', NULL), jsonb_set_lax('{"a": 1}', '{a}', NULL, true, 'delete_key'), jsonb_set_lax('{"a": 1}', '{a}', NULL, null_value_treatment => 'return_target')
SELECT jsonb_set_lax('{"a": 1}', '{a}', NULL, true, 'raise_exception')
SELECT jsonb_set_lax('{"a": 1}', '{a}', NULL, true, 'other')
SELECT '{"a": [1, 2, 3], "b": 1}'::jsonb #- '{a,-1}', '{"a": 1}'::jsonb #- '{a}', '[1, 2]'::jsonb #- '{0}', '{"a": 1, "b": 2, "c": 3}'::jsonb - '{a,c,NULL}'::text[], '["a", 1, "a"]'::jsonb - ARRAY['a']
SELECT jsonb_strip_nulls('{"a": null, "b": [null, {"c": null}], "d": null}'), json_strip_nulls('{"a" : null, "b": [null, "\u00e9["], "d": 1.50}'), json_strip_nulls('[null, 1, null]', true), json_strip_nulls('null')
SELECT jsonb_pretty('{"a": [1, {}, []], "b": {"c": "x, y"}}'), jsonb_pretty('1'), jsonb_pretty('[]')
-- Looking.
SELECT '{"a": 1}'::jsonb ?| '{x,a}', '{"a": 1}'::jsonb ?& '{x,a}', '["a"]'::jsonb ?& '{a,NULL}', '{}'::jsonb ?| '{}', '{}'::jsonb ?& '{}', jsonb_exists('"a"', 'a'), jsonb_contains('[1, 2]', '[1]')
SELECT json_extract_path('{"a": [5]}', 'a', '0'), jsonb_extract_path_text('{"a": "x"}', 'a'), jsonb_extract_path('{"a": 1}', NULL), json_extract_path_text('{"a": null}', 'a')
SELECT ('{"a": [5, 6]}'::jsonb)['a'][-1], ('{"1": 2}'::jsonb)[1], ('[7]'::jsonb)['0'], ('1'::jsonb)[0], ('{}'::jsonb)[NULL]
SELECT ('[1]'::jsonb)[0:1]
SELECT ('[1]'::jsonb)[1.5]
-- Building.
SELECT json_object('{a,1,b,NULL}'), jsonb_object('{b,a}', '{1,2}'), json_object('{}'), array_to_json(ARRAY[1, NULL], true), array_to_json('{}'::int[])
SELECT json_object('{a}')
SELECT json_object('{NULL,1}')
SELECT jsonb_object('{a}', '{1,2}')
SELECT row_to_json(ROW(1, 'a', NULL, ROW(true), ARRAY[1.50])), row_to_json(ROW(1, 2), true), to_jsonb(ROW()), json_build_object('r', (1, 2))
SELECT row_to_json('{}'::json)
SELECT "ROW"(true)
CREATE TABLE json_owners (id int PRIMARY KEY, "Full ""name""" text, since timestamptz, tags jsonb)
CREATE TABLE json_cards (id int PRIMARY KEY, owner int, amount numeric(9, 2))
INSERT INTO json_owners VALUES (1, 'Åse', '2024-01-02 03:04:05+00', '{"b": [1, 2], "a": "x"}'), (2, NULL, NULL, '{}'), (3, '', 'infinity', NULL) RETURNING to_jsonb(json_owners)
INSERT INTO json_cards VALUES (1, 1, 5), (2, 1, NULL), (3, 3, 7.5)
SELECT row_to_json(o), to_json(o.*), to_jsonb(public.json_owners.*) FROM json_owners o, json_owners WHERE json_owners.id = 2 ORDER BY o.id
SELECT o.id, json_agg(c ORDER BY c.id), jsonb_agg(c ORDER BY c.id) FILTER (WHERE c.id IS NOT NULL) FROM json_owners o LEFT JOIN json_cards c ON c.owner = o.id GROUP BY 1 ORDER BY 1
SELECT (SELECT coalesce(json_agg(x), '[]') FROM (SELECT c.id, row_to_json(o) AS o FROM json_cards c WHERE c.owner = o.id ORDER BY 1) x) FROM json_owners o ORDER BY id
SELECT to_json(id), to_json(n) FROM json_cards id, (SELECT * FROM json_cards) n (a, b) WHERE id = 1 ORDER BY a
SELECT to_json(missing.*) FROM json_cards
SELECT to_json(c) FROM json_cards c GROUP BY owner
SELECT json_agg(amount ORDER BY id DESC), jsonb_agg(DISTINCT owner), json_agg(ARRAY[id] ORDER BY id), json_agg_strict(amount ORDER BY id), json_agg(json_build_array(id) ORDER BY id) FROM json_cards
SELECT json_object_agg(id, amount ORDER BY id), jsonb_object_agg(owner, id ORDER BY id), json_object_agg_strict('k', amount ORDER BY id), jsonb_object_agg(id, c) FROM json_cards c
SELECT json_agg(id), jsonb_object_agg(id, id) FROM json_cards WHERE false
SELECT json_agg_strict(amount), json_object_agg_strict(id, amount) FROM json_cards WHERE id = 2
SELECT json_object_agg(amount, id) FROM json_cards
SELECT jsonb_object_agg(amount, id) FROM json_cards
SELECT json_object_agg(tags, id) FROM json_owners WHERE id = 1
SELECT json_agg(id) OVER (ORDER BY id) FROM json_cards ORDER BY id
SET TIME ZONE 'Asia/Kolkata'
SELECT json_agg(since ORDER BY id) FROM json_owners
RESET TIME ZONE
CREATE INDEX ON json_cards ((to_jsonb(amount) ->> 0))
CREATE INDEX ON json_owners ((jsonb_set(tags, '{a}', '1') ->> 'a'), (tags['b'] ->> 0))
-- As rows.
SELECT * FROM json_each(' {"a" : [1,  2], "b\n": "x", "a": null} ')
SELECT * FROM json_each_text('{"a": [1,  2], "b": "x\ty", "c": null}') WITH ORDINALITY
SELECT id, e.key, e.value, to_json(e) FROM json_owners, jsonb_each(tags) e ORDER BY 1, 2
SELECT id, k, v FROM json_owners LEFT JOIN LATERAL jsonb_each_text(tags) AS e (k, v) ON true ORDER BY 1, 2
SELECT count(*) FROM jsonb_each_text((SELECT jsonb_build_object(r::text, r::text) FROM random() r)) WHERE key = value
SELECT * FROM jsonb_each('[1]')
SELECT * FROM json_array_elements('[1, "a", null, {"b" : 2}]')
SELECT e, e.value, value ->> 0 FROM jsonb_array_elements('[[1], 2]') e
SELECT * FROM jsonb_array_elements_text('[1, "a", null]') WITH ORDINALITY t (x, n)
SELECT jsonb_array_elements('[1, 2]'), json_object_keys('{"b": 1, "a": 2, "b": 3}'), jsonb_object_keys('{}')
SELECT t, to_json(t) FROM unnest(ARRAY[1]) t (a)
SELECT jsonb_array_elements('{}')
SELECT jsonb_object_keys('1')
SELECT * FROM json_to_record('{"a": "1", "b": [1, 2], "c": {"x" : 1}, "d": "2024-01-02", "e": 1.555, "f": "s", "g": "{3}"}') AS (a int, b int[], c text, d date, e numeric(5, 2), f json, g int[], z bool)
SELECT * FROM jsonb_to_recordset('[{"id": 1, "data": {"k": 1}}, {"id": null, "data": null}, {}]') AS x (id bigint, data jsonb)
SELECT * FROM json_to_record(NULL) AS (a int)
SELECT * FROM json_to_recordset('[]') AS (a int)
SELECT * FROM json_to_recordset('[1]') AS (a int)
SELECT * FROM jsonb_to_record('[1]') AS (a int)
SELECT * FROM jsonb_to_record('{"a": 1}') AS (a int[])
SELECT * FROM jsonb_to_record('{"a": 1.5}') AS (a int)
SELECT * FROM jsonb_to_record('{"a": "abc"}') AS (a varchar(2))
SELECT * FROM jsonb_to_record('{}') AS (a int, a int)
SELECT * FROM jsonb_to_record('{}')
SELECT * FROM jsonb_each('{}') AS (a text, b jsonb)
INSERT INTO json_cards SELECT * FROM json_to_recordset('[{"id": 8, "amount": "1.005"}]') AS x (id int, owner int, amount numeric) RETURNING *
CREATE VIEW json_view AS SELECT to_jsonb(x) AS x, e.*, r.*, n FROM (SELECT id, tags FROM json_owners) x, jsonb_each(tags) e, jsonb_to_record(tags) AS r (a text), jsonb_array_elements('[1]') n
SELECT x, key, value, a, n FROM json_view ORDER BY key
DROP TABLE json_owners, json_cards CASCADE
SELECT JSON_OBJECT(('b'::text) VALUE value, 'a' VALUE JSON_ARRAY(ARRAY[1, 2], NULL NULL ON NULL RETURNING JSONB) RETURNING JSONB) AS j FROM (SELECT 1 AS value) v
SELECT JSON_OBJECT( RETURNING jsonb) AS o, JSON_ARRAY(RETURNING json) AS a, json_object(v.value VALUE NULL NULL ON NULL RETURNING json) AS n FROM (SELECT 'k' AS value) v
