CREATE SCHEMA pub; CREATE SCHEMA pub2; SET search_path = pub
CREATE TYPE mood AS ENUM ('sad'); CREATE DOMAIN cents AS int
CREATE TABLE a (gone int, id int PRIMARY KEY, v text, w text NOT NULL, m mood, c cents); CREATE TABLE b (x int, y int); CREATE TABLE pub2.c (id int PRIMARY KEY)
CREATE VIEW av AS SELECT 1; CREATE SEQUENCE s; INSERT INTO a (id, w) VALUES (1, 'w'); INSERT INTO b VALUES (1, 2)
CREATE PUBLICATION empty
CREATE PUBLICATION empty
CREATE PUBLICATION p FOR TABLE a (v, id) WHERE (id > 5 AND lower(v) <> 'x'), ONLY b WITH (publish = 'Insert , truncate', publish_via_partition_root)
CREATE PUBLICATION q FOR TABLES IN SCHEMA pub2, pub2, TABLE pub2.c WHERE (id > 0), b, b WITH (publish = '')
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot, pubgencols FROM pg_publication ORDER BY 1
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
SELECT prrelid::regclass::text, prattrs, pg_get_expr(prqual, prrelid) FROM pg_publication_rel ORDER BY 1
SELECT pnnspid::regnamespace FROM pg_publication_namespace
SELECT pg_relation_is_publishable('a'), pg_relation_is_publishable('av'), pg_relation_is_publishable('pg_class'), pg_get_replica_identity_index('a'), pg_get_replica_identity_index('b')
-- What a subscriber asks.
SELECT DISTINCT n.nspname, c.relname, gpt.attrs FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace JOIN ( SELECT (pg_get_publication_tables(VARIADIC array_agg(pubname::text))).* FROM pg_publication WHERE pubname IN ( 'p', 'q' )) AS gpt ON gpt.relid = c.oid ORDER BY c.relname
SELECT relid FROM (SELECT (pg_get_publication_tables(VARIADIC array_agg(pubname::text))).* FROM pg_publication WHERE pubname IN ('nope')) gpt
SELECT DISTINCT  (CASE WHEN (array_length(gpt.attrs, 1) = c.relnatts)   THEN NULL ELSE gpt.attrs END)  FROM pg_publication p,  LATERAL pg_get_publication_tables(p.pubname) gpt,  pg_class c WHERE gpt.relid = 'a'::regclass AND c.oid = gpt.relid   AND p.pubname IN ( 'p', 'q' )
SELECT a.attnum, a.attname, a.attnum = ANY(i.indkey), a.attgenerated != '' FROM pg_catalog.pg_attribute a  LEFT JOIN pg_catalog.pg_index i ON (i.indexrelid = pg_get_replica_identity_index('a'::regclass::int)) WHERE a.attnum > 0::pg_catalog.int2   AND NOT a.attisdropped AND a.attrelid = 'a'::regclass ORDER BY a.attnum
SELECT DISTINCT pg_get_expr(gpt.qual, gpt.relid)  FROM pg_publication p,  LATERAL pg_get_publication_tables(p.pubname) gpt WHERE gpt.relid = 'a'::regclass   AND p.pubname IN ( 'p' )
SELECT relid FROM pg_get_publication_tables('nope')
-- Mistakes.
CREATE PUBLICATION r FOR TABLE nope
CREATE PUBLICATION r FOR TABLE av
CREATE PUBLICATION r FOR TABLE s
CREATE PUBLICATION r FOR TABLE a (nope)
CREATE PUBLICATION r FOR TABLE a (id, id)
CREATE PUBLICATION r FOR TABLE a (id), a
CREATE PUBLICATION r FOR TABLE a, a WHERE (true)
CREATE PUBLICATION r FOR TABLE a WHERE (id)
CREATE PUBLICATION r FOR TABLE a WHERE (nope > 1)
CREATE PUBLICATION r FOR TABLE a WHERE (id > random())
CREATE PUBLICATION r FOR TABLE a WHERE (m = 'sad')
CREATE PUBLICATION r FOR TABLE a WHERE (c > 0)
CREATE FUNCTION mine(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0'; CREATE PUBLICATION r FOR TABLE a WHERE (mine(id))
CREATE PUBLICATION r FOR TABLE a WHERE (id IN (SELECT 1))
CREATE PUBLICATION r FOR TABLE a WHERE (sum(id) > 1)
CREATE PUBLICATION r FOR TABLE a (id), TABLES IN SCHEMA pub2
CREATE PUBLICATION r FOR TABLES IN SCHEMA nope
CREATE PUBLICATION r FOR TABLES IN SCHEMA pg_catalog
CREATE PUBLICATION r WITH (publish = 'select')
CREATE PUBLICATION r WITH (publish = 'insert,')
CREATE PUBLICATION r WITH (publish = 'insert', publish = 'update')
CREATE PUBLICATION r WITH (nope)
ALTER PUBLICATION nope ADD TABLE a
ALTER PUBLICATION p ADD TABLE a
ALTER PUBLICATION p ADD TABLES IN SCHEMA pub2
ALTER PUBLICATION q ADD TABLES IN SCHEMA pub2
ALTER PUBLICATION p DROP TABLES IN SCHEMA pub2
ALTER PUBLICATION p DROP TABLE pub2.c
ALTER PUBLICATION p DROP TABLE a (id)
ALTER PUBLICATION p RENAME TO q
CREATE PUBLICATION r FOR ALL TABLES; ALTER PUBLICATION r ADD TABLE a
DROP PUBLICATION nope
DROP PUBLICATION IF EXISTS nope, empty
-- They follow their tables.
ALTER TABLE a DROP gone; ALTER TABLE a RENAME v TO "V v"; ALTER TABLE a RENAME TO aa
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
ALTER TABLE aa RENAME TO a; ALTER TABLE a RENAME "V v" TO v
ALTER TABLE a ALTER v TYPE varchar
ALTER TABLE a DROP v
BEGIN; ALTER TABLE a DROP v CASCADE; DROP TABLE b; DROP SCHEMA pub2 CASCADE
SELECT (SELECT count(*) FROM pg_publication_rel), (SELECT count(*) FROM pg_publication_namespace)
ROLLBACK
-- A consumer must be able to tell which row is meant.
ALTER PUBLICATION p SET (publish = 'update, delete')
UPDATE a SET v = 'v'
UPDATE b SET x = 1
DELETE FROM b
ALTER PUBLICATION p SET TABLE a (v)
DELETE FROM a
UPDATE b SET x = 1
ALTER PUBLICATION p SET TABLE a (id, v), b WHERE (y > 0); ALTER TABLE b REPLICA IDENTITY FULL
UPDATE a SET v = 'v'; UPDATE b SET x = 1
ALTER TABLE a REPLICA IDENTITY FULL; UPDATE a SET v = 'v'
ALTER TABLE a REPLICA IDENTITY NOTHING; INSERT INTO a (id, w) VALUES (1, 'w') ON CONFLICT (id) DO UPDATE SET v = 'v'
CREATE UNIQUE INDEX a_w ON a (w); CREATE UNIQUE INDEX a_v ON a (v); CREATE INDEX a_plain ON a (w); CREATE UNIQUE INDEX a_part ON a (w) WHERE id > 0
ALTER TABLE a REPLICA IDENTITY USING INDEX a_v
ALTER TABLE a REPLICA IDENTITY USING INDEX a_plain
ALTER TABLE a REPLICA IDENTITY USING INDEX a_part
ALTER TABLE a REPLICA IDENTITY USING INDEX nope
ALTER TABLE b REPLICA IDENTITY USING INDEX a_w
ALTER TABLE ONLY a REPLICA IDENTITY USING INDEX a_w
ALTER TABLE a ALTER w DROP NOT NULL
ALTER TABLE a ALTER w TYPE varchar(9); REINDEX TABLE a
SELECT relreplident, pg_get_replica_identity_index(oid), (SELECT indexrelid::regclass FROM pg_index WHERE indisreplident) FROM pg_class WHERE oid = 'a'::regclass
DROP INDEX a_w; ALTER PUBLICATION p SET TABLES IN SCHEMA CURRENT_SCHEMA
DELETE FROM a
ALTER TABLE a REPLICA IDENTITY DEFAULT; DELETE FROM a
-- Owners and comments.
CREATE ROLE publisher; ALTER PUBLICATION q DROP TABLES IN SCHEMA pub2, TABLE b; ALTER PUBLICATION q OWNER TO publisher
DROP ROLE publisher
COMMENT ON PUBLICATION q IS 'hello'; ALTER PUBLICATION q RENAME TO r
SELECT obj_description(oid, 'pg_publication'), pubowner::regrole FROM pg_publication WHERE pubname = 'r'
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
DROP PUBLICATION p, r; DROP ROLE publisher; DROP SCHEMA pub, pub2 CASCADE; RESET search_path
