"""A shard that replays another's repository, and takes that one's place."""

import re
import shutil
import time

import psycopg
import pytest
from harness import (
    PROGRAM,
    ROOT,
    STEADY,
    Payments,
    connect,
    eventually,
    position,
    running_release,
    sql,
    tideline,
)
from real_shard import Machines

from bench.tools import free_ports

IDS = "SELECT id FROM payments ORDER BY id"


@pytest.fixture
def source(new_shard):
    shard = new_shard("source").up(standbys=0)
    shard.sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount bigint NOT NULL)")
    return shard


def follow(new_shard, source, *words, repo=None, standbys=1):
    source.await_archive()
    return new_shard("far").up(
        "--follow", repo or source.dir / "repo", *words, standbys=standbys, settings=[STEADY]
    )


def pay(shard, count=1):
    statement = "INSERT INTO payments (amount) SELECT 1 FROM generate_series(1, %s::int) RETURNING id"
    return max(shard.sql(statement, (count,)))[0]


def await_rows(far, rows):
    def shown(node):
        try:
            return sql(node["conninfo"], IDS)
        except (psycopg.OperationalError, psycopg.errors.UndefinedTable):
            return None

    eventually("every node shows them", lambda: all(shown(node) == rows for node in far.status()["nodes"]))


def await_problem(shard, text):
    eventually(text, lambda: any(text in problem for problem in shard.status()["problems"]))


def free_some_pages(shard):
    shard.sql("CREATE TABLE scrap AS SELECT i, md5(i::text) FROM generate_series(1, 30000) i")
    shard.sql("DROP TABLE scrap")


def test_it_follows_through_a_failover_and_is_promoted(new_shard):
    source = new_shard("source").up()
    source.sql(Payments.TABLE)
    with Payments(source.conninfo()) as payments:
        source.run("backup", "create")
        far = follow(new_shard, source, standbys=2)
        source.kill(source.primary())
        far.kill("n2")
        payments.await_more()
        far.run("cluster", "start", "n2")
    await_rows(far, source.sql(IDS))
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        far.sql("DELETE FROM payments")
    eventually("it tells its lag", lambda: far.status()["follows"]["lag_seconds"])

    source.down()
    assert "--yes" in far.refusal("promote")
    assert "may lack commits past" in far.run("promote", "--yes").stdout
    payments.check(far.conninfo())
    far.sql("INSERT INTO payments VALUES (-1, 1)")
    assert far.status()["sync_set"]
    far.await_archive()
    far.run("backup", "create", "--incremental")
    far.run("backup", "verify")
    far.run("status", "--wait", "90s")
    far.run("compare")


def test_it_refuses_what_needs_a_primary(new_shard, source, folder):
    far = follow(new_shard, source)
    for words in ("failover --yes", "failover --accept-data-loss --yes", "switchover", "backup create"):
        assert "follows another" in far.refusal(*words.split())
    assert "follows another" in far.refusal("rollback", "--to-lsn", far.status()["saved_lsn"], "--yes")
    assert "follows no other" in source.refusal("promote", "--yes")
    for words in (["--follow", folder / "nothing"], ["--delay", "1h"]):
        assert (
            tideline(
                "cluster", "up", "--dir", folder / "other", "--port", free_ports(), *words, check=False
            ).returncode
            == 1
        )
    assert not (folder / "nothing").exists()


def test_no_restored_folder_there_takes_the_repository_from_the_first_shard(new_shard, source):
    source.run("restore-point", "good")
    pay(source)
    far = follow(new_shard, source, standbys=0)
    far.run("cluster", "stop", "n1")
    shutil.rmtree(far.dir / "n1")
    far.run("restore", "--into", far.dir / "n1", "--to-name", "good")
    assert "follows another" in far.refusal("rollback", "n1", "--yes", "--accept-data-loss")
    pay(source)
    source.await_archive()


