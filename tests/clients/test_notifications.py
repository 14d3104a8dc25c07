"""LISTEN as drivers see it. tests/sql/notification_test.cpp has what is sent, and in which order."""

import select

import psycopg
import pytest
from harness import connect, eventually

# Far more than a socket holds.
FLOOD = "SELECT count(pg_notify('jobs', lpad(n::text, 7000))) FROM generate_series(1, 4000) n"


def receive(listener):
    while not (notification := listener.pgconn.notifies()):
        assert select.select([listener], [], [], 60)[0]
        listener.pgconn.consume_input()
    return notification


def test_an_idle_listener_is_told_and_one_in_a_transaction_afterwards(steady_shard):
    conninfo = steady_shard.conninfo()
    with connect(conninfo, autocommit=True) as listener, connect(conninfo, autocommit=True) as sender:
        heard = []
        listener.add_notify_handler(lambda notification: heard.append(notification.payload))
        listener.execute("LISTEN jobs")
        sender.execute("NOTIFY jobs, 'first'")
        assert receive(listener) == (b"jobs", sender.info.backend_pid, b"first")

        listener.execute("BEGIN")
        sender.execute("NOTIFY jobs, 'second'")
        listener.execute("NOTIFY jobs, 'own'")
        assert heard == []
        listener.execute("COMMIT")
        assert heard == ["second", "own"]

        # Its requests cross the notifications.
        sender.execute(FLOOD)
        assert listener.execute("SELECT 1").fetchone() == (1,)
        assert list(map(int, heard[2:])) == list(range(1, 4001))

    standby = eventually("a standby", steady_shard.standbys)[0]
    for statement in ("LISTEN jobs", "NOTIFY jobs"):
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            steady_shard.sql(statement, node=standby)


def test_a_listener_that_does_not_read_is_closed_without_a_gap(lone_node):
    with connect(lone_node.conninfo(), autocommit=True) as listener:
        listener.execute("LISTEN jobs")
        lone_node.sql(FLOOD)
        while lone_node.sql("SELECT pg_notification_queue_usage()") != [(0,)]:
            lone_node.sql(FLOOD)
        numbers = []
        with pytest.raises(psycopg.OperationalError):
            numbers.extend(iter(lambda: int(receive(listener).extra), None))
        assert numbers == list(range(1, len(numbers) + 1))
