"""`switchover --drain` lets open transactions end, while other clients go on paying."""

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