def test_it_restarts_and_is_promoted_without_the_repository(new_shard, source, folder):
    pay(source)
    far = follow(new_shard, source)
    rows = source.sql(IDS)
    await_rows(far, rows)
    far.down()
    pay(source)
    source.down()
    (source.dir / "repo").rename(folder / "away")
    far.run("cluster", "up")
    await_rows(far, rows)
    await_problem(far, "has stopped following")
    assert "nothing stops the old primary" in far.run("promote", "--yes").stdout
    far.sql("INSERT INTO payments VALUES (-1, 1)")
    (folder / "away").rename(source.dir / "repo")
    far.await_archive()
    far.run("backup", "create")
    assert new_shard("copy").up("--from-repo", source.dir / "repo", standbys=0).sql(IDS) == [(-1,), *rows]


def test_a_paused_one_gives_up_later_commits_but_not_their_numbers(new_shard, source):
    source.sql("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    pay(source)
    far = follow(new_shard, source)
    await_rows(far, [(1,)])
    far.heard("pause")
    last = pay(source, 5000)
    source.down()
    far.down()
    far.run("cluster", "up")
    assert "replay is paused" in far.refusal("promote", "--yes")
    assert far.json("promote", "--yes", "--accept-data-loss")["given_up_bytes"] > 0
    assert far.sql(IDS) == [(1,)]
    assert pay(far) > last
    await_problem(far, "slot feed is lost")


def test_a_delay_holds_commits_back_until_a_promotion(new_shard, source):
    far = follow(new_shard, source, "--delay", "2s")
    began = time.time()
    pay(source)
    await_rows(far, [(1,)])
    assert time.time() - began >= 2
    far.run("cluster", "up", "--delay", "1h")
    far.down()
    far.run("cluster", "up")
    pay(source)
    source.down()
    eventually("it has seen that log", lambda: far.node("n1")["lag_bytes"])
    assert far.sql(IDS) == [(1,)]
    far.run("promote", "--yes")
    assert far.sql(IDS) == [(1,), (2,)]


def test_a_repository_that_is_away_costs_no_delayed_commits_unasked(new_shard, source, folder):
    pay(source)
    far = follow(new_shard, source, standbys=0)
    await_rows(far, [(1,)])
    far.run("cluster", "up", "--delay", "1h")
    far.down()
    pay(source)
    source.down()
    (source.dir / "repo").rename(folder / "away")
    far.run("cluster", "up")
    assert "--accept-data-loss" in far.refusal("promote", "--yes")
    (folder / "away").rename(source.dir / "repo")
    far.run("promote", "--yes")
    assert far.sql(IDS) == [(1,), (2,)]


def test_it_goes_back_with_a_rollback(new_shard, source):
    pay(source)
    source.run("restore-point", "good")
    pay(source, 3000)
    free_some_pages(source)
    far = follow(new_shard, source)
    await_rows(far, source.sql(IDS))
    source.run("rollback", "--to-name", "good", "--yes")
    await_rows(far, [(1,), (pay(source),)])
    source.down()
    far.run("promote", "--yes")
    far.run("compare")


def test_it_stops_aloud_at_expired_log_until_it_is_resynced(new_shard, source):
    pay(source)
    far = follow(new_shard, source, standbys=0)
    await_rows(far, [(1,)])
    far.down()
    for _ in range(3):
        pay(source)
        source.run("backup", "create")
    source.run("backup", "expire", "--keep", "1")
    far.run("cluster", "up")
    await_problem(far, "tideline resync n1")
    assert far.sql(IDS) == [(1,)]
    assert "--accept-data-loss" in far.refusal("promote", "--yes")
    far.run("resync", "n1")
    pay(source)
    await_rows(far, source.sql(IDS))


def test_nodes_that_were_filled_from_different_backups_end_equal(new_shard, folder):
    source = new_shard("source").up(standbys=0, settings=[f"second_repo={folder / 'second'}"])
    source.sql(Payments.TABLE)
    source.run("restore-point", "begun")
    eventually("the second has log", lambda: position(source.status()["second_repo"]["archived_lsn"]))
    far = follow(new_shard, source, repo=folder / "second")
    free_some_pages(source)
    far.run("cluster", "stop", "n2")
    shutil.rmtree(far.dir / "n2")
    source.run("backup", "create")
    source.sql("INSERT INTO payments VALUES (1, 1)")
    eventually(
        "and the backup", lambda: [each for each in far.json("backup", "list") if each["state"] == "complete"]
    )
    far.run("cluster", "up")
    await_rows(far, [(1,)])
    source.down()
    far.run("promote", "--yes")
    far.run("status", "--wait", "90s")
    eventually(
        "the other has resynced",
        lambda: all(
            node["state"] == "primary" or node.get("following") in ("n1", "n2") and node["state"] == "standby"
            for node in far.status()["nodes"]
        ),
    )
    far.run("compare")


def test_clean_up_waits_for_its_queries(new_shard, source):
    pay(source, 100)
    far = follow(new_shard, source, standbys=0)
    await_rows(far, source.sql(IDS))
    total = "SELECT sum(amount) FROM payments"
    with connect(far.conninfo(), autocommit=True) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert reader.execute(total).fetchall() == [(100,)]
        for _ in range(3):
            source.sql("UPDATE payments SET amount = amount + 1")
            source.await_archive()
        goal = source.saved()
        eventually("it has that log", lambda: position(far.node("n1")["flushed_lsn"] or "0/0") >= goal)
        assert reader.execute(total).fetchall() == [(100,)]
    eventually("replay goes on", lambda: far.sql(total) == [(400,)])


def test_its_members_and_its_etcd_can_be_replaced(new_shard, source):
    pay(source)
    far = follow(new_shard, source)
    far.kill("n1")
    far.run("node", "remove", "n1")
    far.run("node", "add", "n3")
    far.run("cluster", "stop", "etcd")
    shutil.rmtree(far.dir / "etcd")
    far.refusal("cluster", "up")
    far.run("recover-etcd")
    pay(source)
    await_rows(far, [(1,), (2,)])
    source.down()
    far.run("promote", "--yes")
    assert pay(far) > 2


def test_a_shard_of_the_last_release_is_followed_but_gets_no_fence_that_it_would_ignore(new_shard):
    with running_release("0.6.0"):
        source = new_shard("source").up(standbys=0)
        source.sql("CREATE TABLE payments (id bigserial PRIMARY KEY, amount bigint NOT NULL)")
        pay(source)
        source.await_archive()
    far = new_shard("far").up("--follow", source.dir / "repo", standbys=0)
    await_rows(far, [(1,)])
    assert "Upgrade all its nodes" in far.refusal("promote", "--planned", "--yes")
    assert not (source.dir / "repo/fences").exists()
    assert "ignores the fence" in far.run("promote", "--yes").stdout
    assert pay(far) > 1


def test_the_commands_for_many_shards_take_it_for_well(new_shard, source):
    far = follow(new_shard, source)
    assert [line["dead"] for line in far.json("status", "--all")] == [False]
    node = f"$TIDELINE_NODE --dir {far.dir}"
    far.run("restart", "--hook", f"{PROGRAM} cluster stop {node} && {PROGRAM} cluster start {node}")
    assert not [problem for problem in far.status()["problems"] if "backup" not in problem]


def test_on_real_machines_from_an_encrypted_bucket(new_shard, folder, spawn, s3):
    key = folder / "key"
    key.touch(0o600)
    key.write_text("ab" * 32)
    settings = [*s3, f"repo_key_file={key}"]
    source = new_shard("source").up("--repo", "s3://backups/ledger", standbys=0, settings=settings)
    source.sql(Payments.TABLE)
    source.await_archive()
    password = f"superuser_password_file={source.dir / 'secrets/superuser_password'}"
    far = Machines(folder, spawn, "far", [*settings, password])
    tideline(*far.init, "--follow", "s3://backups/ledger")
    for node in ("n1", "n2", "n3"):
        far.install(node)
    far.start_all()
    source.sql("INSERT INTO payments VALUES (1, 1)")
    await_rows(far, [(1,)])
    documented = set(re.findall(r"`(tideline_follow_\w+)`", (ROOT / "docs/monitoring.md").read_text()))
    eventually(
        f"n1 exports {documented}",
        lambda: documented == set(re.findall(r"(?m)^tideline_follow_\w+", far.get("n1", "/metrics"))),
    )
    source.down()
    far.run("promote", "--yes")
    sql(f"{far.conninfo()} passfile={source.dir / 'secrets/pgpass'}", "INSERT INTO payments VALUES (2, 1)")
    far.await_noted_etcd()
