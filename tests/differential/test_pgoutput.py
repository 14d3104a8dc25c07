"""Statements give the same bytes of pgoutput as on PostgreSQL 18, but for oids, positions and times."""

import psycopg
import pytest
from harness import sql
from postgres import running_postgres
from psycopg import pq

SCHEMA = """
CREATE SCHEMA side; CREATE TYPE side.mood AS ENUM ('sad', 'glad');
CREATE DOMAIN cents AS numeric(9, 2); CREATE DOMAIN feeling AS side.mood;
CREATE TABLE kinds (a bool, b int2, c int4, d float4, e float8, f numeric, g varchar(9), h char(3), i bytea,
    j date, k timestamp(3), l timestamptz, m interval, n uuid, o json, p jsonb, q side.mood, r cents,
    s feeling, name text, id int8, PRIMARY KEY (id, name));
CREATE TABLE parent (id int PRIMARY KEY, n int, v text);
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE side.whole (n int, v text); ALTER TABLE side.whole REPLICA IDENTITY FULL;
CREATE TABLE side.coded (id int PRIMARY KEY, code text NOT NULL UNIQUE, n int);
ALTER TABLE side.coded REPLICA IDENTITY USING INDEX coded_code_key;
CREATE TABLE prices (amount numeric, currency char(4), n int, PRIMARY KEY (amount, currency));
CREATE TYPE side.tone AS ENUM ('low'); CREATE TYPE chord AS (n int, tones side.tone[]);
CREATE TABLE rich (j jsonb PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * n[1]) STORED, n int[], t time,
                   a inet, b varbit);
CREATE TABLE chords (c chord, m side.mood[]);
CREATE TABLE bare (); CREATE TABLE last (word text);
CREATE TABLE stamped (id int PRIMARY KEY, v text);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
    INSERT INTO side.whole VALUES (NEW.id, TG_WHEN); NEW.id := NEW.id + 10; NEW.v := upper(NEW.v);
    IF NEW.v = 'SKIP' THEN RETURN NULL; END IF; RETURN NEW; END$$;
CREATE TRIGGER early BEFORE INSERT OR UPDATE ON stamped FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON stamped INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TABLE split (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF split FOR VALUES FROM (0) TO (10);
CREATE TABLE side.high PARTITION OF split DEFAULT PARTITION BY LIST (id);
CREATE TABLE highest PARTITION OF side.high DEFAULT;
CREATE PUBLICATION by_root FOR TABLE split WHERE (id <> 3), last WITH (publish_via_partition_root);
CREATE PUBLICATION everything FOR ALL TABLES;
CREATE PUBLICATION some_rows FOR TABLE parent (n, id) WHERE (id < 10), side.whole WHERE (upper(v) = 'É'),
    last;
CREATE PUBLICATION new_rows FOR TABLE parent (id, n) WHERE (id > 25) WITH (publish = 'insert');
CREATE PUBLICATION of_side FOR TABLES IN SCHEMA side, TABLE side.whole WHERE (false), last
    WITH (publish = 'insert, delete')
"""
# A transaction on each line.
CHANGES = r"""
INSERT INTO kinds (id, name, a, b, c, d, e, f, g, h) VALUES (-1, 'é', true, 2, 3, 0.1, 'NaN', 1.50, '', 'x')
UPDATE kinds SET i = '\x00ff', j = '2020-02-29', k = 'infinity', l = '2020-07-01 12:00Z', m = '1 month -2 s'
UPDATE kinds SET n = md5('')::uuid, o = '{"a":  1}', p = '{"b":[1e2]}', q = 'glad', r = 5, s = 'sad', id = 7
INSERT INTO parent SELECT g, 0, 'v' FROM generate_series(1, 30) g; INSERT INTO child VALUES (1, 1), (2, 2)
UPDATE parent SET n = 1
UPDATE parent SET id = 40 WHERE id = 1; UPDATE parent SET id = 1 WHERE id = 20
UPDATE parent SET id = 0 WHERE id = 3; DELETE FROM parent WHERE id = 2
INSERT INTO parent VALUES (4), (50) ON CONFLICT (id) DO UPDATE SET v = repeat('large', 9000)
BEGIN; DELETE FROM parent WHERE id = 5; SAVEPOINT s; DELETE FROM parent; ROLLBACK TO s; COMMIT
BEGIN; DELETE FROM parent; ROLLBACK
INSERT INTO side.whole VALUES (1, 'é'), (NULL, 'b'); UPDATE side.whole SET v = 'é'; DELETE FROM side.whole
INSERT INTO side.coded VALUES (1, 'a'); UPDATE side.coded SET id = 2; UPDATE side.coded SET code = 'b'
INSERT INTO prices VALUES (1.50, 'EUR'); UPDATE prices SET n = 1; UPDATE prices SET amount = 1.500
DELETE FROM prices; DELETE FROM side.coded; DELETE FROM kinds; INSERT INTO bare DEFAULT VALUES
ALTER TABLE parent DROP v, ADD w int DEFAULT 9; UPDATE parent SET n = 2 WHERE id = 6
ALTER TABLE parent RENAME n TO m; ALTER TABLE parent ALTER w TYPE text; UPDATE parent SET m = 3 WHERE id = 6
ALTER TABLE prices SET SCHEMA side; INSERT INTO side.prices VALUES (1, 'CHF')
INSERT INTO rich VALUES ('[1.0]', DEFAULT, '{1,NULL}', '1:02', '::1/9', '101'); UPDATE rich SET n[1] = 2
UPDATE rich SET j = '{}'; DELETE FROM rich; INSERT INTO chords VALUES ('(1,{low})', '{glad}')
CREATE TABLE side.later (n int); INSERT INTO side.later VALUES (1)
INSERT INTO stamped VALUES (1, 'a'), (2, 'skip'); UPDATE stamped SET v = repeat('large', 9000)
INSERT INTO split SELECT generate_series(1, 20); UPDATE split SET id = 30 WHERE id = 1; DELETE FROM low
TRUNCATE low; TRUNCATE split; ALTER TABLE split DETACH PARTITION low; INSERT INTO low VALUES (1)
TRUNCATE parent RESTART IDENTITY CASCADE; TRUNCATE side.whole
INSERT INTO last VALUES ('the end')
"""
ENUMS = "SELECT typname, oid FROM pg_type WHERE typname IN ('mood', 'tone', '_tone')"


