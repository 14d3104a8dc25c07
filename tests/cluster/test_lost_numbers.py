"""After an accepted loss, sequences do not give the numbers of the lost log again."""

import shutil
from pathlib import Path

import pytest
from harness import eventually, sql
from unarchived_writes import TABLE, crash, repository_away, write_without_n3_and_crash

DRAW = "INSERT INTO payments (memo) SELECT '' FROM generate_series(1, 3000) RETURNING id"
NEXT = "SELECT nextval('payments_id_seq')"
# A sequence would wait for the archive before it went this far, but one that takes its name does not.
BEYOND_A_LEAP = (
    f"ALTER SEQUENCE payments_id_seq RENAME TO former; CREATE SEQUENCE payments_id_seq START {2**50}",
    NEXT,
)


def accept_the_loss(shard):
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")


def test_sequences_leap_once_past_log_that_is_gone(steady_shard):
    shard = steady_shard
    shard.sql("CREATE SEQUENCE falling INCREMENT -5; CREATE SEQUENCE small MAXVALUE 1001")
    shard.sql("CREATE SEQUENCE cycling MAXVALUE 1000 CYCLE")
    given = write_without_n3_and_crash(shard, DRAW)
    accept_the_loss(shard)
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    [(after,)] = shard.sql(NEXT, node=shard.primary())
    assert after > max(given)[0]
    assert shard.sql("SELECT nextval('falling'), nextval('small'), nextval('cycling')") == [
        (-50_000_006, 12, 1)
    ]

    crash(shard, "n3")
    shard.run("cluster", "start", "n3")
    assert shard.sql(NEXT, node=shard.primary()) == [(after + 1024,)]


def test_a_sequence_passes_any_number_of_log_that_is_gone(steady_shard):
    shard = steady_shard
    draw = NEXT + " FROM generate_series(1, 100)"
    given = write_without_n3_and_crash(shard, draw + ", setval('payments_id_seq', 10000000)")
    accept_the_loss(shard)
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    assert min(shard.sql(draw, node=shard.primary())) > max(given)


def test_a_sequence_passes_the_numbers_of_lost_log_that_has_returned(steady_shard):
    shard = steady_shard
    given = write_without_n3_and_crash(shard, *BEYOND_A_LEAP)
    accept_the_loss(shard)
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "standby")
    assert shard.sql(NEXT, node=shard.primary()) > given
    assert not (shard.dir / "n1/lost-numbers").exists()


def test_so_it_does_after_a_rollback_in_between(steady_shard):
    shard = steady_shard
    given = write_without_n3_and_crash(shard, *BEYOND_A_LEAP)
    accept_the_loss(shard)
    shutil.rmtree(shard.dir / "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    shard.primary()
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    done = shard.heard("rollback", "--to-name", "good", "--yes")
    assert done.returncode == 0, done.stderr
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "standby")
    assert shard.sql(NEXT, node=shard.primary()) > given


def test_so_it_does_after_a_rollback_that_accepted_the_loss(steady_shard):
    shard = steady_shard
    shard.sql("CREATE SEQUENCE invoice")
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    given = write_without_n3_and_crash(
        shard, *(step.replace("payments_id_seq", "invoice") for step in BEYOND_A_LEAP)
    )
    shutil.rmtree(shard.dir / "n3")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n3")
    shard.run("rollback", "n3", "--yes", "--accept-data-loss")
    for name in ("n3", "n1"):
        shard.run("cluster", "start", name)
    shard.await_state("n1", "standby")
    assert shard.sql("SELECT nextval('invoice')", node=shard.primary()) > given


