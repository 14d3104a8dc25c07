"""Open bugs of roles and elections."""

import contextlib
import os
import shutil
import signal
import time

import harness
import psycopg
from harness import Payments, eventually
from known_issues import known_issue, shows_the_bug

PAY = "INSERT INTO payments VALUES (1, 5)"


def start(shard, *names):
    for name in names:
        shard.run("cluster", "start", name)


@known_issue("a snapshot of etcd passes over writes that only absent nodes know of, not even the repository")
def test_a_snapshot_passes_over_no_write_that_the_repository_missed(new_shard):
    shard = new_shard().up(standbys=4)
    shard.sql(Payments.TABLE)
    for name in ("n4", "n5"):
        shard.run("node", "bar", name)
    shard.await_sync_set("n2", "n3")
    for name in ("n4", "n5"):
        shard.run("node", "unbar", name)
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.run("cluster", "stop", "etcd")
    shutil.copytree(shard.dir / "etcd", shard.dir / "snapshot")
    for name in ("n2", "n3"):
        shard.signal(name, signal.SIGSTOP)
    start(shard, "etcd")
    shard.await_sync_set("n4", "n5")
    shard.await_state("n1", "primary")
    fill = (
        "INSERT INTO payments SELECT n, 1 FROM generate_series(2, 300000) n"  # Past their sockets' buffers.
    )
    shard.sql(f"{fill}; {PAY}", node="n1")
    shard.kill("n1", "n4", "n5")
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    (shard.dir / "snapshot").rename(shard.dir / "etcd")
    (shard.dir / "unmounted").rename(shard.dir / "repo")
    start(shard, "etcd")
    for name in ("n2", "n3"):
        shard.signal(name, signal.SIGCONT)
    with contextlib.suppress(AssertionError):
        eventually("a stale node leads", lambda: shard.status()["primary"], 20)
    if shard.status()["primary"]:
        paid = shard.sql("SELECT amount FROM payments WHERE id = 1")
        with shows_the_bug():
            assert paid == [(5,)]


@known_issue("an election waits for an operator after a primary that let no client in has lost its disk")
def test_a_primary_that_started_alone_may_lose_its_disk(shard):
    shard.sql(f"{Payments.TABLE}; {PAY}")
    shard.await_replay()
    shard.run("pause")
    shard.await_sync_set("n2", "n3")
    shard.run("cluster", "stop", "etcd")
    shard.kill("n1", "n2")
    start(shard, "etcd")
    eventually("etcd is back", lambda: shard.run("pause", check=False).returncode == 0)
    shard.run("failover", "--accept-data-loss")
    shard.run("resume")
    shard.run("cluster", "stop", "n3")
    shutil.rmtree(shard.dir / "n3")
    start(shard, "n1", "n2", "n3")
    with shows_the_bug():
        eventually("a primary", lambda: shard.status()["primary"], 5)


@known_issue("in a shard of two nodes, a damaged page is not fetched from the other")
def test_one_other_node_is_enough_to_mend_a_page(new_shard):
    shard = new_shard().up(standbys=1)
    shard.sql("CREATE TABLE notes (note text); INSERT INTO notes VALUES ('first words')")
    shard.await_replay()
    shard.run("backup", "create", "--from", "n2", "--checkpoint-spread", "1ms")
    shard.run("cluster", "stop", "n2")
    pages = shard.dir / "n2/pages/000000.pages"
    with pages.open("r+b") as file:
        os.pwrite(file.fileno(), b"!", pages.read_bytes().index(b"first words"))
    start(shard, "n2")
    eventually("n2 has started", lambda: shard.node("n2")["state"] in ("standby", "unusable"))

    def reads():
        with contextlib.suppress(psycopg.Error):
            return shard.sql("SELECT note FROM notes", node="n2")

    with shows_the_bug():
        eventually("n2 has the page again", reads, 8)


@known_issue("after a rollback the other nodes resync, which reads all their pages, in place of a rewind")
def test_nodes_rewind_after_a_rollback(shard):
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    shard.sql(PAY)
    shard.await_archive()
    for name in ("n3", "n2", "n1"):
        shard.run("cluster", "stop", name)
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    start(shard, "n1", "n2")
    shard.await_state("n2", "standby")
    method = shard.node("n2")["last_rejoin"]["method"]
    with shows_the_bug():
        assert method != "resync"


@known_issue("a query that begins on a standby over ten seconds behind can fail within the hold limits")
def test_a_query_on_a_standby_that_is_far_behind_keeps_its_snapshot(shard):
    shard.sql("CREATE TABLE pad (id int PRIMARY KEY, body bytea)")
    shard.sql("INSERT INTO pad SELECT generate_series(1, 1000), ''")
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "replay.batch=sleep:15000@20"})
    shard.await_state("n3", "standby")
    with harness.connect(shard.conninfo("n1"), autocommit=True) as writer:
        for _ in range(120):
            writer.execute("UPDATE pad SET body = gen_random_bytes(1024)")
            time.sleep(0.1)
        goal = harness.position(shard.status()["saved_lsn"])
    with harness.connect(shard.conninfo("n3"), autocommit=True) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM pad LIMIT 1")
        eventually("n3 has caught up", lambda: harness.position(shard.node("n3")["replayed_lsn"]) >= goal)
        failure = None
        try:
            reader.execute("SELECT sum(length(body)) FROM pad")
        except psycopg.errors.SerializationFailure as error:
            failure = error
    with shows_the_bug():
        assert failure is None