def slot_of(publications, binary):
    return f"{publications.replace(',', '_')}_{binary}"


def decoded(conninfo, publications, binary, more=""):
    connection = pq.PGconn.connect(f"{conninfo} replication=database options=-cTimeZone=Asia/Tokyo".encode())
    options = f"proto_version '1', publication_names '{publications}', \"binary\" '{binary}'{more}"
    slot = slot_of(publications, binary)
    started = connection.exec_(f"START_REPLICATION SLOT {slot} LOGICAL 0/0 ({options})".encode())
    assert started.status == pq.ExecStatus.COPY_BOTH, started.error_message
    messages = []
    while not messages or not messages[-1].endswith(b"the end"):
        size, data = connection.get_copy_data(0)
        assert size > 0, connection.get_result().error_message
        if data[:1] == b"w":
            messages.append(bytes(data[25:]))
    connection.finish()
    return messages


def comparable(messages, enums):
    """Either may introduce a table again, so each change is given with its table's last introduction."""
    tables, types = {}, []
    for message in messages:
        kind, oid, rest = message[:1], message[1:5], message[5:]
        if kind == b"Y":
            types.append(rest)
        elif kind == b"R":
            tables[oid], types = (types, without_user_types(rest, messages)), []
        elif kind == b"T":
            yield kind, rest[0], [tables[rest[at : at + 4]] for at in range(1, len(rest), 4)]
        elif kind == b"I" and b"chords" in tables[oid][1]:
            for name, number in enums:  # Its values hold the oids of their types.
                rest = rest.replace(number.to_bytes(4), name.encode())
            yield kind, tables[oid], rest
        else:
            yield (kind, len(message)) if kind in b"BC" else (kind, tables[oid], rest)


def without_user_types(relation, messages):
    for message in messages:
        if message[:1] == b"Y":
            relation = relation.replace(message[1:5] + b"\xff" * 4, message[5:])
    return relation


