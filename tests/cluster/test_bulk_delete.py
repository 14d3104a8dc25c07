"""A DELETE long enough for helper threads to read ahead, while others write the same rows."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import connect, eventually, sql

ROWS = 60_000
WRITERS = 4
LARGE = "repeat(md5(id::text), 400)"
SETUP = f"""
    CREATE TABLE t (id int PRIMARY KEY, origin int, doomed int, tag text, note text, pad text);
    INSERT INTO t SELECT id, id, least(id % 5, 1), md5(id::text), nullif(id % 7, 0)::text,
                         CASE WHEN id % 200 = 1 THEN {LARGE} ELSE repeat('p', 300) END
        FROM generate_series(0, {ROWS - 1}) id;
    CREATE INDEX ON t (doomed, tag);
    CREATE UNIQUE INDEX ON t (origin);
    CREATE INDEX ON t (note) WHERE doomed = 1;
    CREATE INDEX ON t (tag) WHERE length(pad) > 1000"""
# Each condition that an index serves, and the same in a form that none does.
INDEXED = {
    "doomed >= 0": "true",
    "origin >= 0": "true",
    "note >= '' AND doomed = 1": "note || '' >= '' AND doomed + 0 = 1",
    "tag >= '' AND length(pad) > 1000": "length(pad) + 0 > 1000",
}
DELETES = {
    "scan": "DELETE FROM t WHERE doomed + 0 = 1",
    "large values": "DELETE FROM t WHERE doomed + 0 = 1 AND pad LIKE '%' AND now() IS NOT NULL",
    "index": "DELETE FROM t WHERE doomed = 1",
    "key range": "DELETE FROM t WHERE id >= 0 AND doomed + 0 = 1",
    "subquery": "DELETE FROM t WHERE doomed + 0 = (SELECT max(doomed) FROM t)",
    "using": "DELETE FROM t USING t u WHERE u.origin = t.origin AND t.doomed + 0 = 1",
}
# Each change, and whether it leaves the row doomed, safe or gone.
CHANGES = [
    ("UPDATE t SET tag = tag || 'x', note = 'touched'", "doomed"),
    (f"UPDATE t SET pad = {LARGE} || 'x'", "doomed"),
    ("UPDATE t SET pad = 'short', note = NULL", "doomed"),
    (f"UPDATE t SET id = id + {ROWS}", "doomed"),
    ("SELECT FROM t", "doomed"),
    ("UPDATE t SET doomed = 0", "safe"),
    (f"UPDATE t SET doomed = 0, id = id + {ROWS}, pad = {LARGE}", "safe"),
    ("DELETE FROM t", "gone"),
]


@pytest.fixture
def shard(new_shard):
    """The table is larger than its cache."""
    return new_shard().up(standbys=0, settings=["cache_size=16MiB"])


@pytest.fixture
def conninfo(shard):
    shard.sql(SETUP)
    shard.sql("ALTER ROLE CURRENT_USER SET enable_seqscan = off")  # Wherever an index serves, it is meant.
    return shard.conninfo()


def first_fates():
    return {origin: "doomed" if origin % 5 else "safe" for origin in range(ROWS)}


def having(fates, *wanted):
    return [origin for origin, fate in fates.items() if fate in wanted]


def check_rows(connection, origins):
    assert sorted(row[0] for row in connection.execute("SELECT origin FROM t")) == origins
    connection.execute("SET enable_seqscan = off")
    for conditions in INDEXED.items():
        by_index, by_scan = (
            connection.execute(f"SELECT count(*), sum(id), max(tag) FROM t WHERE {each}").fetchone()
            for each in conditions
        )
        assert by_index == by_scan, conditions


class Writers:
    """Change doomed rows one at a time, and note in `fates` what they commit."""

    def __init__(self, conninfo, fates, changes):
        self.conninfo, self.fates, self.changes = conninfo, fates, changes
        self.stopping = threading.Event()
        self.commits = 0

    def __enter__(self):
        self.pool = ThreadPoolExecutor(WRITERS)
        self.runs = [self.pool.submit(self.write, number) for number in range(WRITERS)]
        eventually("the writers commit", lambda: self.commits >= 50)

    def __exit__(self, *_):
        self.stopping.set()
        self.pool.shutdown()
        for run in self.runs:
            run.result()

    def write(self, number):
        dice = random.Random(number)
        # Late rows, so that the writers are seldom stuck behind the DELETE.
        mine = range(ROWS // 2 + number, ROWS, WRITERS)
        with connect(self.conninfo) as connection:
            while not self.stopping.is_set():
                origin = dice.choice(mine)
                if self.fates[origin] != "doomed":
                    continue
                change, fate = dice.choice(self.changes)
                lock = " FOR UPDATE" if change.startswith("SELECT") else ""
                found = connection.execute(f"{change} WHERE origin = {origin}{lock}").rowcount
                if found and dice.random() < 0.7:
                    connection.commit()
                    self.fates[origin] = fate
                    self.commits += 1
                else:
                    connection.rollback()


@pytest.mark.parametrize("delete", DELETES.values(), ids=DELETES)
def test_read_committed_deletes_the_rows_whose_newest_version_qualifies(conninfo, delete):
    fates = first_fates()
    with connect(conninfo) as connection:
        with Writers(conninfo, fates, CHANGES):
            deleted = connection.execute(delete).rowcount
            connection.commit()
        assert deleted == len(having(fates, "doomed"))
        check_rows(connection, having(fates, "safe"))


@pytest.mark.parametrize("delete", [DELETES["large values"], DELETES["index"]], ids=["scan", "index"])
def test_repeatable_read_sees_its_own_writes_and_none_that_came_later(conninfo, delete):
    fates = first_fates()
    with connect(conninfo) as connection, connect(conninfo, autocommit=True) as other:
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        connection.execute(f"UPDATE t SET doomed = 1 - doomed, pad = {LARGE} WHERE id % 301 = 0")
        fates |= {origin: "safe" if origin % 5 else "doomed" for origin in range(0, ROWS, 301)}
        other.execute("UPDATE t SET doomed = 1, pad = '' WHERE doomed = 0 AND id % 301 <> 0")
        other.execute("SELECT count(*) FROM (SELECT FROM t WHERE id % 301 = 1 FOR UPDATE) s")
        connection.execute("SAVEPOINT s; UPDATE t SET doomed = 0 WHERE doomed = 1 AND id % 3 = 0")
        for _ in range(2):
            connection.execute("ROLLBACK TO s")
            assert connection.execute(delete).rowcount == len(having(fates, "doomed"))
            check_rows(connection, having(fates, "safe"))
        connection.execute("ROLLBACK TO s")
        other.execute("UPDATE t SET note = 'late' WHERE id = 50001")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(delete)
        connection.rollback()
        check_rows(connection, list(fates))


@pytest.mark.parametrize("condition", ["doomed + 0 = 1", "doomed = 1"], ids=["scan", "index"])
def test_one_that_fails_midway_leaves_every_row(conninfo, condition):
    fates = first_fates()
    delete = f"DELETE FROM t WHERE {condition}"
    running = "SELECT true FROM pg_stat_activity WHERE state = 'active' AND query = %s"

    # Not by `statement_timeout`, which also ends a session whose error waits that long for the log.
    def cancel_after(seconds):
        with ThreadPoolExecutor() as pool:
            deletion = pool.submit(connection.execute, delete)
            eventually("it runs", lambda: deletion.done() or sql(conninfo, running, [delete]))
            time.sleep(seconds)
            connection.cancel()
            deletion.result()

    with connect(conninfo) as connection, connect(conninfo) as holder:

        @contextlib.contextmanager
        def undone_after(error):
            connection.execute("SAVEPOINT s")
            with pytest.raises(error):
                yield
            connection.execute("ROLLBACK TO s")

        with Writers(conninfo, fates, CHANGES):
            with undone_after(psycopg.errors.DivisionByZero):
                connection.execute(f"{delete} AND 1 / (origin - 29001) < 5")
            holder.execute("SELECT FROM t WHERE id = 29001 FOR UPDATE")
            with undone_after(psycopg.errors.LockNotAvailable):
                connection.execute(f"SET LOCAL lock_timeout = 50; {delete} AND origin < {ROWS // 2}")
            for seconds in (0, 0.9):
                with undone_after(psycopg.errors.QueryCanceled):
                    cancel_after(seconds)
            connection.commit()
        check_rows(connection, having(fates, "safe", "doomed"))


def test_rows_that_came_to_qualify_during_its_wait_stay(shard, conninfo):
    gate = 20_001
    late = f"id > {gate} AND id % 10"
    with connect(conninfo) as holder, connect(conninfo) as connection, ThreadPoolExecutor() as pool:
        holder.execute(f"SELECT FROM t WHERE id = {gate} FOR UPDATE")
        deletion = pool.submit(connection.execute, DELETES["scan"])
        eventually("it waits", lambda: any(s["waiting_for_lock"] for s in shard.json("sessions", "list")))
        holder.execute(f"""
            UPDATE t SET doomed = 1 WHERE {late} = 0;
            UPDATE t SET tag = 'new', note = 'new' WHERE {late} = 1;
            DELETE FROM t WHERE {late} = 2;
            INSERT INTO t SELECT id, id, 1, md5(id::text), 'again', 'p'
                FROM generate_series(0, {ROWS + 999}) id WHERE {late} = 2""")
        holder.commit()
        reborn = [origin for origin in range(gate, ROWS + 1000) if origin % 10 == 2]
        fates = first_fates() | dict.fromkeys(reborn, "safe")
        assert deletion.result().rowcount == len(having(fates, "doomed"))
        check_rows(connection, having(fates, "safe"))
