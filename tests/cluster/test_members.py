"""Who counts as a member, and what its repairs may give up."""

import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import harness
import psycopg
import pytest
from harness import Payments, eventually, position

from bench.tools import free_ports

PAD = "CREATE TABLE pad (id int PRIMARY KEY, body bytea); INSERT INTO pad SELECT generate_series(1, 1000), ''"


def write_log(shard, mebibytes):
    with harness.connect(shard.conninfo(), autocommit=True) as connection:
        for _ in range(mebibytes):
            connection.execute("UPDATE pad SET body = gen_random_bytes(1024)")


def start_copy(shard, spawn, name):
    """Runs a copy of a node's folder, which believes itself to be that node, on other ports."""
    home, port = shard.home / f"{name}-copy", free_ports()
    shard.processes[name, "serve"].send_signal(signal.SIGSTOP)
    shutil.copytree(shard.home / name, home)
    shard.processes[name, "serve"].send_signal(signal.SIGCONT)
    listen = [f"{kind}_listen=127.0.0.1:{port + i}" for i, kind in enumerate(["client", "peer", "admin"])]
    flags = harness.set_flags([f"data_dir={home / 'data'}", *listen])
    return spawn(f"{name}-copy", harness.PROGRAM, "serve", "--config", home / "etc/node.toml", *flags)


def names_a_stray(shard, name):
    return any(f"stray {name}" in problem for problem in shard.status()["problems"])


def test_a_copy_of_a_standby_saves_no_write(machines, spawn):
    machines.sql(Payments.TABLE)
    conninfo = machines.conninfo("n1")
    copy = start_copy(machines, spawn, "n3")
    time.sleep(2)  # Time enough to stream, were it let in.
    standbys = [machines.processes[name, "serve"] for name in ("n2", "n3")]
    with psycopg.connect(conninfo) as connection:
        connection.execute("INSERT INTO payments VALUES (1, 5)")
        for standby in standbys:
            standby.send_signal(signal.SIGSTOP)
            os.waitpid(standby.pid, os.WUNTRACED)  # Until then, some of its threads may still flush.
        connection.pgconn.send_query(b"COMMIT")
        time.sleep(2)
        connection.pgconn.consume_input()
        waiting = connection.pgconn.is_busy()
        for standby in standbys:
            standby.send_signal(signal.SIGCONT)
        connection.close()
    assert waiting
    eventually("status names the stray", lambda: names_a_stray(machines, "n3"))
    copy.kill()
    eventually("status forgets it", lambda: not names_a_stray(machines, "n3"))


def test_a_copy_of_the_primary_never_leads(machines, spawn):
    machines.sql(Payments.TABLE)
    with Payments(machines.conninfo()) as payments:
        start_copy(machines, spawn, "n1")
        eventually("status names the stray", lambda: names_a_stray(machines, "n1"))
        machines.processes["n1", "serve"].kill()
        assert machines.primary(other_than="n1") in ("n2", "n3")
        payments.await_more()
    payments.check(machines.conninfo())


@pytest.mark.parametrize("stall", ["rewind.before_sync", "follow.before_stream"])
def test_a_resync_keeps_the_second_copy_of_saved_writes(shard, stall):
    shard.sql(f"{Payments.TABLE}; {PAD}")
    shard.await_archive()
    (shard.dir / "repo").rename(shard.dir / "repo-away")
    # The stall holds the resync back while it copies, or once it has.
    visit = 1 if stall.startswith("rewind") else 2
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": f"{stall}=sleep:3000@{visit}"})
    shard.await_state("n2", "standby")
    write_log(shard, 2)
    shard.kill("n3")
    for number in range(10):
        shard.sql("INSERT INTO payments VALUES (%s, 5)", [number])

    resync = subprocess.Popen([harness.PROGRAM, "resync", "n2", "--dir", shard.dir])
    try:
        eventually("the resync has begun", lambda: "-> resyncing" in (shard.dir / "n2.log").read_text())
        time.sleep(1)
        shard.kill("n1")
        shutil.rmtree(shard.dir / "n1")
    finally:
        resync.kill()
        resync.wait()
    (shard.dir / "repo-away").rename(shard.dir / "repo")
    for name in ("n1", "n3"):
        shard.run("cluster", "start", name)
    shard.primary()
    assert shard.sql("SELECT count(*) FROM payments") == [(10,)]