@pytest.fixture
def publisher(folder):
    with running_postgres(folder / "postgres", "-c wal_level=logical") as conninfo:
        yield conninfo


def test_messages_are_those_of_postgres(lone_node, publisher):
    servers = lone_node.conninfo(), publisher
    streams = [
        (names, binary)
        for names in ("everything", "some_rows,new_rows", "of_side", "by_root")
        for binary in ("off", "on")
    ]
    for conninfo in servers:
        with psycopg.connect(conninfo, autocommit=True) as connection:
            connection.execute(SCHEMA)
            with psycopg.connect(conninfo, autocommit=True, replication="database") as replication:
                for stream in streams:
                    replication.execute(f"CREATE_REPLICATION_SLOT {slot_of(*stream)} LOGICAL pgoutput")
            for line in CHANGES.strip().splitlines():
                connection.execute(line)
    for stream in streams:
        ours, theirs = (list(comparable(decoded(each, *stream), sql(each, ENUMS))) for each in servers)
        assert len(theirs) > 15
        assert ours == theirs


def test_types_have_the_oids_of_the_catalog(lone_node):
    lone_node.sql("""CREATE TYPE cash AS (units int); CREATE TABLE last (one cash, many cash[], word text);
        CREATE PUBLICATION everything FOR TABLE last""")
    lone_node.sql(f"SELECT pg_create_logical_replication_slot('{slot_of('everything', 'off')}', 'pgoutput')")
    lone_node.sql("INSERT INTO last (word) VALUES ('the end')")
    messages = decoded(lone_node.conninfo(), "everything", "off")
    [listed] = lone_node.sql("SELECT oid, typarray FROM pg_type WHERE typname = 'cash'")
    one, many = (oid.to_bytes(4) for oid in listed)
    assert [message[1:5] for message in messages if message[:1] == b"Y"] == [one, many]
    [relation] = [message for message in messages if message[:1] == b"R"]
    assert b"one\0" + one in relation and b"many\0" + many in relation


EMITTED = r"""
SELECT emit(true, 'alone', 'é'); SELECT emit(false, '', '\x00ff'::bytea, true)
BEGIN; SELECT emit(true, 'undone', ''), emit(false, 'kept', repeat('large', 9000)); ROLLBACK
BEGIN; SELECT emit(true, 'a', ''); SAVEPOINT s; SELECT emit(true, 'b', ''); ROLLBACK TO s; COMMIT
BEGIN; SAVEPOINT s; SELECT emit(true, 'c', ''); ROLLBACK TO s; SELECT emit(true, 'd', NULL::text); COMMIT
"""


def test_emitted_messages_and_transaction_ids(lone_node, publisher):
    seen = []
    for conninfo in (lone_node.conninfo(), publisher):
        with psycopg.connect(conninfo, autocommit=True) as connection:
            connection.execute("CREATE TABLE last (word text); CREATE PUBLICATION p FOR TABLE last")
            for slot in ("p_off", "p_on"):
                connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [slot])
            for line in EMITTED.strip().splitlines():
                connection.execute(line.replace("emit", "pg_logical_emit_message"))
            assert connection.execute("SELECT pg_current_xact_id_if_assigned()").fetchone() == (None,)
            as_debezium = (
                "SELECT CASE pg_is_in_recovery() WHEN 't' THEN '0'::xid8 ELSE pg_current_xact_id() END"
            )
            [(earlier,)] = connection.execute(as_debezium)
            with connection.transaction():
                [(own,)] = connection.execute("SELECT * FROM pg_current_xact_id()")
                connection.execute("INSERT INTO last VALUES ('the end')")
                again = f"SELECT txid_current_if_assigned(), pg_current_xact_id() > '{earlier}'"
                assert connection.execute(again).fetchone() == (int(own), True)
        *emitted, begin, _, _ = decoded(conninfo, "p", "off", ", messages 'true'")
        assert int.from_bytes(begin[-4:]) == int(own)
        assert len(decoded(conninfo, "p", "on")) == 3
        seen.append([each[:2] + each[10:] if each[:1] == b"M" else each[:1] for each in emitted])
    assert seen[0] == seen[1] != []
