CREATE SCHEMA column_types; SET search_path = column_types
-- time
SELECT '4:05'::time, '04:05:06.789'::time(1), '040506'::time, '0405'::time, '4:05 PM'::time, '12:00 am'::time, '24:00'::time, '23:59:60'::time, 'allballs'::time, 'T04:05:06'::time, '23:59:59.9'::time(0)
SELECT '04:05:06-08'::time, '040506-08'::time, '04:05 PST'::time, '2003-04-12 04:05:06 America/New_York'::time, '2003-04-12 04:05'::time
SELECT '24:00:01'::time
SELECT '1070'::time
SELECT '2003-04-12'::time
SELECT '04:05 America/New_York'::time
SELECT 'noon'::time
SELECT ''::time
SELECT 'infinity'::time
SELECT time '23:00' + interval '2 days 3 hours', interval '1 min' + time '1:00', time '1:00' - interval '2 hours', time '1:00' - time '3:30', date '2024-01-02' + time '3:00', time '24:00' + date '2024-01-02', date 'infinity' + time '1:00'
SELECT timestamp '1999-01-02 03:04:05'::time, timestamptz '2024-01-02 03:04:05+01'::time, timestamp 'infinity'::time, interval '-1 hour'::time, time '1:02'::interval, time '1:02'::text, to_json(time '1:02'), time '1:00' = interval '1 hour'
SELECT extract(hour FROM time '1:02:03.5'), extract(second FROM time '1:02:03.5'), date_part('epoch', time '1:02:03.5'), make_time(1, 2, 3.25), to_char(time '13:02', 'HH12:MI AM'), localtime(0) IS NULL, localtime = now()::time
SELECT extract(day FROM time '1:00')
SELECT make_time(25, 0, 0)
SELECT time '1:00'::timestamp
SELECT time '1:00' < date '2024-01-01'
SELECT time '1:00' + interval 'infinity'
-- inet and cidr
SELECT a, a::text, host(a), masklen(a), family(a), network(a), netmask(a), hostmask(a), broadcast(a), ~a, a::cidr, set_masklen(a, 8), set_masklen(a::cidr, 3) FROM unnest('{10.1.2.3,10.1.2.3/8,10.0.0.0/9,9.255.0.1/0,10.1/16,::1,::ffff:1.2.3.4/120,2001:DB8:0:0:1::1/64,::/0}'::inet[]) a ORDER BY 1
SELECT '10'::cidr, '128.1'::cidr, '192.168.1'::cidr, '224'::cidr, '10.1.2.3'::cidr, '2001:db8::/32'::cidr, '10/16'::cidr
SELECT '10.1.2.3/8'::cidr
SELECT '10.1.2'::inet
SELECT '10.1.2.256'::inet
SELECT '10.1.2.3/33'::inet
SELECT '1::2::3'::inet
SELECT a << b, a <<= b, a >> b, a >>= b, a && b, a < b, a = b, inet_same_family(a, b) FROM unnest('{10.1.2.3,10.1.2.3/8,11.0.0.0/7,::1}'::inet[]) a, unnest('{10/8,10.1.2.3,::/0}'::cidr[]) b ORDER BY a, b
SELECT inet '10.0.0.255/8' + 1, 2 + inet '::1', inet '10.0.0.0' - 1, inet '10.0.0.0' - inet '10.0.1.0', inet '10.1.2.3/8' & inet '255.255.0.0', inet '10.1.2.3/8' | inet '0.0.0.255/9'
SELECT inet '255.255.255.255' + 1
SELECT inet '1::' - inet '::1'
SELECT inet '::1' & inet '1.1.1.1'
-- bit and varbit
SELECT B'101', X'1f', B'', '101'::bit(5), '101'::bit(2), '101'::bit, '101'::varbit(2), 'x0F'::varbit, 44::bit(10), 44::bit(3), (-44)::bit(40), 5::bigint::bit(64), 3::bit, X'ffffffff'::int, X'ffffffff'::bigint, ('x' || md5('a'))::bit(64)::bigint
SELECT B'1100' & B'1010', B'1100' | B'1010', B'1100' # B'1010', ~B'10', B'1011' << 1, B'1011' >> 2, B'1011' << -9, B'1' || B'01', B'1' < B'10', B'1'::varbit = B'1'
SELECT length(B'101'), bit_length(B'101'), octet_length(B'101010101'), bit_count(B'101'), get_bit(B'10', 0), set_bit(B'10', 1, 1), substring(B'110010' FROM 2 FOR 3), substring(B'110' FROM 0), position(B'01' IN B'1101'), position(B'00' IN B'1')
SELECT B'1' & B'10'
SELECT B'12'
SELECT get_bit(B'10', 2)
SELECT X'1ffffffff'::int
SELECT 1::smallint::bit(3)
SELECT '1'::bit(0)
-- As columns and keys
CREATE TYPE mood AS ENUM ('sad', 'glad')
SELECT mood('sad'), column_types.mood('glad'::text)
CREATE TYPE flow AS (paid numeric(8, 2), mood mood, notes text[])
CREATE TYPE leg AS (asset text, flow flow)
CREATE DOMAIN few AS int[] CHECK (cardinality(VALUE) < 3)
CREATE TABLE t (id int PRIMARY KEY, at time(2) DEFAULT '1:02', ip inet UNIQUE, net cidr, mask bit(4) DEFAULT B'0011', bits varbit(5) DEFAULT 5::bit(3), tags varchar(3)[] NOT NULL DEFAULT '{}', moods mood[] DEFAULT '{glad}', f flow DEFAULT ROW(0, 'sad', NULL) CHECK ((f).paid >= 0), legs leg[], g flow DEFAULT '(1,glad,{a})', few few, j jsonb UNIQUE)
CREATE INDEX ON t (at); CREATE INDEX ON t (net DESC); CREATE INDEX ON t (bits); CREATE INDEX ON t (tags DESC, j); CREATE INDEX ON t (f DESC, id); CREATE INDEX ON t (legs); CREATE INDEX ON t (((f).paid)) WHERE g IS NOT NULL
INSERT INTO t (id) VALUES (1) RETURNING *
INSERT INTO t VALUES (2, '3:04:05.678', '10.0.0.1', '10/8', '1010', '1', '{a,NULL,"b c"}', '{sad,glad}', (1.234, 'glad', '{x}'), ARRAY[('eur', (2, 'sad', NULL))::leg], NULL, '{1}', '{"a": [1.0, "x", null, true], "b": {}}') RETURNING *
INSERT INTO t (id, j) VALUES (3, '{"b": {}, "a": [1.00, "x", null, true]}')
INSERT INTO t (id, j) VALUES (3, '[]'), (4, '7'), (5, '"7"') ON CONFLICT (j) DO NOTHING
INSERT INTO t (id, ip) VALUES (6, '10.0.0.1/32')
INSERT INTO t (id, mask) VALUES (6, '101')
INSERT INTO t (id, bits) VALUES (6, '101010')
INSERT INTO t (id, tags) VALUES (6, '{long}')
INSERT INTO t (id, few) VALUES (6, '{1,2,3}')
INSERT INTO t (id, f) VALUES (6, (-1, NULL, NULL))
INSERT INTO t (id, f) VALUES (6, (1, 'sad'))
SET enable_seqscan = off
SELECT id FROM t WHERE j = '7.0' OR j < '"8"' ORDER BY j
SELECT id, j FROM t WHERE j IN (SELECT j FROM t WHERE id < 5) ORDER BY 1
SELECT id, tags FROM t WHERE tags > '{}' AND net = '10/8' AND at > '2:00' AND bits = B'1'
SELECT id FROM t WHERE f = (0, 'sad', NULL)::flow ORDER BY id
SELECT id FROM t WHERE f IN (SELECT f FROM t WHERE id = 2) OR f = ANY (ARRAY[g]) OR f IN ('(5,,)'::flow, '(6,,)'::flow)
RESET enable_seqscan
SELECT f, count(*), min(at), max(ip), min(tags), max(moods) FROM t GROUP BY f ORDER BY f DESC
SELECT DISTINCT legs, f IS DISTINCT FROM g, nullif(tags, '{}') FROM t ORDER BY 1
UPDATE t SET tags[2] = 'z', tags[5] = 'y', f.paid = (f).paid + 1.005, f.notes[0] = 'n', legs[1].flow.mood = 'glad', g.paid = 3 WHERE id < 3 RETURNING id, tags, f, legs, g
UPDATE t SET tags[1] = 'long'
UPDATE t SET tags[NULL] = 'a'
UPDATE t SET tags = '{}', tags[1] = 'a'
UPDATE t SET tags[1] = 'a', tags = '{}'
UPDATE t SET few[3] = 1 WHERE id = 2
UPDATE t SET f.absent = 1
UPDATE t SET id[1] = 1
UPDATE t SET id.x = 1
INSERT INTO t (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET moods[2] = excluded.moods[1] RETURNING moods
INSERT INTO t (id) VALUES (1), (7), (2) ON CONFLICT (id) DO UPDATE SET at = t.at RETURNING id, xmax = 0, t.xmax::text <> '0', xmax != 0
WITH w AS (INSERT INTO t (id) VALUES (1), (8) ON CONFLICT DO NOTHING RETURNING xmax = 0 AS fresh) SELECT * FROM w
ALTER TYPE mood RENAME VALUE 'glad' TO 'merry'; ALTER TYPE flow RENAME TO stream; ALTER TABLE t RENAME f TO s
CREATE VIEW v AS SELECT id, s, (s).paid, legs, '(1,sad,)'::stream AS fixed, (legs[1]).* FROM t
ALTER TABLE t ADD later stream DEFAULT (9, 'merry', '{}'), ALTER tags TYPE text[], ALTER mask TYPE varbit, ALTER at TYPE time(0), ALTER net TYPE inet
SELECT *, to_jsonb(t) FROM t ORDER BY id
SELECT * FROM v ORDER BY id
COPY (SELECT * FROM t ORDER BY id) TO STDOUT
COPY (SELECT at, ip, ip::cidr, mask, tags FROM t ORDER BY id) TO STDOUT (FORMAT binary)
SELECT column_name, data_type, udt_name, character_maximum_length, datetime_precision FROM information_schema.columns WHERE table_schema = 'column_types' AND table_name = 't' ORDER BY ordinal_position
SELECT format_type(atttypid, atttypmod), attndims FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass AND adnum < 9 ORDER BY adnum
SELECT count(DISTINCT (tags, mask)), count(DISTINCT ctid) FROM t
SELECT id, count(*) OVER (PARTITION BY (tags, ip)) FROM t ORDER BY (ip, -id)
SELECT a.id, b.ctid IS NULL FROM t a LEFT JOIN t b ON a.ctid = b.ctid AND b.id < 3 ORDER BY 1
WITH batch AS (SELECT ctid FROM t ORDER BY id LIMIT 2 FOR UPDATE) UPDATE t SET at = NULL FROM batch WHERE t.ctid = batch.ctid
DELETE FROM t WHERE ctid IN (SELECT ctid FROM t WHERE at IS NULL) OR ctid = ANY (ARRAY(SELECT ctid FROM t WHERE id = 3))
SELECT min(s), max(s) FROM t
SELECT tags, count(*) FROM t GROUP BY (tags, mask) ORDER BY 1, 2
SELECT 'x' ILIKE ANY (ARRAY['X%']), 'x' !~ ALL ('{a,NULL}'), inet '1.1.1.1' << ANY ('{1/8}'), '[1]'::jsonb @> ALL ('{1,2}'), NULL LIKE ALL ('{}'), 'x' LIKE ANY (NULL), 'É' COLLATE "C" ILIKE ANY ('{é}'), 'É' ILIKE ANY ('{é}'), 'b' ~ ANY ('{a,b}')
ALTER TABLE t ADD CONSTRAINT plain CHECK ('bad' NOT LIKE ALL (tags)); SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'plain'
UPDATE t SET tags = '{b%}'
DROP TYPE leg
DROP TYPE mood
CREATE TABLE keyed (j jsonb, a int[], PRIMARY KEY (j, a)); CREATE TABLE child (j jsonb, a int[], FOREIGN KEY (j, a) REFERENCES keyed ON UPDATE CASCADE); CREATE INDEX ON child USING gin (j, a)
INSERT INTO keyed VALUES ('{"a": 1.50}', '{1}'), ('[]', '{}'); INSERT INTO child VALUES ('{"a": 1.5}', '{1}')
INSERT INTO child VALUES ('{"a": 1.5}', '{2}')
UPDATE keyed SET a = a || 2
SELECT * FROM keyed JOIN child USING (j, a)
DELETE FROM keyed
INSERT INTO child SELECT c.* FROM child c, generate_series(1, 20); INSERT INTO child VALUES (NULL, NULL), (NULL, NULL)
SELECT count(*), count(DISTINCT a.ctid), count(b.ctid) FROM child a LEFT JOIN child b ON a.ctid = b.ctid AND b.j IS NULL
WITH batch AS (SELECT ctid FROM child WHERE j IS NOT NULL LIMIT 12 FOR UPDATE) UPDATE child c SET j = NULL FROM batch WHERE c.ctid = batch.ctid
DELETE FROM child c WHERE EXISTS (SELECT FROM child o WHERE o.j = c.j AND o.ctid < c.ctid)
DELETE FROM child WHERE ctid NOT IN (SELECT min(ctid) FROM child GROUP BY j, a)
SELECT *, c FROM child c ORDER BY 1, 2
DROP VIEW v; DROP TABLE t, child, keyed; DROP TYPE leg, stream, mood, few; RESET search_path; DROP SCHEMA column_types