def test_a_new_member_that_leads_keeps_the_log_of_an_absent_one_held(new_shard):
    shard = new_shard().up(settings=["redo_time=1s"])
    shard.sql(PAD)
    write_log(shard, 10)
    shard.await_replay()
    eventually("old log goes", lambda: position(shard.node("n1")["log"]["start_lsn"]) > 0)
    shard.kill("n3")
    shard.await_state("n3", "down")
    write_log(shard, 1)
    beyond_n3 = position(shard.status()["saved_lsn"])
    write_log(shard, 9)
    shard.await_archive()
    # Clean-up writes log of its own, so only now is it known how far n3 got.
    needed = holds_on(shard, "n1")["standby n3"]
    assert needed <= beyond_n3 - 2**20
    shard.run("node", "add", "n4")
    assert shard.json("switchover", "--to", "n4")["primary"] == "n4"
    write_log(shard, 10)
    end = position(shard.status()["saved_lsn"])
    eventually("a checkpoint", lambda: all(position(shard.node(n)["redo_lsn"]) >= end for n in ("n1", "n2")))
    time.sleep(1)  # For the log that is released to go.
    for name in ("n1", "n2"):
        assert position(shard.node(name)["log"]["start_lsn"]) <= needed
    shard.kill("n4")
    shard.run("cluster", "start", "n4")
    shard.await_state("n4", "standby")
    assert 0 < position(shard.node("n4")["log"]["members_need_lsn"]) <= needed
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "follow.before_stream=sleep:600000"})
    own_end = eventually("n3 has opened its log", lambda: position(shard.node("n3")["flushed_lsn"] or "0/0"))
    shard.kill("n3")
    assert needed <= own_end


def holds_on(shard, name):
    return {hold["holder"]: position(hold["from_lsn"]) for hold in shard.node(name)["log"]["held_by"]}


def test_a_dead_nodes_hold_on_the_log_passes_to_nobody(new_shard, spawn):
    shard = new_shard().up(standbys=3)
    shard.sql(PAD)
    shard.kill("n4")
    shard.await_state("n4", "down")
    write_log(shard, 2)
    beyond_n4 = position(shard.status()["saved_lsn"])
    shard.await_archive()
    for name in ("n2", "n3"):  # A standby that connects hears at once what each member needs.
        shard.run("cluster", "stop", name)
        shard.run("cluster", "start", name)
        shard.await_state(name, "standby")
    shard.await_sync_set("n2", "n3")
    shard.run("cluster", "stop", "n1")
    successor = shard.primary(other_than="n1")
    stuck = {"TIDELINE_FAULTS": "follow.before_stream=sleep:600000"}
    spawn("add", harness.PROGRAM, "node", "add", "n5", *shard.flags, env=stuck)
    eventually("n5 runs", lambda: "catching_up" in [node["state"] for node in shard.status()["nodes"]])
    eventually("n5 holds log", lambda: "standby n5" in holds_on(shard, successor))
    holds = holds_on(shard, successor)
    shard.kill("n5")
    assert holds["standby n4"] < beyond_n4 <= min(holds["standby n1"], holds["standby n5"])


def write_past_a_copy_and_the_archive(lone_node):
    lone_node.await_archive()
    (lone_node.dir / "repo").rename(lone_node.dir / "disk")
    lone_node.snapshot("n1", "copy")
    lone_node.sql(Payments.TABLE)


def start_the_copy_on_other_ports(lone_node, spawn):
    port = free_ports()
    listen = [f"{kind}_listen=127.0.0.1:{port + i}" for i, kind in enumerate(["client", "peer", "admin"])]
    flags = harness.set_flags([f"data_dir={lone_node.dir / 'copy'}", *listen])
    spawn("copy", harness.PROGRAM, "serve", "--config", lone_node.dir / "n1.toml", *flags)


