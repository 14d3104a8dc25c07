"""What the manual says of answers that must wait, and of those that must not."""

import select
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import PATIENCE_S, PROGRAM, eventually, sql

from .test_manual import ledger


@pytest.fixture
def shard(steady_shard):
    return steady_shard


def send(session, statement):
    """Unlike psycopg's own calls, libpq's keep the SQLSTATE of an error that ends the connection."""
    session.pgconn.send_query(statement.encode())
    return session


def results(session):
    assert select.select([session], [], [], PATIENCE_S)[0], "no answer came"
    while result := session.pgconn.get_result():
        yield result
        if result.status == psycopg.pq.ExecStatus.COPY_OUT:
            while session.pgconn.get_copy_data(0)[0] > 0:
                pass


def first_error(session):
    states = (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in results(session))
    return next((state.decode() for state in states if state), None)


def sessions(shard, words):
    return [session for session in shard.json("sessions", "list") if words in str(session)]


# What a session did while the primary had standbys, and a question that it may not have answered without any.
QUESTIONS = [
    ("", "UPDATE t SET memo = '' WHERE id = 7"),
    ("", "DELETE FROM t WHERE id = 7"),
    ("", "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING"),
    ("", "INSERT INTO t VALUES (1)"),
    ("", "SELECT * FROM t FOR UPDATE"),
    ("", "SELECT * FROM absent"),
    ("", "SELECT count(*) FROM pg_tables"),
    ("", "DROP TABLE IF EXISTS absent"),
    ("", "CREATE TABLE IF NOT EXISTS t (n int)"),
    ("", "COPY t TO STDOUT"),
    ("", "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH 1 FROM c"),
    ("PREPARE p AS SELECT * FROM t; EXECUTE p", "EXECUTE p"),
    ("BEGIN; SELECT * FROM t", "SELECT * FROM t"),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM t"),
    ("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (8); ROLLBACK TO s", "SELECT * FROM t; COMMIT"),
    ("BEGIN; INSERT INTO t VALUES (9)", "SELECT * FROM t; ROLLBACK"),
    ("BEGIN; INSERT INTO t VALUES (10)", "SELECT * FROM t"),
]


def test_a_primary_without_standbys_answers_no_question_about_the_data(shard):
    conninfo = ledger(shard).conninfo("n1")
    askers = [psycopg.connect(conninfo, autocommit=True) for _ in QUESTIONS]
    for asker, (before, _) in zip(askers, QUESTIONS, strict=True):
        asker.execute(before)
        asker.execute("SET statement_timeout = 500")
    shard.kill("n2", "n3")
    eventually("the standbys are gone", lambda: not shard.standbys())
    states = {}
    for asker, question in zip(askers, QUESTIONS, strict=True):
        states[question] = first_error(send(asker, question[1]))
        asker.close()
    assert {question: state for question, state in states.items() if state not in ("08006", "08007")} == {}


def test_a_held_answer_is_listed_and_comes_when_a_standby_is_back(shard):
    with psycopg.connect(ledger(shard).conninfo("n1"), autocommit=True) as payer:
        shard.kill("n2", "n3")
        send(payer, "INSERT INTO t VALUES (7)")
        eventually("the session is listed", lambda: sessions(shard, "waiting for a standby"))
        shard.run("cluster", "start", "n2")
        assert first_error(payer) is None
    assert shard.sql("SELECT id FROM t ORDER BY id") == [(1,), (7,)]


@pytest.mark.parametrize("command", [("switchover", "--to", "n2"), ("cluster", "stop", "n1")])
def test_a_statement_that_a_change_of_primary_cuts_short_is_told_to_retry(shard, command):
    holder, sleeper, waiter = (psycopg.connect(shard.conninfo("n1"), autocommit=True) for _ in range(3))
    ledger(shard)
    holder.execute("BEGIN; UPDATE t SET memo = 'held'")
    send(sleeper, "SELECT pg_sleep(600)")
    send(waiter, "BEGIN; UPDATE t SET memo = 'waited'; SELECT pg_sleep(600)")
    eventually("both have begun", lambda: len(sessions(shard, "pg_sleep")) == 2)
    shard.run(*command)
    assert [first_error(sleeper), first_error(waiter)] == ["57P01", "57P01"]
    shard.primary(other_than="n1")
    assert shard.sql("SELECT memo FROM t") == [("first",)]


@pytest.mark.parametrize(
    ("ddl", "rows_left"),
    [("ALTER TABLE t ADD COLUMN n int DEFAULT 1", 21), ("CREATE INDEX ON t (memo)", 21), ("TRUNCATE t", 0)],
)
def test_payments_pass_ddl_that_waits_for_a_long_transaction(lone_node, ddl, rows_left):
    conninfo = ledger(lone_node).conninfo()
    with ThreadPoolExecutor() as pool, psycopg.connect(conninfo) as long:
        long.execute("UPDATE t SET memo = 'long'")
        change = pool.submit(lone_node.sql, ddl)
        eventually("the DDL waits", lambda: sessions(lone_node, ddl))
        for _ in range(20):
            lone_node.sql(f"SET statement_timeout = '{PATIENCE_S}s'; INSERT INTO t (memo) VALUES ('paid')")
        assert not change.done()
        long.commit()
        change.result(PATIENCE_S)
    assert lone_node.sql("SELECT count(*) FROM t WHERE memo >= ''") == [(rows_left,)]


def test_a_standby_refuses_every_write(shard):
    ledger(shard)
    for statement in (
        "INSERT INTO t VALUES (7)",
        "SELECT nextval('t_id_seq')",
        "CREATE USER u",
        "TRUNCATE t",
    ):
        for preamble in ("", "SET default_transaction_read_only = off;", "BEGIN READ WRITE;"):
            with pytest.raises((psycopg.errors.ReadOnlySqlTransaction, psycopg.errors.FeatureNotSupported)):
                shard.sql(preamble + statement, node="n2")


def test_sigint_stops_a_primary_without_a_switchover(shard):
    ledger(shard).run("pause")
    shard.signal("n1", signal.SIGINT)
    shard.await_state("n1", "down")
    assert shard.status()["primary"] is None
    shard.run("resume")
    shard.primary(other_than="n1")
    assert shard.sql("SELECT memo FROM t") == [("first",)]


def test_a_former_primary_that_was_removed_answers_nothing_when_it_is_started_again(shard, folder, spawn):
    conninfo = ledger(shard).conninfo("n1")
    shard.kill("n1")
    shard.primary(other_than="n1")
    settings = (shard.dir / "n1.toml").read_text()
    shutil.copytree(shard.dir / "n1", folder / "n1")
    shard.run("node", "remove", "n1")
    (shard.dir / "n1.toml").write_text(settings)
    (folder / "n1").rename(shard.dir / "n1")
    spawn("removed", PROGRAM, "serve", "--config", shard.dir / "n1.toml")
    eventually("it knows", lambda: "no member n1" in (folder / "removed.log").read_text())
    with pytest.raises(psycopg.OperationalError):
        sql(conninfo, "SELECT memo FROM t")
