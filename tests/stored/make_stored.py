"""Writes version-N.tar.xz: a crashed shard and its repository, for later versions to open.

    PYTHONPATH=.:tests/support /usr/bin/python3 tests/stored/make_stored.py N

Run it when a stored format gets a new version, and with a release's number once that release is final. Keep
the older archives. TIDELINE_PROGRAM names another program to write it.
"""

import json
import os
import sys
import tempfile
import threading
from contextlib import suppress
from pathlib import Path

import psycopg
from harness import LocalShard, eventually, position, sql
from stored_shards import STORED, made_up_secrets, pack

NODES = ("n1", "n2", "n3")
SCHEMA = """
CREATE TABLE accounts (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner text NOT NULL UNIQUE,
    balance numeric(18, 2) NOT NULL DEFAULT 0 CHECK (balance >= 0), opened date, seen timestamptz,
    token uuid, active boolean, rate float8, details jsonb);
CREATE INDEX ON accounts (opened, balance DESC) WHERE active;
CREATE TABLE receipts (id int PRIMARY KEY, body text, scan bytea);
CREATE TABLE notes (line text);
CREATE TABLE scans (id int PRIMARY KEY, image text);
CREATE SCHEMA audit;
CREATE TYPE audit.verdict AS ENUM ('open', 'cleared');
CREATE DOMAIN audit.score AS int CHECK (VALUE >= 0);
CREATE TABLE audit.cases (
    id int PRIMARY KEY, parent int REFERENCES audit.cases ON DELETE CASCADE, dropped text, title text,
    verdict audit.verdict, score audit.score);
CREATE INDEX ON audit.cases (lower(title)) INCLUDE (score);
INSERT INTO audit.cases VALUES (1, NULL, 'x', 'First', 'cleared', 3), (2, 1, 'y', 'Second', 'open', 0);
ALTER TABLE audit.cases DROP COLUMN dropped;
CREATE VIEW audit.open_cases AS SELECT id, title FROM audit.cases WHERE verdict = 'open';
CREATE TYPE audit.pair AS (low int, high int);
CREATE FUNCTION audit.around(n int, step int DEFAULT 1) RETURNS audit.pair LANGUAGE sql
    AS 'SELECT n - step, n + step';
CREATE FUNCTION audit.refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''%'', TG_ARGV[0]; END';
CREATE TRIGGER kept BEFORE DELETE ON audit.cases FOR EACH ROW WHEN (OLD.score > 0)
    EXECUTE FUNCTION audit.refuse('scored');
CREATE PUBLICATION owners FOR TABLE accounts (id, owner) WHERE (id > 5);
CREATE TABLE events (
    day date, id int, tags text[], span audit.pair, at time, peer inet, flags bit(4), body jsonb,
    twice int GENERATED ALWAYS AS (id * 2) STORED, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
CREATE TABLE events_2020 PARTITION OF events FOR VALUES FROM ('2020-01-01') TO ('2021-01-01');
CREATE TABLE events_other PARTITION OF events DEFAULT;
CREATE INDEX ON events USING gin (tags);
CREATE INDEX ON events USING gin (body);
CREATE UNLOGGED TABLE labels (label jsonb PRIMARY KEY);
CREATE INDEX ON labels USING gin (label jsonb_path_ops);
INSERT INTO events SELECT date '2020-12-01' + n, n, ARRAY['t' || n % 7, NULL], ROW(n, n + 1)::audit.pair,
    '12:30', '10.0.0.1', B'1010', jsonb_build_object('n', n % 9) FROM generate_series(1, 60) AS n;
INSERT INTO labels SELECT DISTINCT body FROM events;
CREATE FUNCTION audit.plus(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';
CREATE AGGREGATE audit.total(int) (SFUNC = audit.plus, STYPE = int, INITCOND = '0');
CREATE FUNCTION audit.matches(text, text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 ~ $2';
CREATE INDEX fenced ON audit.cases (audit.matches(title, '^F')) WHERE score > 0;
CREATE TABLE events_2019 (LIKE events INCLUDING GENERATED);
ALTER TABLE events_2019 ALTER at SET NOT NULL;
ALTER TABLE events ATTACH PARTITION events_2019 FOR VALUES FROM ('2019-01-01') TO ('2020-01-01');
CREATE TABLE fees (id int PRIMARY KEY, amount int, parent int REFERENCES audit.cases);
INSERT INTO fees VALUES (1, 25, 1);
CREATE ROLE batch;
GRANT TEMPORARY ON DATABASE tideline TO batch;
REVOKE TEMPORARY ON DATABASE tideline FROM PUBLIC;
CREATE ROLE auditor;
GRANT SELECT ON accounts TO auditor
"""
ACCOUNTS = """
INSERT INTO accounts (owner, balance, opened, seen, token, active, rate, details)
SELECT 'owner ' || n, n * 1.25, date '2020-01-01' + n % 40, timestamptz '2020-01-01Z' + n * interval '1 hour',
    md5((n % 7)::text)::uuid, n % 3 > 0, n % 5 / 4.0, CASE WHEN n % 2 = 0 THEN '{{"tier": [1]}}'::jsonb END
FROM generate_series({}, {}) AS n
"""
UNSAVED = """
UPDATE accounts SET rate = 9;
INSERT INTO receipts SELECT n, repeat('x', 1000000) FROM generate_series(10, 29) AS n
"""
QUERIES = [
    "SELECT * FROM accounts ORDER BY id",
    "SELECT id FROM accounts WHERE owner = 'owner 500'",
    "SELECT id FROM accounts WHERE active AND opened = '2020-01-05' ORDER BY balance DESC",
    "SELECT id, md5(body), md5(scan) FROM receipts ORDER BY id",
    "SELECT * FROM notes ORDER BY line",
    "SELECT * FROM audit.cases ORDER BY verdict",
    "SELECT score FROM audit.cases WHERE lower(title) = 'first'",
    "SELECT id FROM audit.cases WHERE audit.matches(title, '^F') AND score > 0",
    "SELECT pg_get_indexdef('audit.fenced'::regclass), 'audit.pair'::regtype::oid",
    "SELECT has_database_privilege('auditor', 'tideline', 'temporary')",
    "SELECT has_database_privilege('batch', 'tideline', 'temporary')",
    "SELECT *, tideline_conversions('fees'::regclass, 2::int2) FROM fees",
    "SELECT tideline_added_keys('audit.cases'::regclass), tideline_added_keys('events_2019'::regclass)",
    "SELECT conname, conislocal FROM pg_constraint WHERE conrelid = 'events_2019'::regclass ORDER BY 1",
    "SELECT * FROM audit.open_cases",
    "SELECT id, md5(image) FROM scans ORDER BY id",
    "SELECT audit.around(4), upper('é')",
    "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal",
    "SELECT * FROM events WHERE tags @> '{t3}' ORDER BY id",
    "SELECT audit.total(twice) FROM events_2020 WHERE body @> jsonb_build_object('n', 4)",
    "SELECT * FROM labels WHERE label @> jsonb_build_object('n', 4)",
    "SELECT * FROM labels WHERE label = jsonb_build_object('n', 5)",
    "SELECT * FROM pg_publication_tables",
    "SELECT subname, subenabled, subpublications FROM pg_subscription",
    "SELECT slot_name FROM pg_replication_slots",
    "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'",
    "SELECT rolname FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY rolname",
]