def test_a_copy_of_a_crashed_single_node_does_not_lead_at_another_address(folder, lone_node, spawn):
    write_past_a_copy_and_the_archive(lone_node)
    lone_node.kill("n1")
    lone_node.await_state("n1", "down")
    (lone_node.dir / "disk").rename(lone_node.dir / "repo")
    start_the_copy_on_other_ports(lone_node, spawn)
    log = folder / "copy.log"
    decision = eventually("a decision", lambda: re.search("older copy|election.claimed", log.read_text()))
    assert decision[0] == "older copy"
    lone_node.run("cluster", "start", "n1")
    lone_node.await_state("n1", "primary")
    assert lone_node.sql("SELECT count(*) FROM payments") == [(0,)]


def test_a_copy_of_a_single_node_does_not_lead_while_that_restarts(lone_node, spawn):
    write_past_a_copy_and_the_archive(lone_node)
    start_the_copy_on_other_ports(lone_node, spawn)
    eventually("status names the stray", lambda: names_a_stray(lone_node, "n1"))
    lone_node.kill("n1")
    lone_node.await_state("n1", "down")
    (lone_node.dir / "disk").rename(lone_node.dir / "repo")  # It shows nothing that the copy lacks.
    time.sleep(2)  # Time enough to claim, were it allowed to.
    lone_node.run("cluster", "start", "n1")
    lone_node.await_state("n1", "primary")
    assert lone_node.sql("SELECT count(*) FROM payments") == [(0,)]


def commit_in_background(pool, shard):
    conninfo = shard.conninfo(shard.primary())
    return pool.submit(harness.sql, conninfo, "UPDATE pad SET body = 'pending' WHERE id = 1")


@pytest.mark.parametrize("returns", ["behind", "empty"])
def test_the_last_standby_rejoins_while_a_commit_waits_for_it(new_shard, returns):
    shard = new_shard().up(settings=["redo_distance=8MiB", "redo_time=1s"])
    shard.sql(PAD)
    write_log(shard, 10)
    eventually("old log goes", lambda: position(shard.node("n1")["log"]["start_lsn"]) > 0)
    shard.kill("n3")
    time.sleep(2)  # For a second, the lost standby's last report keeps old versions from being reused.
    write_log(shard, 60)
    shard.await_archive()
    shard.kill("n2")
    with ThreadPoolExecutor() as pool:
        pending = commit_in_background(pool, shard)
        if returns == "empty":
            shutil.rmtree(shard.dir / "n3")
        shard.run("cluster", "start", "n3")
        try:
            pending.result(harness.PATIENCE_S)
        finally:
            shard.run("cluster", "start", "n2")
    shard.run("status", "--wait", "90s")
    shard.run("compare")


def test_an_empty_node_is_partner_enough_for_an_election(new_shard):
    shard = new_shard().up(settings=["redo_time=1s"])
    shard.sql(PAD)
    write_log(shard, 10)
    eventually("old log goes", lambda: position(shard.node("n2")["log"]["start_lsn"]) > 0)
    shard.kill("n3")
    eventually("n2 alone is counted", lambda: shard.status()["sync_set"] == ["n2"])
    shard.kill("n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("cluster", "start", "n1")
    assert shard.primary(other_than="n1") == "n2"
    shard.sql("DELETE FROM pad WHERE id > 10")
    shard.await_state("n1", "standby")
    eventually("n1 has it", lambda: shard.sql("SELECT count(*) FROM pad", node="n1") == [(10,)])


def test_a_resync_that_was_asked_for_resumes_after_a_crash(new_shard):
    shard = new_shard().up(standbys=1)
    shard.sql("CREATE TABLE files (id int PRIMARY KEY, body text)")
    # More than its copiers take at once. They outlast the time between two marks.
    shard.sql("INSERT INTO files SELECT n, repeat('x', 1000000) FROM generate_series(1, 75) n")
    faults = "resync.before_batch=sleep:2100,resync.progress_marked=crash"
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": faults})
    shard.await_state("n2", "standby")
    shard.run("resync", "n2", check=False)
    shard.await_state("n2", "down")
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    assert shard.node("n2")["last_rejoin"]["method"] == "resync"
    eventually("it says so", lambda: "resync.resumed" in (shard.dir / "n2.log").read_text())
    shard.run("compare")
