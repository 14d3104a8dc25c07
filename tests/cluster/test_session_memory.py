"""Idle sessions stay within query_memory, and valid statements do not run out of it."""

import contextlib
import re
from pathlib import Path

import psycopg
import pytest
from harness import connect

BUDGET_MIB = 64
ALLOWED_MIB = 3 * BUDGET_MIB  # With the cache, and as much slack.


@pytest.fixture
def small_node(new_shard):
    return new_shard().up(standbys=0, settings=[f"query_memory={BUDGET_MIB}MiB"])


@pytest.fixture
def session(small_node):
    with connect(small_node.conninfo(), autocommit=True) as opened:
        yield opened


def most_memory_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid('n1')}/status").read_text())[1]) // 1024


def create_entries(session, columns, partitions):
    session.execute(f"CREATE TABLE entries ({columns}) PARTITION BY LIST (day)")
    for day in range(partitions):
        session.execute(f"CREATE TABLE entries_{day} PARTITION OF entries FOR VALUES IN ({day})")


def test_idle_sessions_stay_within_query_memory(small_node, session):
    attributes = ", ".join(f"attribute_{n} text" for n in range(20))
    create_entries(session, f"day int PRIMARY KEY, {attributes}", 300)
    before, conninfo = most_memory_mib(small_node), small_node.conninfo()
    with contextlib.ExitStack() as pool:
        for _ in range(300):
            idle = pool.enter_context(connect(conninfo, autocommit=True))
            idle.execute("CREATE TEMP TABLE due ON COMMIT DROP AS SELECT day FROM entries WHERE day = 5")
    assert most_memory_mib(small_node) - before <= ALLOWED_MIB


def test_open_transactions_stay_within_query_memory(small_node, session):
    columns = ", ".join(f"attribute_{n} text" for n in range(100))
    for day in range(300):
        session.execute(f"CREATE TABLE entries_{day} ({columns})")
    before, conninfo = most_memory_mib(small_node), small_node.conninfo()
    with contextlib.ExitStack() as pool:
        with contextlib.suppress(psycopg.errors.OutOfMemory):
            for _ in range(300):
                opened = pool.enter_context(contextlib.closing(connect(conninfo)))
                opened.execute("CREATE TEMP TABLE due (n int)")
        session.execute("INSERT INTO entries_0 DEFAULT VALUES")
    assert most_memory_mib(small_node) - before <= ALLOWED_MIB


def test_deferred_checks_of_updated_rows_keep_no_memory(session):
    key = "int REFERENCES accounts INITIALLY DEFERRED"
    session.execute(f"""CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE entries (id int PRIMARY KEY, payer {key}, payee {key}, posted bool);
        CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER balances AFTER INSERT ON entries INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION balanced()""")
    session.execute(
        "INSERT INTO entries SELECT generate_series(1, 200000), 1, 1; UPDATE entries SET posted = true"
    )
    assert session.execute("SELECT count(*) FROM entries WHERE posted").fetchall() == [(200000,)]


def test_a_set_clause_keeps_no_memory(session):
    clause = "SET search_path = public, pg_temp"
    session.execute(f"""
        CREATE FUNCTION fee(n int) RETURNS int LANGUAGE plpgsql {clause} AS 'BEGIN RETURN 1; END';
        CREATE FUNCTION fees() RETURNS bigint LANGUAGE sql {clause}
            AS 'SELECT sum(fee(n)) FROM generate_series(1, 600000) n'""")
    assert session.execute("SELECT fees()").fetchone() == (600000,)


def test_writes_to_many_partitions_fit_their_memory(session):
    create_entries(session, "id bigint, day int, memo text, PRIMARY KEY (id, day)", 200)
    session.execute("CREATE INDEX ON entries (memo)")
    rows = "SELECT n, n % 200, lpad(n::text, 30) FROM generate_series(1, 800000) n"
    assert session.execute(f"INSERT INTO entries {rows}").rowcount == 800000
    # Each of these fails if the index lacks an entry.
    assert session.execute("UPDATE entries SET memo = memo || '.' WHERE id <= 200000").rowcount == 200000
    assert session.execute("DELETE FROM entries WHERE id <= 300000").rowcount == 300000
