"""Who leads after a rollback, or after one that was refused."""

import shutil
from pathlib import Path

import pytest
from harness import Payments, eventually

PAID = "SELECT * FROM payments"


def pay_after_a_restore_point(shard):
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.await_archive()


def restore(shard, name):
    shutil.rmtree(shard.dir / name)
    shard.run("restore", "--to-name", "good", "--into", shard.dir / name)


def for_each(shard, action, *names):
    for name in names:
        shard.run("cluster", action, name)


def roll_back_to_a_node_that_stays_away(shard, once_it_led=False):
    for_each(shard, "stop", "n3", "n2", "n1")
    restore(shard, "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    if once_it_led:
        for_each(shard, "start", "n1")
        eventually("n1 is elected", lambda: "elected;" in shard.reason("n1"))
        eventually(
            "it has archived that",
            lambda: shard.node("n1")["archived_lsn"] == shard.node("n1")["flushed_lsn"],
        )
        shard.kill("n1")
    for_each(shard, "start", "n2", "n3")


def test_a_barred_node_leads_after_a_rollback_to_it(shard):
    shard.run("node", "bar", "n3")
    pay_after_a_restore_point(shard)
    for_each(shard, "stop", "n3", "n2", "n1")
    restore(shard, "n3")
    assert "n3 is no longer barred" in shard.run("rollback", "n3", "--yes", "--accept-data-loss").stdout
    for_each(shard, "start", "n3", "n2", "n1")
    assert shard.sql(PAID, node=shard.primary()) == []


def test_a_forced_failover_does_not_undo_a_rollback(shard):
    pay_after_a_restore_point(shard)
    roll_back_to_a_node_that_stays_away(shard)
    eventually("a refusal", lambda: "rolled back" in shard.refusal("failover", "--accept-data-loss"))
    for_each(shard, "stop", "n3", "n2")
    restore(shard, "n2")
    shard.run("rollback", "n2", "--yes", "--accept-data-loss", "--without", "n1")
    for_each(shard, "start", "n2", "n3")
    assert shard.sql(PAID, node=shard.primary()) == []


@pytest.mark.parametrize("once_it_led", [False, True])
def test_a_failover_without_the_repository_says_that_it_undoes_a_rollback(shard, once_it_led):
    pay_after_a_restore_point(shard)
    roll_back_to_a_node_that_stays_away(shard, once_it_led)
    eventually(
        "a warning", lambda: "undoes the rollback" in shard.refusal("failover", "--without-repository")
    )


def test_the_shard_goes_on_as_a_refused_rollback_advises(shard):
    shard.run("pause")
    pay_after_a_restore_point(shard)
    for_each(shard, "stop", "n3", "n2")
    shard.kill("n1")
    shard.await_state("n1", "down")
    restore(shard, "n1")
    assert "tideline resync" in shard.refusal("rollback", "n1", "--yes")
    for_each(shard, "start", "n1", "n2", "n3")
    eventually("it resumes", lambda: shard.run("resume", check=False).returncode == 0)
    shard.await_state("n1", "catching_up")
    shard.run("resync", "n1")
    assert shard.sql(PAID, node=shard.primary()) == [(1, 5)]


def test_a_rollback_outlasts_a_snapshot_of_etcd_from_before_it(shard):
    pay_after_a_restore_point(shard)
    for_each(shard, "stop", "n3", "n2", "n1", "etcd")
    shutil.copytree(shard.dir / "etcd", shard.dir / "snapshot")
    for_each(shard, "start", "etcd")
    shard.await_etcd()
    restore(shard, "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    for_each(shard, "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    (shard.dir / "snapshot").rename(shard.dir / "etcd")
    for_each(shard, "start", "etcd", "n1", "n2", "n3")
    eventually("n1 is heard", lambda: shard.run("recover-etcd", check=False).returncode == 0)
    shard.run("status", "--wait", "90s")
    assert shard.sql(PAID) == []
    shard.run("compare")


def test_the_restored_node_copies_the_pages_of_an_older_one_that_was_forced_to_lead(steady_shard):
    shard = steady_shard
    shard.sql("CREATE TABLE junk (id int PRIMARY KEY, body text)")
    shard.sql("INSERT INTO junk SELECT n, repeat('x', 500) FROM generate_series(1, 5000) n")
    shard.sql("DROP TABLE junk")
    shard.run("backup", "create")
    for_each(shard, "stop", "n2")  # So it has nothing that the rollback gives up.
    pay_after_a_restore_point(shard)
    roll_back_to_a_node_that_stays_away(shard, once_it_led=True)
    forced = ("failover", "--to", "n2", "--accept-data-loss")
    eventually("a failover", lambda: shard.run(*forced, check=False).returncode == 0)
    for_each(shard, "start", "n1")
    shard.await_state("n1", "standby")
    assert shard.node("n1")["last_rejoin"]["method"] == "resync"
    shard.run("status", "--wait", "90s")
    shard.run("compare")


def draw(shard):
    rows = shard.sql("INSERT INTO transfers SELECT FROM generate_series(1, 3000) RETURNING id")
    return {number for (number,) in rows}


def roll_back_to_good(shard, name):
    shard.await_archive()
    for_each(shard, "stop", *shard.standbys(), shard.primary())
    restore(shard, name)
    return shard.run("rollback", name, "--yes").stdout


def test_a_rollback_gives_no_number_again_and_lists_what_it_gave_up(steady_shard):
    shard = steady_shard
    shard.sql("CREATE TABLE transfers (id bigserial PRIMARY KEY)")
    shard.run("restore-point", "good")
    given = draw(shard)
    shard.sql("DROP TABLE transfers; CREATE SEQUENCE later; SELECT nextval('later')")
    assert "public.later" in roll_back_to_good(shard, "n1")

    # Its folder is lost before it has led.
    restore(shard, "n2")
    shutil.rmtree(shard.dir / "n1")
    shard.run("rollback", "n2", "--yes")
    for_each(shard, "start", "n1", "n2", "n3")
    shard.run("status", "--wait", "90s")
    assert not given & draw(shard)
    inserted, _ = shard.json("discarded", "n2")["transactions"]
    assert {"action": "insert", "table": "transfers", "key": "(id)=(1)"} in inserted["writes"]

    # Only the first start moves a sequence.
    shard.sql("SELECT setval('transfers_id_seq', 7)")
    shard.run("switchover", "--to", "n3")
    shard.run("status", "--wait", "90s")
    shard.run("switchover", "--to", "n2")
    assert shard.sql("SELECT nextval('transfers_id_seq')", node=shard.primary()) == [(8,)]


@pytest.mark.parametrize("harm", [Path.unlink, lambda chunk: chunk.write_bytes(b"x" * chunk.stat().st_size)])
def test_a_rollback_reads_on_past_lost_log_once_that_is_accepted(lone_node, harm):
    shard = lone_node
    shard.sql("CREATE TABLE transfers (id bigserial PRIMARY KEY)")
    shard.run("restore-point", "good")
    given, chunks = set(), []
    for _ in range(3):
        given |= draw(shard)
        shard.await_archive()
        chunks.append(max(shard.dir.glob("repo/log/*/*/*-*-*-*-*")))
    for_each(shard, "stop", "n1")
    restore(shard, "n1")
    harm(chunks[1])
    assert "cannot all be read" in shard.refusal("rollback", "n1", "--yes")
    assert "lost log again" in shard.run("rollback", "n1", "--yes", "--accept-data-loss").stdout
    for_each(shard, "start", "n1")
    shard.primary()
    assert not given & draw(shard)
    assert shard.json("discarded", "n1")["unlisted_log_bytes"] > 0


def test_a_single_node_that_is_unusable_is_told_to_restore(lone_node):
    shard = lone_node
    pay_after_a_restore_point(shard)
    for_each(shard, "stop", "n1")
    for control in shard.dir.glob("n1/control*"):
        control.write_bytes(b"x" * control.stat().st_size)
    for_each(shard, "start", "n1")
    eventually("the advice", lambda: "`tideline rollback n1" in " ".join(shard.status()["problems"]))
    assert "resync" not in " ".join(shard.status()["problems"])
    assert "`tideline rollback n1" in shard.refusal("resync", "n1")
    for_each(shard, "stop", "n1")
    (shard.dir / "n1").rename(shard.dir / "damaged")
    shard.run("restore", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    for_each(shard, "start", "n1")
    assert shard.sql(PAID, node=shard.primary()) == [(1, 5)]
