"""Open bugs in which sessions take memory, space or processor time without a bound."""

import contextlib
import re
import select
from pathlib import Path

import psycopg
import pytest
from harness import connect
from known_issues import known_issue, shows_the_bug

BUDGET_MIB = 64
ALLOWED_MIB = 3 * BUDGET_MIB  # With the cache, and as much slack.


@pytest.fixture
def small_node(new_shard):
    return new_shard().up(standbys=0, settings=[f"query_memory={BUDGET_MIB}MiB"])


def most_memory_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid('n1')}/status").read_text())[1]) // 1024


def processor_ticks(node):
    user, system = Path(f"/proc/{node.pid('n1')}/stat").read_text().rsplit(")")[1].split()[11:13]
    return int(user) + int(system)


def create_partitioned(node, table, partitions):
    columns = ", ".join(f"attribute_{n} text" for n in range(20))
    with connect(node.conninfo(), autocommit=True) as session:
        session.execute(f"CREATE TABLE {table} (day int PRIMARY KEY, {columns}) PARTITION BY LIST (day)")
        for day in range(partitions):
            session.execute(f"CREATE TABLE {table}_{day} PARTITION OF {table} FOR VALUES IN ({day})")


@known_issue("an idle session keeps a catalog of its own, which no budget counts")
def test_idle_sessions_stay_within_query_memory(small_node):
    create_partitioned(small_node, "entries", 300)
    before, conninfo = most_memory_mib(small_node), small_node.conninfo()
    with contextlib.ExitStack() as pool, contextlib.suppress(psycopg.errors.OutOfMemory):
        for _ in range(300):
            session = pool.enter_context(connect(conninfo, autocommit=True))
            session.execute("CREATE TEMP TABLE due ON COMMIT DROP AS SELECT day FROM entries WHERE day = 5")
    with shows_the_bug():
        assert most_memory_mib(small_node) - before <= ALLOWED_MIB


@known_issue("ADD COLUMN loads the whole catalog again for each partition")
def test_the_work_of_a_new_column_is_linear_in_the_partitions(lone_node):
    def ticks_for(partitions):
        create_partitioned(lone_node, f"by_{partitions}", partitions)
        before = processor_ticks(lone_node)
        lone_node.sql(f"ALTER TABLE by_{partitions} ADD COLUMN memo text")
        return processor_ticks(lone_node) - before + 1

    few, many = ticks_for(75), ticks_for(450)
    with shows_the_bug():
        assert many / 450 <= 2 * few / 75


@known_issue("nothing stops the binding of a deeply nested ROW((c).*)")
def test_a_timeout_ends_a_query_of_nested_stars(lone_node):
    fields, value = ", ".join(f"f{n} int" for n in range(40)), "c"
    lone_node.sql(f"CREATE TYPE wide AS ({fields}); CREATE TABLE t (c wide)")
    for _ in range(7):
        value = f"ROW(({value}).*)::wide"
    with contextlib.closing(connect(lone_node.conninfo(), autocommit=True)) as session:
        session.execute("SET statement_timeout = '100ms'")
        session.pgconn.send_query(f"SELECT {value} FROM t".encode())
        answered, _, _ = select.select([session], [], [], 3)
        lone_node.kill("n1")  # A clean stop would wait for the query.
    with shows_the_bug():
        assert answered
