"""`switchover --drain` lets open transactions end, while other clients go on paying."""

import contextlib
import signal
import subprocess

import psycopg
import pytest
from harness import PROGRAM, Payments, eventually


def start_switchover(shard, drain):
    before = (shard.dir / f"{shard.primary()}.log").read_text().count("admin.request")
    command = subprocess.Popen([PROGRAM, "switchover", "--dir", shard.dir, "--drain", drain])
    eventually(
        "the primary is asked",
        lambda: (shard.dir / f"{shard.primary()}.log").read_text().count("admin.request") > before,
    )
    return command


def test_an_open_transaction_ends_while_payments_go_on(steady_shard):
    shard = steady_shard
    shard.sql(Payments.TABLE)
    shard.sql("CREATE TABLE reports (id int PRIMARY KEY)")
    first = shard.primary()
    with Payments(shard.conninfo()) as payments, psycopg.connect(shard.conninfo()) as report:
        report.execute("INSERT INTO reports VALUES (1)")
        switchover = start_switchover(shard, "10min")
        report.execute("SELECT pg_sleep(2)")  # Four times what it would get without the flag.
        payments.await_more()
        assert shard.primary() == first
        report.commit()
        assert switchover.wait(120) == 0
        payments.await_more()
    payments.check(shard.conninfo())
    assert shard.primary() != first and shard.sql("SELECT id FROM reports") == [(1,)]


def test_a_transaction_that_outlasts_the_drain_is_rolled_back(steady_shard):
    shard = steady_shard
    shard.sql("CREATE TABLE reports (id int PRIMARY KEY)")
    assert "at most" in shard.refusal("switchover", "--drain", "2h")
    report = psycopg.connect(shard.conninfo())
    report.execute("INSERT INTO reports VALUES (1)")
    shard.run("switchover", "--drain", "1s")
    with pytest.raises(psycopg.OperationalError):
        report.commit()
    assert shard.sql("SELECT id FROM reports") == []


def test_an_interrupted_drain_changes_nothing(steady_shard):
    shard = steady_shard
    first = shard.primary()
    with psycopg.connect(shard.conninfo()) as report:
        report.execute("CREATE TABLE reports (id int PRIMARY KEY)")
        switchover = start_switchover(shard, "10min")
        switchover.kill()
        switchover.wait()
        again = ("switchover", "--to", first)
        eventually("none is under way", lambda: "already the primary" in shard.refusal(*again))
    assert shard.primary() == first and shard.sql("SELECT id FROM reports") == []


def is_refused(conninfo):
    try:
        psycopg.connect(conninfo).close()
    except psycopg.OperationalError as error:
        return "handing over" in str(error)
    return False


@contextlib.contextmanager
def held_by_a_late_transaction(shard, *command):
    """Gives the command and that session, once the primary lets nothing new begin."""
    primary = shard.primary()
    conninfo = shard.conninfo(primary)
    with psycopg.connect(conninfo, autocommit=True) as early:
        late = psycopg.connect(conninfo, autocommit=True)
        early.execute("BEGIN; SELECT 1")
        # All that a script starts in the background inherits that SIGINT is ignored.
        program = ["env", "--default-signal=INT", PROGRAM]
        process = subprocess.Popen([*program, *command, "--dir", shard.dir, "--drain", "10min"])
        try:
            log = shard.dir / f"{primary}.log"
            eventually("it drains", lambda: "switchover.draining" in log.read_text())
            late.execute("BEGIN; CREATE TABLE reports (id int)")
            early.execute("COMMIT")
            eventually("payments pause", lambda: is_refused(conninfo))
            yield process, late
        finally:
            process.kill()
            process.wait()
            late.close()


@pytest.mark.parametrize("command", ["switchover", "restart --only n1 --hook false"])
def test_an_interrupt_lets_payments_go_on_beside_a_forgotten_transaction(steady_shard, command):
    shard = steady_shard
    conninfo = shard.conninfo("n1")
    with held_by_a_late_transaction(shard, *command.split()) as (process, late):
        process.send_signal(signal.SIGINT)
        eventually("payments go on", lambda: not is_refused(conninfo))
        late.execute("COMMIT")
    assert shard.primary() == "n1" and shard.sql("TABLE reports") == []


def test_a_draining_primary_hands_over_when_it_is_told_to_stop(steady_shard):
    shard = steady_shard
    shard.run("pause")
    with held_by_a_late_transaction(shard, "switchover"):
        shard.signal("n1", signal.SIGTERM)
        shard.await_state("n1", "down")
        assert shard.primary() != "n1"


def test_a_draining_primary_follows_the_winner_of_a_failover(steady_shard):
    shard = steady_shard
    with held_by_a_late_transaction(shard, "switchover"):
        shard.run("failover", "--to", "n2", "--yes")
        shard.await_state("n1", "standby")