def answers(conninfo: str, queries: list[str]) -> dict[str, str]:
    """Each query's rows, as the server prints them."""
    with psycopg.connect(conninfo, autocommit=True) as connection:
        found = {}
        for query in queries:
            with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as rows:
                found[query] = b"".join(bytes(row) for row in rows).decode()
        return found


def await_sweep(shard: LocalShard, *names: str) -> None:
    goal = position(shard.status()["saved_lsn"])
    eventually("the sweep", lambda: all(position(shard.node(name)["redo_lsn"]) >= goal for name in names))


def leave_to_patches(shard: LocalShard, small_change: str, *names: str) -> None:
    """Waits until these nodes hold the change only in patches, which last for another round of the sweep."""
    for _ in range(2):  # The first round writes the pages that had changed much.
        shard.sql(small_change)
        await_sweep(shard, *names)
    assert all(any((shard.dir / name / "patches").iterdir()) for name in names)


def leave_in_kept_log(shard: LocalShard) -> None:
    """Leaves large values in segments that were kept, and others in packs."""

    def collected() -> bool:
        shard.sql("UPDATE scans SET image = 'y' || image WHERE id % 100 > 0 AND id > 1000")
        await_sweep(shard, *NODES)
        return any(file.name.split("-")[2] != "0" for file in shard.dir.glob("n?/log/*.kept"))

    shard.sql("INSERT INTO scans SELECT n, n || repeat('x', 7000) FROM generate_series(1, 2500) AS n")
    eventually("a collection", collected, patience_s=120)


