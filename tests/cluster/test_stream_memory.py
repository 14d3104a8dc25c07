"""Consumers of changes share `query_memory`, and take turns at what does not fit."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from consumers import OPTIONS, inserted_ids, next_message, replication
from harness import PATIENCE_S, STEADY, eventually

from bench.tools import peak_memory

BUDGET_MIB = 64
ALLOWED_MIB = 3 * BUDGET_MIB  # With the cache, and as much slack.


@pytest.fixture
def node(new_shard):
    shard = new_shard().up(standbys=0, settings=[STEADY, f"query_memory={BUDGET_MIB}MiB"])
    shard.sql("""CREATE TABLE claims (id int PRIMARY KEY, body text); CREATE TABLE payments (id int);
        CREATE PUBLICATION feed FOR ALL TABLES; CREATE PUBLICATION paid FOR TABLE payments""")
    return shard


@pytest.fixture
def consumer(node):
    """Starts one on a new slot."""
    with contextlib.ExitStack() as stack:

        def start(slot, publication="feed"):
            node.sql(f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')")
            cursor = stack.enter_context(replication(node.conninfo(), options="-c wal_sender_timeout=0"))
            cursor.start_replication(slot, options=OPTIONS | {"publication_names": publication})
            return cursor

        yield start


def ids_of_next_commit(cursor):
    """It makes no pause, since a large row comes in many pieces."""
    messages, deadline = [b""], time.monotonic() + PATIENCE_S
    while messages[-1][:1] != b"C":
        assert time.monotonic() < deadline, "no commit arrives"
        if message := next_message(cursor):
            messages.append(message.payload)
    return inserted_ids(messages)


def growth_mib(node, cursors, statement):
    """Until each has read the row."""
    before = peak_memory(node.pid("n1"))
    node.sql(statement)
    with ThreadPoolExecutor(len(cursors)) as pool:
        assert list(pool.map(ids_of_next_commit, cursors)) == [[1]] * len(cursors)
    return (peak_memory(node.pid("n1")) - before) >> 20


def test_consumers_of_a_large_row_stay_within_query_memory(node, consumer):
    cursors = [consumer(f"slot_{n}") for n in range(10)]
    assert growth_mib(node, cursors, "INSERT INTO claims VALUES (1, repeat('x', 8000000))") <= ALLOWED_MIB


def test_so_do_those_of_a_small_row_whose_text_is_long(node, consumer):
    columns = 900
    node.sql(f"CREATE TABLE powers (id int, {', '.join(f'p{n} numeric' for n in range(columns))})")
    cursors = [consumer(f"slot_{n}") for n in range(10)]
    assert growth_mib(node, cursors, f"INSERT INTO powers VALUES (1{', 1e-16000' * columns})") <= ALLOWED_MIB


def test_consumers_that_stall_at_a_large_row_hold_up_no_small_ones_and_can_be_ended(node, consumer):
    stalled = [consumer(f"stalled_{n}") for n in range(3)]
    of_payments = consumer("of_payments", "paid")
    node.sql("INSERT INTO claims VALUES (1, repeat('x', 12000000)); INSERT INTO payments VALUES (2)")
    assert ids_of_next_commit(of_payments) == [2]
    others = "FROM pg_replication_slots WHERE slot_name IN ('stalled_1', 'stalled_2')"
    for cursor in stalled[1:]:
        cursor.connection.close()
    eventually("their slots are free", lambda: node.sql(f"SELECT bool_or(active) {others}") == [(False,)])
    assert ids_of_next_commit(stalled[0]) == [1, 2]
