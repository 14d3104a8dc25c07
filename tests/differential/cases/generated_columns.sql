CREATE SCHEMA generated; SET search_path = generated
CREATE DOMAIN small AS int NOT NULL CHECK (VALUE < 1000)
CREATE TABLE t (spare int, total numeric(8, 1) GENERATED ALWAYS AS (price * n) STORED CHECK (total >= 0), id int PRIMARY KEY, price numeric, n int DEFAULT 2, name text, low text GENERATED ALWAYS AS (lower(name)) STORED, twice small GENERATED ALWAYS AS (2 * n) STORED)
CREATE INDEX ON t (total); CREATE INDEX ON t (low)
INSERT INTO t (id, price, name) VALUES (1, 1.26, 'Ann') RETURNING *
INSERT INTO t VALUES (0, DEFAULT, 2, 3, 4, 'Bo'), (0, DEFAULT, 3, NULL, 1, NULL) RETURNING *
INSERT INTO t (id, total) VALUES (4, 1)
INSERT INTO t (id, total) OVERRIDING SYSTEM VALUE SELECT 4, 1
INSERT INTO t (id, price) VALUES (4, -1)
INSERT INTO t (id, n) VALUES (4, 500)
INSERT INTO t (id, n) VALUES (4, NULL)
UPDATE t SET total = 1
UPDATE t SET total = DEFAULT, name = 'CY' WHERE id = 1 RETURNING *
INSERT INTO t (id, price, name) VALUES (1, 10, 'DI') ON CONFLICT (id) DO UPDATE SET price = excluded.total, name = excluded.low || t.low RETURNING *
INSERT INTO t (id, price, name) SELECT i, i, 'N' || i FROM generate_series(10, 99) i
UPDATE t SET n = n + 1
SELECT sum(total), sum(twice), max(low), (SELECT id FROM t WHERE total = 150) FROM t
COPY t (id, low) TO STDOUT
COPY t (low) FROM STDIN
DELETE FROM t WHERE id > 1
COPY t TO STDOUT
CREATE FUNCTION meddle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.name = coalesce(NEW.low, 'NONE') || coalesce(OLD.low, ''); NEW.total = 7; RETURN NEW; END $$
CREATE TRIGGER meddle BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION meddle()
CREATE TRIGGER early BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.low = '') EXECUTE FUNCTION meddle()
CREATE TRIGGER early BEFORE UPDATE ON t FOR EACH ROW WHEN (NEW.* IS DISTINCT FROM OLD.*) EXECUTE FUNCTION meddle()
INSERT INTO t (id, price) VALUES (2, 1) RETURNING *
UPDATE t SET spare = 1 WHERE id = 1 RETURNING *
DROP FUNCTION meddle CASCADE
ALTER TABLE t DROP spare; ALTER TABLE t RENAME n TO count; ALTER TABLE t ADD fee int DEFAULT 5, ADD due numeric GENERATED ALWAYS AS (price + fee) STORED NOT NULL
ALTER TABLE t ALTER due TYPE int
UPDATE t SET price = 2.6, count = 1 WHERE id = 2
SELECT * FROM t ORDER BY id
SELECT column_name, column_default, is_generated, generation_expression FROM information_schema.columns WHERE table_schema = 'generated' ORDER BY ordinal_position
SELECT attname, attgenerated, atthasdef FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 1 ORDER BY attnum
ALTER TABLE t ALTER price TYPE int
ALTER TABLE t ALTER due TYPE bigint USING 1
ALTER TABLE t ALTER due SET DEFAULT 1
ALTER TABLE t ALTER due DROP DEFAULT
ALTER TABLE t ADD bad int GENERATED ALWAYS AS (due) STORED
ALTER TABLE t ADD bad float8 GENERATED ALWAYS AS (random()) STORED
ALTER TABLE t ADD bad int GENERATED ALWAYS AS ((SELECT 1)) STORED
ALTER TABLE t ADD bad int GENERATED ALWAYS AS (1) STORED DEFAULT 2
ALTER TABLE t ADD bad int GENERATED ALWAYS AS (nullif(id, 1)) STORED NOT NULL
ALTER TABLE t ADD bad int GENERATED ALWAYS AS (id) STORED REFERENCES t ON DELETE SET NULL
ALTER TABLE t ALTER fee DROP EXPRESSION
ALTER TABLE t ALTER fee DROP EXPRESSION IF EXISTS, ALTER low DROP EXPRESSION
CREATE PUBLICATION generated FOR TABLE t
SELECT attnames FROM pg_publication_tables WHERE pubname = 'generated'
ALTER TABLE t REPLICA IDENTITY FULL
UPDATE t SET fee = 1
DROP PUBLICATION generated
ALTER TABLE t DROP price
ALTER TABLE t DROP price CASCADE
UPDATE t SET low = 'free', count = 9 WHERE id = 1 RETURNING *
CREATE TABLE child (parent int REFERENCES t ON UPDATE CASCADE, id int GENERATED ALWAYS AS (-parent) STORED PRIMARY KEY)
INSERT INTO child VALUES (1); UPDATE t SET id = 8 WHERE id = 1
SELECT * FROM child WHERE id = -8
ALTER TABLE t ADD drawn serial, ADD copied int GENERATED ALWAYS AS (drawn) STORED
SELECT drawn, copied FROM t ORDER BY 1
RESET search_path; DROP SCHEMA generated CASCADE