def diverge(shard: LocalShard) -> None:
    """Leaves n1 dead with a commit of its own, too large for its cache, and another node leading."""
    conninfo = shard.conninfo("n1")
    shard.await_replay()
    shard.kill("n2", "n3")
    before = position(shard.node("n1")["flushed_lsn"])

    def write_unsaved() -> None:
        with suppress(psycopg.OperationalError):
            sql(conninfo, UNSAVED)

    writer = threading.Thread(target=write_unsaved)
    writer.start()
    eventually("the write", lambda: position(shard.node("n1")["flushed_lsn"]) > before + 20_000_000)
    writer.join(1)
    shard.kill("n1")
    for name in ("n2", "n3"):
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")
    shard.run("failover", "--accept-data-loss", "--yes")
    eventually("a standby", shard.standbys)
    eventually("writes", lambda: shard.node(shard.primary())["state"] == "primary")


def play(shard: LocalShard) -> dict[str, dict[str, str]]:
    """Gives the answers at the restore point and at the end."""
    shard.sql(SCHEMA)
    shard.sql("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
    shard.sql("CREATE SUBSCRIPTION old CONNECTION 'host=/nonexistent' PUBLICATION p WITH (connect = false)")
    leave_in_kept_log(shard)
    shard.sql(ACCOUNTS.format(1, 600))
    shard.sql(
        "INSERT INTO receipts VALUES (1, repeat('receipt ', 9000), decode(repeat('00ff', 9000), 'hex'))"
    )
    shard.sql("INSERT INTO notes VALUES ('no key'), (NULL)")
    shard.run("backup", "create", "--checkpoint-spread", "1ms")
    shard.sql("DELETE FROM accounts WHERE id % 10 = 1; ALTER TABLE accounts ADD COLUMN branch int DEFAULT 7")
    shard.sql("ALTER TABLE fees ALTER amount TYPE numeric(9, 2)")
    shard.run("restore-point", "before the failover")
    expected = {"before the failover": answers(shard.conninfo(), QUERIES)}

    leave_to_patches(shard, "INSERT INTO notes VALUES ('patched before')", *NODES)
    diverge(shard)
    shard.sql("UPDATE accounts SET balance = balance + 1 WHERE id % 4 = 0")
    shard.run("backup", "create", "--incremental")
    leave_to_patches(shard, "INSERT INTO notes VALUES ('patched after')", "n2", "n3")
    with psycopg.connect(shard.conninfo()) as unfinished:
        unfinished.execute("UPDATE accounts SET owner = 'never committed' WHERE id = 500")
        unfinished.execute("UPDATE accounts SET rate = -1 WHERE id = 502")
        unfinished.execute("SELECT FROM accounts WHERE id = 502 FOR UPDATE")  # A lock above its own change.
        shard.sql(ACCOUNTS.format(601, 650))
        shard.sql("UPDATE receipts SET body = body || 'amended'")
        expected["end"] = answers(shard.conninfo(), QUERIES)
        shard.await_archive()
        shard.kill("n2", "n3")
        unfinished.close()
    return expected


def main(version: str) -> None:
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as scratch:
        shard = LocalShard(Path(scratch) / "shard")
        try:
            shard.up(settings=["cache_size=16MiB", "redo_time=5s", *made_up_secrets(Path(scratch))])
            (shard.dir / "expected.json").write_text(json.dumps(play(shard)))
        finally:
            shard.down()
        pack(shard.dir, (*NODES, "repo", "expected.json"), STORED / f"version-{version}.tar.xz")


if __name__ == "__main__":
    main(sys.argv[1])
