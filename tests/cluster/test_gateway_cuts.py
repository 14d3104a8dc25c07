"""Breaks a gateway's link at every frame of a conversation, and again while it resumes."""

import psycopg
import pytest
from gateways import Cutter, await_port, own_gateway
from harness import sql
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from bench.tools import free_ports

SCHEMA = """
CREATE TABLE t (a int, b text);
CREATE PROCEDURE twice() LANGUAGE plpgsql AS $$
  BEGIN INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2); END $$"""
ADD = "INSERT INTO t VALUES (%s)"


# Each of these puts the rows 1 to N into t, in one transaction.
def by_simple_query(connection):
    assert connection.execute("INSERT INTO t VALUES (1) RETURNING a").fetchall() == [(1,)]


def by_prepared_statement(connection):
    assert connection.execute(ADD, [1], prepare=True).statusmessage == "INSERT 0 1"


def by_block_in_one_query(connection):
    connection.execute("BEGIN; INSERT INTO t VALUES (1); SET app.mark = 'set'; COMMIT")
    assert connection.execute("SHOW app.mark").fetchall() == [("set",)]


def by_steps(connection):
    with connection.transaction():
        connection.execute(ADD, [1])
        connection.execute("SAVEPOINT s")
        connection.execute(ADD, [2])


def by_pipeline(connection):
    with connection.pipeline():
        connection.execute(ADD + " RETURNING a", [1]).fetchone()  # It is answered before the Sync.
        connection.execute(ADD, [2])


def by_copy(connection):
    with connection.cursor().copy("COPY t FROM STDIN") as copy:
        for number in range(1, 31):
            copy.write_row((number, "x" * 100_000))


def with_a_large_answer(connection):
    rows = connection.execute(
        "INSERT INTO t SELECT generate_series(1, 30) RETURNING repeat('x', 5000)"
    ).fetchall()
    assert rows == [("x" * 5000,)] * 30


def with_a_large_request(connection):
    connection.execute("INSERT INTO t VALUES (1, %s)", ["x" * 3_000_000])


def with_a_notification(connection):
    connection.execute("INSERT INTO t VALUES (1); NOTIFY news")


@pytest.fixture
def cut_through(lone_node, spawn, folder, request):
    """Gives a function that yields each outcome of a conversation with the rows that it left."""
    direct = lone_node.conninfo()
    sql(direct, SCHEMA)
    with (
        Cutter(conninfo_to_dict(direct)["port"]) as cutter,
        psycopg.connect(direct, autocommit=True) as witness,
    ):
        read_port = free_ports(1)
        _, conninfo = own_gateway(spawn, folder, direct, cutter.port, [f"read_listen=127.0.0.1:{read_port}"])
        if getattr(request, "param", "") == "read port":
            await_port(read_port)
            conninfo = make_conninfo(conninfo, port=read_port)

        def run(conversation, frames, before):
            witness.execute("DELETE FROM t")
            cutter.cut_at(())
            with psycopg.connect(conninfo, autocommit=True) as connection:
                connection.execute(before)
                cutter.cut_at(frames)
                try:
                    conversation(connection)
                    outcome = "done"
                except psycopg.Error as error:
                    outcome = error.sqlstate or str(error)
                passed = cutter.passed
                cutter.cut_at(())
                if outcome.startswith("40"):
                    connection.rollback()
                if outcome == "done" or outcome.startswith("40"):
                    outcome += "" if is_in_step(connection) else ", then closed"
            return outcome, [a for (a,) in witness.execute("SELECT a FROM t ORDER BY a")], passed

        def outcomes(conversation, before="SELECT 1"):
            *uncut, frames = run(conversation, (), before)
            yield tuple(uncut)
            for first in range(1, frames + 1):
                for later in ([], [first + 1], [first + 2], [first + 1, first + 3]):
                    yield run(conversation, [first, *later], before)[:2]

        yield outcomes


def is_in_step(connection):
    try:
        assert connection.execute("SELECT 42").fetchall() == [(42,)]
    except psycopg.OperationalError as error:
        assert "cannot move" in str(error)
        return False
    return True


def test_one_transaction_is_answered_or_certainly_rolled_back(cut_through):
    for conversation in (
        by_steps,
        by_pipeline,
        by_copy,
        with_a_large_answer,
        with_a_large_request,
        by_prepared_statement,
    ):
        whole, *cut = cut_through(conversation)
        assert whole[0] == "done" and whole in cut, conversation.__name__
        assert all(each in (whole, ("40001", [])) for each in cut), (conversation.__name__, cut)


def test_one_round_trip_sees_no_error(cut_through):
    for conversation in (by_simple_query, with_a_notification):
        assert all(each == ("done", [1]) for each in cut_through(conversation)), conversation.__name__
    assert ("done", [1]) == list(cut_through(by_block_in_one_query))[1]


def test_a_deep_pipeline_commits_each_transaction_once(cut_through):
    answered = []

    def many(connection):
        answered.clear()
        raw = connection.pgconn
        raw.enter_pipeline_mode()
        for number in range(300):
            raw.send_query_params(b"INSERT INTO t VALUES ($1) RETURNING repeat('x', 50)", [b"%d" % number])
            raw.pipeline_sync()
        for number in range(300):
            results = list(iter(raw.get_result, None))
            states = {result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in results}
            while (last := raw.get_result()) is None or last.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
                states.add(last and last.error_field(psycopg.pq.DiagnosticField.SQLSTATE))
            assert states <= {None, b"40001"}
            if states == {None}:
                answered.append(number)
        raw.exit_pipeline_mode()

    for _, (outcome, rows) in zip(range(25), cut_through(many), strict=False):
        assert (outcome, rows) == ("done", answered)


def test_a_request_that_has_partly_committed_is_never_run_again(cut_through):
    for statement in (
        "CALL twice()",
        "INSERT INTO t VALUES (1); COMMIT; INSERT INTO t VALUES (2); COMMIT; SELECT 1",
    ):
        whole, *cut = cut_through(lambda connection, statement=statement: connection.execute(statement))
        assert whole == ("done", [1, 2])
        assert all(each in (whole, ("40003", [1]), ("40003", [1, 2])) for each in cut), cut


def test_a_session_that_cannot_move_first_learns_its_outcome(cut_through):
    for conversation in (by_simple_query, lambda connection: connection.execute(ADD, [1])):
        _, *cut = cut_through(conversation, before="SELECT pg_advisory_lock(pg_backend_pid())")
        assert cut and all(each == ("done, then closed", [1]) for each in cut), cut


# Without a standby that port leads to the primary, and its sessions never get a page.
@pytest.mark.parametrize("cut_through", ["read port"], indirect=True)
def test_without_receipts_no_commit_is_repeated_or_denied(cut_through):
    for before in ("SELECT 1", "INSERT INTO t VALUES (0); DELETE FROM t"):
        for conversation in (by_simple_query, by_prepared_statement, by_steps):
            whole, *cut = cut_through(conversation, before)
            doubts = [each for each in cut if "had no receipts" in each[0] and each[1] in ([], whole[1])]
            assert whole[0] == "done" and doubts
            assert all(each in (whole, ("40001", []), *doubts) for each in cut), cut
    answers = cut_through(lambda connection: connection.execute("SELECT %s", [1], prepare=True))
    assert all(each == ("done", []) for each in answers)
