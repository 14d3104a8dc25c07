"""Drivers that keep prepared statements go on rightly after a migration."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import STEADY, connect, skip_without
from messages import FLUSH, SYNC, Wire, bind, describe, execute, parse
from psycopg.conninfo import conninfo_to_dict


def test_asyncpg_prepares_again_when_a_result_has_changed(lone_node):
    try:
        import asyncpg
    except ImportError:
        skip_without("asyncpg")
    lone_node.sql("CREATE TABLE t (id int PRIMARY KEY, balance int); INSERT INTO t VALUES (1, 20)")
    login = conninfo_to_dict(lone_node.conninfo())

    async def read_through_migrations():
        link = await asyncpg.connect(**{key: login[key] for key in ("host", "port", "user", "passfile")})
        seen = []
        for migration in (
            "ALTER id SET NOT NULL",
            "ADD credit int DEFAULT 5000",
            "DROP balance, ADD balance int",
        ):
            lone_node.sql(f"ALTER TABLE t {migration}")
            seen.append(dict(await link.fetchrow("SELECT * FROM t")))
        await link.close()
        return seen

    assert asyncio.run(read_through_migrations()) == [
        {"id": 1, "balance": 20},
        {"id": 1, "balance": 20, "credit": 5000},
        {"id": 1, "credit": 5000, "balance": None},
    ]


@pytest.mark.parametrize(("columns", "names"), [("*", [b"id", b"due", b"note"]), ("id", [b"id"])])
def test_a_standby_that_replays_a_migration_between_parse_and_bind_uses_the_new_table(
    new_shard, columns, names
):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql("CREATE TABLE t (id int, due timestamp); INSERT INTO t VALUES (1, '2024-03-04 05:30')")
    shard.await_replay()
    with Wire(shard.conninfo("n2")) as reader:
        reader.ask(parse("", f"SELECT {columns} FROM t WHERE due = $1") + FLUSH, until="1")
        shard.sql("ALTER TABLE t ALTER due TYPE timestamptz, ADD note text")
        shard.await_replay()
        replies = dict(
            reader.ask(bind("", "", "2024-03-04 10:30+05") + describe("P", "") + execute("") + SYNC)
        )
    assert replies.get("C") == "SELECT 1", replies
    assert [name for name, _ in replies["T"]] == names


def test_a_described_query_on_a_standby_outlasts_migrations(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
    shard.await_replay()
    standby, done = shard.conninfo("n2"), threading.Event()
    request = parse("", "SELECT * FROM t WHERE id = $1") + describe("S", "") + bind("", "", "1") + execute("")

    def read():
        with Wire(standby) as reader:
            while not done.is_set():
                replies = dict(reader.ask(request + SYNC))
                assert replies.get("C") == "SELECT 1", replies
                assert int.from_bytes(replies["D"][:2], "big") == len(replies["T"])

    with ThreadPoolExecutor() as pool, connect(shard.conninfo(), autocommit=True) as migration:
        readers = [pool.submit(read) for _ in range(2)]
        try:
            for _ in range(100):
                migration.execute("ALTER TABLE t ADD note text")
                migration.execute("ALTER TABLE t DROP note")
        finally:
            done.set()
        for reader in readers:
            reader.result()
