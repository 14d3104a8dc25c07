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


@known_issue("an older disk takes etcd back, beside a frozen node and a repository that missed the rest")
def test_an_older_disk_passes_over_no_write_that_the_repository_missed(folder, machines):
    def send(number, node):
        for command in ("serve", "serve-etcd"):
            machines.processes[node, command].send_signal(number)
            if number == signal.SIGSTOP:
                os.waitpid(machines.processes[node, command].pid, os.WUNTRACED)

    machines.sql(Payments.TABLE)
    machines.await_archive()
    machines.await_sync_set("n2", "n3")
    machines.power_off("n3")
    machines.await_sync_set("n2")
    conninfo = machines.conninfo("n1")
    (folder / "repo").rename(folder / "unmounted")
    machines.processes["n2", "serve"].send_signal(signal.SIGSTOP)
    machines.processes["n2", "serve-etcd"].kill()
    send(signal.SIGSTOP, "n1")
    shutil.copytree(machines.home / "n1", folder / "older")
    send(signal.SIGCONT, "n1")
    machines.start("n3", "serve-etcd", "serve")
    machines.await_sync_set("n3")
    machines.await_state("n1", "primary")
    fill = "INSERT INTO payments SELECT n, 1 FROM generate_series(2, 300000) n"  # Past n2's socket buffers.
    harness.sql(conninfo, f"{fill}; {PAY}")
    machines.power_off("n3")
    machines.destroy("n1")
    (folder / "unmounted").rename(folder / "repo")
    (folder / "older").rename(machines.home / "n1")
    machines.start("n1", "serve-etcd", "serve")
    machines.start("n2", "serve-etcd")
    machines.processes["n2", "serve"].send_signal(signal.SIGCONT)
    with contextlib.suppress(AssertionError):
        eventually("a stale node leads", lambda: machines.status()["primary"], 20)
    if machines.status()["primary"]:
        paid = machines.sql("SELECT amount FROM payments WHERE id = 1")
        with shows_the_bug():
            assert paid == [(5,)]


@known_issue("a single node leads from an older copy of its folder if the repository is away at its start")
def test_a_single_node_on_an_older_disk_waits_for_the_repository(lone_node):
    lone_node.sql(Payments.TABLE)
    lone_node.await_archive()
    lone_node.snapshot("n1", "older")
    lone_node.sql(PAY)
    lone_node.await_archive()
    lone_node.kill("n1")
    lone_node.run("cluster", "stop", "n1")
    shutil.rmtree(lone_node.dir / "n1")
    (lone_node.dir / "older").rename(lone_node.dir / "n1")
    (lone_node.dir / "repo").rename(lone_node.dir / "unmounted")
    start(lone_node, "n1")
    with contextlib.suppress(AssertionError):
        eventually("it leads", lambda: lone_node.status()["primary"], 10)
    if lone_node.status()["primary"]:
        paid = lone_node.sql("SELECT * FROM payments")
        with shows_the_bug():
            assert paid == [(1, 5)]


@known_issue("after all nodes restart, an election waits for an absent machine of the shard's own etcd")
def test_a_shard_restarts_by_itself_without_one_machine(machines):
    machines.power_off("n3")
    machines.await_sync_set("n2")
    machines.power_off("n1", "n2")
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd", "serve")
    eventually("a decision", lambda: machines.status()["primary"] or "n3" in machines.reason("n2"))
    with shows_the_bug():
        eventually("a primary", lambda: machines.status()["primary"], 3)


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


@known_issue("after a rollback the other nodes resync, which reads all their pages, in place of a rewind")
def test_nodes_rewind_after_a_rollback(shard):
    shard.sql(Payments.TABLE)
    shard.await_archive()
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