@pytest.mark.parametrize("role", ["standby", "primary"])
def test_a_rewind_of_a_stopped_node_keeps_those_numbers(steady_shard, role):
    shard = steady_shard
    given = write_without_n3_and_crash(shard, *BEYOND_A_LEAP)
    accept_the_loss(shard)
    shutil.rmtree(shard.dir / "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    shard.await_sync_set("n2")
    shard.run("rewind", "n1")
    if role == "primary":
        shard.run("pause")
        crash(shard, "n3")
    shard.run("cluster", "start", "n1")
    if role == "primary":
        eventually("n1 has read its log", lambda: "paused" in shard.reason("n1"))
        shard.heard("failover", "--to", "n1")
    shard.await_state("n1", role)
    assert shard.sql(NEXT, node=shard.primary()) > given
    eventually("it keeps no numbers", lambda: not (shard.dir / "n1/lost-numbers").exists())


def test_a_second_loss_leaps_past_the_leap_that_it_gives_up(lone_node):
    lone_node.sql(TABLE)
    lone_node.await_archive()
    (lone_node.dir / "repo").rename(lone_node.dir / "away")
    lone_node.snapshot("n1", "older")
    given = lone_node.sql(DRAW)
    for _ in range(3):
        crash(lone_node, "n1")
        shutil.rmtree(lone_node.dir / "n1")
        shutil.copytree(lone_node.dir / "older", lone_node.dir / "n1")
        lone_node.run("cluster", "start", "n1")
        eventually("it waits", lambda: "--accept-data-loss" in lone_node.reason("n1"))
        lone_node.run("failover", "--accept-data-loss", "--without-repository")
        earlier, given = given, lone_node.sql(DRAW, node=lone_node.primary())
        assert min(given) > max(earlier)


def test_a_loss_leaps_past_an_earlier_one_that_leapt_more_than_once(lone_node):
    lone_node.sql(TABLE)
    lone_node.await_archive()
    (lone_node.dir / "repo").rename(lone_node.dir / "away")
    lone_node.snapshot("n1", "oldest")
    given = lone_node.sql(DRAW)
    for turn, copy in enumerate(("oldest", "after-0", "oldest")):
        crash(lone_node, "n1")
        shutil.rmtree(lone_node.dir / "n1")
        shutil.copytree(lone_node.dir / copy, lone_node.dir / "n1")
        lone_node.run("cluster", "start", "n1")
        eventually("it waits", lambda: "--accept-data-loss" in lone_node.reason("n1"))
        lone_node.run("failover", "--accept-data-loss", "--without-repository")
        lone_node.primary()
        lone_node.snapshot("n1", f"after-{turn}")
        earlier, given = given, lone_node.sql(DRAW, node=lone_node.primary())
        assert min(given) > max(earlier)


@pytest.mark.parametrize("lost", ["unarchived", "damaged"])
def test_sequences_leap_once_past_log_that_a_rollback_cannot_read(lone_node, lost):
    shard = lone_node
    shard.sql(TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql(f"SELECT setval('payments_id_seq', {2**50})")  # The leap must begin from here.
    if lost == "unarchived":
        conninfo = shard.conninfo()
        with repository_away(shard):
            given = sql(conninfo, DRAW)
            crash(shard, "n1")
    else:
        shard.await_archive()
        earlier = set(shard.dir.glob("repo/log/*/*/*"))
        given = shard.sql(DRAW)
        shard.await_archive()
        with_the_numbers = set(shard.dir.glob("repo/log/*/*/*")) - earlier
        shard.run("restore-point", "later")
        shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    if lost == "damaged":
        for file in with_the_numbers:
            file.write_bytes(bytes(file.stat().st_size))
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    shard.run("cluster", "start", "n1")
    [(after,)] = shard.sql(NEXT, node=shard.primary())
    assert after > max(given)[0]

    crash(shard, "n1")
    shard.run("cluster", "start", "n1")
    assert shard.sql(NEXT, node=shard.primary()) == [(after + 1024,)]


def test_sequences_leap_past_log_that_a_running_rollback_cannot_read(lone_node):
    shard = lone_node
    shard.sql(TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql(f"SELECT setval('payments_id_seq', {2**50})")
    shard.await_archive()
    earlier = set(shard.dir.glob("repo/log/*/*/*"))
    given = shard.sql(DRAW)
    shard.await_archive()
    with_the_numbers = set(shard.dir.glob("repo/log/*/*/*")) - earlier
    shard.run("restore-point", "later")
    for file in filter(Path.exists, with_the_numbers):  # An upload may have been under way.
        file.write_bytes(bytes(file.stat().st_size))
    shard.run("rollback", "--to-name", "good", "--yes", "--accept-data-loss")
    assert shard.sql(NEXT, node=shard.primary())[0] > max(given)
