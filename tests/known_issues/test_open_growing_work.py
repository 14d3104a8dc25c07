"""Open bugs in which sessions take memory or processor time without a bound."""

import contextlib
import re
from pathlib import Path

import psycopg
from harness import connect
from known_issues import known_issue, shows_the_bug


def most_memory_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.pid('n1')}/status").read_text())[1]) // 1024


def ticks_of(node, session, statement):
    def ticks():
        user, system = Path(f"/proc/{node.pid('n1')}/stat").read_text().rsplit(")")[1].split()[11:13]
        return int(user) + int(system)

    before = ticks()
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        session.execute(statement)
    return ticks() - before + 1


@known_issue("a change loads the whole catalog for each partition that is partitioned itself")
def test_the_work_of_a_new_column_is_linear_in_partitioned_partitions(lone_node):
    def ticks_for(count):
        table = f"by_{count}"
        with connect(lone_node.conninfo(), autocommit=True) as session:
            session.execute(f"CREATE TABLE {table} (day int, n int) PARTITION BY LIST (day)")
            for day in range(count):
                session.execute(f"""CREATE TABLE {table}_{day} PARTITION OF {table} FOR VALUES IN ({day})
                    PARTITION BY LIST (n)""")
            return ticks_of(lone_node, session, f"ALTER TABLE {table} ADD COLUMN memo text")

    few, many = ticks_for(60), ticks_for(480)
    with shows_the_bug():
        assert many / 480 <= 2 * few / 60


@known_issue("a cast to jsonb does not look for a cancel")
def test_a_timeout_ends_a_cast_to_jsonb(lone_node):
    cast = "SELECT ('[' || repeat('1.5,', 3000000) || '1]')::jsonb IS NULL"
    with connect(lone_node.conninfo(), autocommit=True) as session:
        whole = ticks_of(lone_node, session, cast)
        session.execute(f"SET statement_timeout = {3 * whole}")  # A tick is 10 ms.
        cut_short = ticks_of(lone_node, session, cast)
    with shows_the_bug():
        assert cut_short <= whole * 2 / 3


@known_issue("no budget counts the catalog of an open transaction")
def test_open_transactions_stay_within_query_memory(new_shard):
    node = new_shard().up(standbys=0, settings=["query_memory=64MiB"])
    columns = ", ".join(f"attribute_{n} text" for n in range(100))
    with connect(node.conninfo(), autocommit=True) as session:
        for day in range(300):
            session.execute(f"CREATE TABLE entries_{day} ({columns})")
    before, conninfo = most_memory_mib(node), node.conninfo()
    with contextlib.ExitStack() as pool, contextlib.suppress(psycopg.errors.OutOfMemory):
        for _ in range(300):
            pool.enter_context(contextlib.closing(connect(conninfo))).execute("CREATE TEMP TABLE due (n int)")
    with shows_the_bug():
        assert most_memory_mib(node) - before <= 3 * 64
