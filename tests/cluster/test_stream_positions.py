"""A consumer gets each published change once, however slow it is and wherever it resumes."""

import struct

import psycopg
import pytest
from consumers import OPTIONS, next_message, read_transaction, replication
from harness import STEADY, connect, eventually, position
from test_slots import PUBLISHED, create_slot, first_transaction, of_slot, once_free, pay, refusal

PARTITIONED = """CREATE TABLE t (id int PRIMARY KEY, v int) PARTITION BY RANGE (id);
    CREATE TABLE rest PARTITION OF t DEFAULT; CREATE PUBLICATION feed FOR ALL TABLES"""


def first_messages(shard, publications="feed"):
    messages = []
    with replication(shard.conninfo()) as cursor:
        cursor.start_replication("s", options={**OPTIONS, "publication_names": publications})
        while not messages or messages[-1][:1] != b"C":
            messages.append(eventually("a message", lambda: next_message(cursor)).payload)
    return messages


def kinds(messages):
    return "".join(chr(message[0]) for message in messages)


def await_confirmed(shard, lsn, node=None):
    question = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots"
    eventually("the slot has moved", lambda: position(shard.sql(question, node=node)[0][0]) >= lsn)


def test_an_action_of_a_lower_publication_is_sent_under_the_roots_name(lone_node):
    lone_node.sql(PARTITIONED)
    narrow = "WHERE (id > 1) WITH (publish = 'insert', publish_via_partition_root)"
    lone_node.sql(f"CREATE PUBLICATION top FOR TABLE t {narrow}")
    create_slot(lone_node)
    lone_node.sql("INSERT INTO t VALUES (1, 0), (2, 0); UPDATE t SET v = 5; DELETE FROM t")
    assert kinds(first_messages(lone_node, "feed,top")) == "BRRIUUDDC"


def test_an_unlogged_partition_is_not_published(lone_node):
    lone_node.sql(f"{PARTITIONED}; CREATE UNLOGGED TABLE scratch PARTITION OF t FOR VALUES FROM (0) TO (9)")
    create_slot(lone_node)
    lone_node.sql("INSERT INTO t VALUES (1, 0), (11, 0)")
    assert kinds(first_messages(lone_node)) == "BRIC"
    assert lone_node.sql("SELECT tablename FROM pg_publication_tables") == [("rest",)]


def test_a_commit_is_sent_only_up_to_its_own_position(lone_node):
    lone_node.sql(PUBLISHED)
    create_slot(lone_node)
    for name in ("at", "past"):
        create_slot(lone_node, name)
    for number in (1, 2):
        pay(lone_node, number)
    (commit,) = struct.unpack_from("!Q", first_messages(lone_node)[0], 1)
    assert first_transaction(lone_node.conninfo(), "at", commit) == [1]
    assert first_transaction(lone_node.conninfo(), "past", commit + 1) == [2]


def test_a_first_copy_cannot_read_the_past(new_shard):
    shard = new_shard().up(standbys=0, settings=[STEADY, "history_window=1h"])
    shard.sql(PUBLISHED)
    with replication(shard.conninfo()) as cursor:
        cursor.execute("SET tideline.as_of = %s", shard.sql("SELECT pg_current_wal_lsn()::text")[0])
        cursor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        command = "CREATE_REPLICATION_SLOT s LOGICAL pgoutput (SNAPSHOT 'use')"
        assert refusal(lambda: cursor.execute(command)) == "0A000"


def test_a_confirmation_of_the_named_position_is_stored(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    create_slot(shard)
    pay(shard, 1)
    shard.await_replay()
    paid_at = position(shard.sql("SELECT pg_current_wal_lsn()::text")[0][0])
    with replication(shard.conninfo()) as cursor:
        cursor.start_replication("s", start_lsn=paid_at, options=OPTIONS)
        cursor.send_feedback(flush_lsn=paid_at, force=True)
        await_confirmed(shard, paid_at, node="n2")


@pytest.mark.parametrize("timeout", ["0", "10min"])
def test_confirmations_are_heard_while_the_connection_is_full(steady_shard, timeout):
    shard = steady_shard
    shard.sql(f"{PUBLISHED}; ALTER PUBLICATION feed ADD TABLE receipts")
    create_slot(shard)
    for number in (1, 2, 3):
        pay(shard, number)
    shard.sql("INSERT INTO receipts VALUES (repeat('x', 8000000)::bytea)")
    with replication(shard.conninfo(), options=f"-c wal_sender_timeout={timeout}") as cursor:
        cursor.start_replication("s", options=OPTIONS)
        first, second, _ = (read_transaction(cursor)[1] for _ in range(3))
        for _ in ("Begin", "Relation"):  # These leave with the large row, which the socket cannot hold.
            eventually("a message", lambda: next_message(cursor))
        cursor.send_feedback(flush_lsn=first, force=True)
        await_confirmed(shard, first)
        cursor.send_feedback(flush_lsn=second, force=True)
        shard.sql("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
        eventually("the slot is free", lambda: not of_slot(shard, "active"))
    assert first_transaction(shard.conninfo()) == [3]


def test_confirmations_are_stored_while_writes_are_refused(new_shard):
    shard = new_shard().up(settings=[STEADY, "log_limit=128MiB"])
    shard.sql(PUBLISHED)
    create_slot(shard)
    for number in (1, 2):
        pay(shard, number)
    shard.run("cluster", "stop", "n3")
    with pytest.raises(psycopg.errors.DiskFull), connect(shard.conninfo(), autocommit=True) as connection:
        for _ in range(100):
            connection.execute("INSERT INTO receipts VALUES (repeat('x', 4000000)::bytea)")
    with replication(shard.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        paid_at = read_transaction(cursor)[1]
        cursor.send_feedback(flush_lsn=paid_at, force=True)
        await_confirmed(shard, paid_at, node="n2")
    assert once_free(shard.conninfo("n2")) == [2]
