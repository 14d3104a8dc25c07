"""What a request finds when its session has moved in the middle of it, or just before."""

import contextlib
import threading

import psycopg
import pytest
from gateways import Cutter, own_gateway
from harness import eventually, sql
from messages import FLUSH, SYNC, Wire, bind, describe, execute, one_shot, parse, query
from psycopg.conninfo import conninfo_to_dict, make_conninfo


@pytest.fixture
def cutter(lone_node):
    with Cutter(conninfo_to_dict(lone_node.conninfo())["port"]) as cutter:
        yield cutter


@pytest.fixture
def conninfo(cutter, lone_node, spawn, folder):
    return own_gateway(spawn, folder, lone_node.conninfo(), cutter.port)[1]


@contextlib.contextmanager
def holding_lock(node):
    with psycopg.connect(node.conninfo()) as holder:
        holder.execute("SELECT pg_advisory_xact_lock(1)")
        yield


@pytest.mark.parametrize("request_for_rows", [execute("rows", 1), describe("P", "rows")], ids=["E", "D"])
def test_a_portal_that_was_lost_with_its_transaction_gives_40001(request_for_rows, cutter, conninfo):
    with Wire(conninfo) as wire:
        wire.ask(query("BEGIN"))
        wire.ask(parse("", "SELECT generate_series(1, 9)") + bind("rows", "") + execute("rows", 1) + SYNC)
        cutter.cut_all()
        assert wire.ask(request_for_rows + SYNC) == [("E", "40001"), ("Z", "E")]
        assert wire.ask(query("ROLLBACK")) == [("C", "ROLLBACK"), ("Z", "I")]
        assert wire.ask(request_for_rows + SYNC) == [("E", "34000"), ("Z", "I")]


def test_a_commit_that_was_bound_ends_its_lost_block(cutter, conninfo, lone_node):
    sql(
        conninfo,
        """CREATE TABLE t (a int);
        CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER waits AFTER INSERT ON t INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION wait()""",
    )
    with Wire(conninfo) as wire, holding_lock(lone_node):
        # The Bind's answer leaves with that of the query, once the commit has waited for a while.
        wire.ask(query("BEGIN; INSERT INTO t VALUES (1)") + one_shot("COMMIT") + SYNC)
        cutter.cut_all()
        assert wire.read()[-2:] == [("E", "40001"), ("Z", "I")]
    assert sql(conninfo, "TABLE t") == []


def test_a_query_that_is_sent_again_starts_from_the_same_state(cutter, conninfo, lone_node):
    sql(conninfo, "CREATE TABLE t (parent int); CREATE SEQUENCE parents START 700; CREATE SEQUENCE children")
    add_child = """DO $$ DECLARE parent int := lastval(); BEGIN
      PERFORM nextval('children'); PERFORM pg_advisory_xact_lock(1); INSERT INTO t VALUES (parent); END $$"""
    with Wire(conninfo) as wire:
        with holding_lock(lone_node):
            # The first answer leaves while the second query waits.
            wire.ask(query("SELECT nextval('parents')") + query(add_child))
            cutter.cut_all()
            again = f"SELECT 1 FROM pg_locks WHERE NOT granted AND pid <> {wire.pid}"
            eventually("its second run waits", lambda: lone_node.sql(again))
        assert wire.read() == [("C", "DO"), ("Z", "I")]
    assert sql(conninfo, "TABLE t") == [(700,)]


def test_no_receipt_holds_a_password(conninfo, lone_node):
    def is_logged(text):
        return any(text.encode() in file.read_bytes() for file in (lone_node.dir / "n1/log").glob("*.log"))

    # A record has only the bytes that differ from the session's last receipt, so each needs a new session.
    for requests in (
        one_shot("CREATE USER one PASSWORD 'dummy-Xq7'"),
        one_shot("DO $$ BEGIN CREATE USER two PASSWORD 'dummy-Xq7'; END $$"),
        one_shot("ALTER USER one PASSWORD 'dummy-Xq7'") + FLUSH + one_shot("SELECT 1"),
        one_shot("SELECT pg_current_xact_id() -- other-Zk3"),
    ):
        with Wire(conninfo) as wire:
            assert "E" not in dict(wire.ask(requests + SYNC))
    assert is_logged("other-Zk3") and not is_logged("dummy-Xq7")


def test_nothing_commits_behind_a_begin_that_is_suspected(cutter, conninfo, lone_node):
    sql(conninfo, "CREATE TABLE t (a text)")
    with Wire(conninfo) as wire:
        with holding_lock(lone_node):
            cutter.cut_at(range(1, 20, 2))  # Ten links break at the answer to BEGIN.
            pay = one_shot("INSERT INTO t VALUES (pg_advisory_xact_lock(1)::text)") + SYNC
            assert wire.ask(query("BEGIN") + pay) == [("E", "40001"), ("Z", "I")]
        assert wire.read() == [("E", "40001"), ("Z", "I")]
        assert wire.ask(query("TABLE t"))[-2:] == [("C", "SELECT 0"), ("Z", "I")]


def test_a_connection_limit_keeps_no_session_from_its_answer(cutter, conninfo):
    sql(conninfo, "CREATE USER clerk PASSWORD 'dummy'; CREATE TABLE t (a int); GRANT ALL ON t TO clerk")
    as_clerk = make_conninfo(conninfo, user="clerk", password="dummy")
    with psycopg.connect(as_clerk, autocommit=True) as clerk:
        sql(conninfo, "ALTER ROLE clerk CONNECTION LIMIT 0")  # As if new logins had taken its place.
        cutter.cut_at([1])
        clerk.execute("INSERT INTO t VALUES (1)")
        sql(conninfo, "ALTER ROLE clerk CONNECTION LIMIT 1")
        with pytest.raises(psycopg.OperationalError, match="too many connections for role"):
            psycopg.connect(as_clerk)
    assert sql(conninfo, "TABLE t") == [(1,)]


def test_a_cancel_that_cannot_reach_the_primary_follows_its_request(cutter, conninfo, lone_node):
    waiting = "SELECT 1 FROM pg_locks WHERE NOT granted"
    with Wire(conninfo) as wire, holding_lock(lone_node):
        wire.send(query("DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); END $$"))
        eventually("it waits", lambda: lone_node.sql(waiting))
        cutter.takes_links, links = False, len(cutter.links)
        cancel = threading.Thread(target=wire.login.get_cancel().cancel)
        cancel.start()
        eventually("the gateway has tried", lambda: len(cutter.links) > links)
        cutter.cut_all()
        cutter.takes_links = True
        assert wire.read() == [("E", "57014"), ("Z", "I")]
        cancel.join()
