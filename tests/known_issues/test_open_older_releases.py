"""Open bugs in what older releases have stored, or do beside this one."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import STEADY, eventually, running_release, sql, tideline
from known_issues import known_issue, shows_the_bug
from messages import Wire, query
from unarchived_writes import write_without_n3_and_crash

from tests.cluster.test_large_packets import RECEIPT, drop_large_packets_from_n1
from tests.cluster.test_slots import create_slot
from tests.torture.links import relayed_links

DRAW = "SELECT nextval('ids') FROM generate_series(1, 1500)"


def old_shard(new_shard, release, standbys=0):
    with running_release(release):
        return new_shard().up(standbys=standbys, settings=[STEADY])


def upgrade(shard, name="n1"):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name)
    shard.run("status", "--wait", "90s")


def roll_back(shard, *target):
    shard.await_archive()
    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", *target, "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    shard.run("cluster", "start", "n1")
    shard.primary()


@known_issue("the log of 0.4.0 does not name the numbers of a sequence that was altered in it")
def test_a_rollback_passes_the_numbers_of_a_sequence_that_0_4_0_altered(new_shard):
    shard = old_shard(new_shard, "0.4.0")
    shard.sql("CREATE SEQUENCE ids")
    with running_release("0.4.0"):
        shard.run("restore-point", "good")
    shard.sql("ALTER SEQUENCE ids INCREMENT 2")
    given = set(shard.sql(DRAW))
    upgrade(shard)
    roll_back(shard, "--to-name", "good")
    again = given.intersection(shard.sql(DRAW))
    with shows_the_bug():
        assert len(again) == 0


@known_issue("a check may call a function that a member of 0.4.0 lacks")
def test_0_4_0_writes_a_table_that_was_altered_during_the_upgrade(new_shard):
    shard = old_shard(new_shard, "0.4.0", standbys=2)
    shard.sql("CREATE TABLE payments (note text)")
    upgrade(shard, "n2")
    shard.run("switchover", "--to", "n2")
    with Wire(shard.conninfo("n2")) as session:
        replies = dict(session.ask(query("ALTER TABLE payments ADD CHECK (regexp_count(note, 'x') = 0)")))
    assert replies.get("E") in (None, "55000")
    shard.await_state("n1", "standby")
    shard.run("switchover", "--to", "n1")
    with Wire(shard.conninfo("n1")) as session:
        replies = dict(session.ask(query("INSERT INTO payments VALUES ('rent')")))
    assert replies.get("E") in (None, "0A000")
    with shows_the_bug():
        assert "E" not in replies


@known_issue("0.5.0 is kept from an index that it may compute otherwise, and so from writing its table")
def test_the_last_release_writes_a_table_with_a_corrected_index(new_shard):
    shard = old_shard(new_shard, "0.5.0")
    upgrade(shard)
    shard.sql("CREATE TABLE payments (ref text); CREATE INDEX ON payments (substring(ref FROM '[0-9]{06}'))")
    with running_release("0.5.0"):
        upgrade(shard)
        with Wire(shard.conninfo()) as session:
            replies = dict(session.ask(query("INSERT INTO payments VALUES ('123456')")))
    assert replies.get("E") in (None, "0A000")
    with shows_the_bug():
        assert "E" not in replies


@known_issue("before the upgrade from 0.4.0 is finished, an older release's expiry removes a kept backup")
@pytest.mark.parametrize("release", ["0.2.1", "0.4.0"])
def test_an_older_expiry_spares_a_kept_backup(new_shard, release):
    shard = old_shard(new_shard, "0.4.0")
    repo = ("--repo", shard.dir / "repo")
    kept = shard.json("backup", "create")["id"]
    tideline("backup", "keep", kept, *repo)
    shard.sql("CREATE TABLE payments (id int)")
    shard.run("backup", "create")
    with running_release(release):
        tideline("backup", "expire", "--keep", 1, *repo, check=False)
    with shows_the_bug():
        assert list(shard.dir.glob(f"repo/backups/{kept}/pages/*"))


@known_issue("0.5.0 names a slot only in its log")
def test_a_slot_of_the_last_release_outlasts_the_loss_of_its_log(new_shard):
    shard = old_shard(new_shard, "0.5.0", standbys=2)
    create_slot(shard, "older")
    write_without_n3_and_crash(shard, "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    slots = shard.sql("SELECT slot_name FROM pg_replication_slots", node=shard.primary())
    assert ("older",) in slots
    with shows_the_bug():
        assert ("s",) in slots


def shard_with_old_standbys(new_shard):
    """n2 leads, and only it is upgraded."""
    shard = old_shard(new_shard, "0.5.0", standbys=2)
    upgrade(shard, "n2")
    shard.run("switchover", "--to", "n2")
    return shard


@known_issue("a view stores the oid that 0.6.0 shows for an array of a new composite type, which 0.5.0 lacks")
def test_the_last_release_reads_a_views_array_of_a_new_type(new_shard):
    shard = shard_with_old_standbys(new_shard)
    shard.sql("CREATE TYPE leg AS (n int); CREATE VIEW v AS SELECT 'leg[]'::regtype::text", node="n2")
    assert shard.sql("TABLE v", node="n2") == [("leg[]",)]
    shard.await_replay()
    shown = shard.sql("TABLE v", node="n3")
    with shows_the_bug():
        assert shown == [("leg[]",)]


@known_issue("0.5.0 does not see that a column of USING is grouped by its wider side, or inside a subquery")
@pytest.mark.parametrize(("shown", "key"), [("id", "b.id"), ("(SELECT id)", "id")])
def test_the_last_release_reads_a_new_view_that_groups_over_using(new_shard, shown, key):
    shard = shard_with_old_standbys(new_shard)
    shard.sql("CREATE TABLE a (id int); CREATE TABLE b (id numeric)", node="n2")
    shard.sql(f"CREATE VIEW v AS SELECT {shown} FROM a JOIN b USING (id) GROUP BY {key}", node="n2")
    assert shard.sql("TABLE v", node="n2") == []
    shard.await_replay()
    with Wire(shard.conninfo("n3")) as session:
        replies = dict(session.ask(query("TABLE v")))
    assert replies.get("E") in (None, "42803")
    with shows_the_bug():
        assert "E" not in replies


@known_issue("a standby of 0.5.0 cannot try large packets on its own connection, and so passes the trial")
def test_a_primary_whose_log_reaches_no_older_standby_gives_way(new_shard):
    with running_release("0.5.0"):
        shard = new_shard().up()
        shard.run("pause")
        shard.sql("CREATE TABLE receipts (body text)")
    upgrade(shard)
    with relayed_links() as links, ThreadPoolExecutor() as pool:
        with running_release("0.5.0"):
            drop_large_packets_from_n1(shard, links, {"n2": ["n1"], "n3": ["n1"]})
        pool.submit(sql, shard.conninfo("n1"), RECEIPT)
        try:
            eventually("commits wait", lambda: "n1 has saved nothing for" in shard.run("status").stdout)
            shard.run("resume")
            with shows_the_bug():
                eventually("another leads", lambda: shard.status()["primary"] in ("n2", "n3"), 8)
        finally:
            shard.kill("n1")
