SELECT ARRAY[1] || 2, 0 || ARRAY[1], ARRAY[1] || 2.5, ARRAY[1] || ARRAY[2::bigint], ARRAY[1] || '{2}', ARRAY[1] || NULL, NULL::int[] || 1, ARRAY['a'] || 'b'::varchar, ARRAY['a'::varchar] || 'b'::text
SELECT ARRAY['a'] || 'b'
SELECT ARRAY[1] || 'b'::text
SELECT array_append(NULL, 1), array_append('{}', 'a'), array_prepend(0, '[5:6]={1,2}'::int[]), array_cat('[0:0]={1}'::int[], '{2}'), array_append(ARRAY[1], NULL), array_cat(NULL::int[], NULL)
SELECT array_remove(ARRAY[1, 2], 2::bigint), array_remove('[3:3]={1}'::int[], 1), array_replace(ARRAY[1, NULL, 1], 1, NULL), array_replace(ARRAY[1, NULL], NULL, 2.5)
SELECT array_position(ARRAY[1, 2, 1], 1, 2), array_positions('[0:2]={1,NULL,1}'::int[], 1), array_positions(ARRAY[NULL::int], NULL), array_positions('{}'::int[], 1), array_positions(NULL::int[], 1)
SELECT array_position(ARRAY[1], 1, NULL)
SELECT array_position(ARRAY['1'::json], '1')
SELECT array_ndims(ARRAY[1]), array_ndims('{}'::int[]), array_dims('[2:3]={1,2}'::int[]), array_dims('{}'::int[]), array_to_string(ARRAY[1, NULL], ',', '*'), array_to_string(ARRAY[1, NULL], ',', NULL)
SELECT a[2:3], a[:2], a[2:], a[:], a[3:2], a[-5:99], a[NULL:2], a[1.6:2] FROM (VALUES (ARRAY[1, 2, 3]), ('[0:1]={7,8}'), ('{}'), (NULL)) v (a)
SELECT (1)[1:2]
SELECT trim_array(ARRAY[1, 2, 3], 1), trim_array('[5:6]={1,2}'::int[], 0), trim_array(ARRAY[1], 1)
SELECT trim_array(ARRAY[1], 2)
SELECT array_fill(7, ARRAY[3]), array_fill(NULL::text, ARRAY[2], ARRAY[0]), array_fill(1, ARRAY[0], ARRAY[4]), array_fill(1, '{}')
SELECT array_fill(1, NULL)
SELECT array_fill(1, ARRAY[-1])
SELECT array_fill(1, ARRAY[2000000000])
SELECT array_fill(1, ARRAY[2], ARRAY[2147483647])
SELECT array_reverse('[2:4]={1,NULL,3}'::int[]), array_sort(ARRAY[2, NULL, 1]), array_sort(ARRAY['b', NULL, 'c'], true), array_sort('[0:2]={2,NULL,1}'::int[], false, true), array_sort('{}'::int[])
SELECT ARRAY[1, 2] @> ARRAY[2, 2], ARRAY[1] @> '{}', ARRAY[1, NULL] @> ARRAY[NULL::int], ARRAY[1.0] <@ ARRAY[1.00], ARRAY['a'] && '{b,a}', ARRAY[NULL::int] && ARRAY[NULL::int], ARRAY[1] && NULL
SELECT ARRAY(SELECT generate_series(99, 1, -1)) @> ARRAY(SELECT generate_series(5, 60)), ARRAY(SELECT generate_series(1, 50)) && ARRAY(SELECT generate_series(51, 99))
SELECT ARRAY[1] @> ARRAY[1::bigint]
SELECT '{1}' @> '{1}'
CREATE TABLE sliced (a int, b int, CHECK ((ARRAY[a, b])[:1] <@ ARRAY[1, 2] AND (ARRAY[a] || b)[2:2] && ARRAY[3]))
INSERT INTO sliced VALUES (1, 3)
INSERT INTO sliced VALUES (3, 3)
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'sliced'::regclass
DROP TABLE sliced
