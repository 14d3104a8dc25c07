"""What else may happen while a rollback runs, or after its leader has died."""

import os
import shutil
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PROGRAM, Payments, eventually, tideline

from tests.cluster.test_older_etcd import snapshot_etcd
from tests.torture.links import Links

ROLL_BACK = ("rollback", "n3", "--to-name", "good", "--yes")
PAID = "SELECT id FROM payments ORDER BY id"


def make_a_mistake(shard, fault_of_n3=""):
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": fault_of_n3})
    shard.await_state("n3", "standby")
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql("DELETE FROM payments")
    shard.await_archive()


def check_a_restore(shard, new_shard):
    shard.primary()
    shard.sql("INSERT INTO payments VALUES (3, 1)")
    shard.await_archive()
    copy = new_shard("copy").up("--from-repo", shard.dir / "repo", standbys=0)
    assert copy.sql(PAID) == shard.sql(PAID)


def test_a_leader_that_returns_too_late_leaves_the_repository_alone(steady_shard, new_shard):
    shard = steady_shard
    make_a_mistake(shard, "rollback.marked=crash")
    assert "The rollback is recorded" in shard.heard(*ROLL_BACK).stderr
    for name in ("n3", "n2", "n1"):
        shard.run("cluster", "stop", name)
    shard.run("restore", "--reuse", "--accept-data-loss", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    for name in ("n2", "n1"):
        shard.run("cluster", "start", name)
    shard.primary()
    shard.sql("INSERT INTO payments VALUES (2, 1)")
    shard.await_archive()
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "standby")
    check_a_restore(shard, new_shard)


def test_an_expiry_after_the_decision_keeps_the_targets_backup(steady_shard, new_shard):
    shard = steady_shard
    make_a_mistake(shard, "rollback.marked=crash")
    shard.run("backup", "create")
    assert "The rollback is recorded" in shard.heard(*ROLL_BACK).stderr
    shard.run("backup", "expire", "--keep", 1, check=False)  # A refusal is as good.
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3")
    check_a_restore(shard, new_shard)


def test_a_leader_takes_an_older_etcd_for_no_damage_of_its_own(steady_shard):
    shard = steady_shard
    shard.run("pause")
    snapshot_etcd(shard)
    make_a_mistake(shard, "rollback.before_record=crash")
    assert shard.heard(*ROLL_BACK).returncode == 1
    for name in ("n3", "etcd"):
        shard.run("cluster", "stop", name)
    shutil.rmtree(shard.dir / "etcd")
    (shard.dir / "snapshot").rename(shard.dir / "etcd")
    for name in ("etcd", "n3"):
        shard.run("cluster", "start", name, check=False)
    eventually("n3 looks at its plan", lambda: "finishing a rollback" in (shard.dir / "n3.log").read_text())
    shard.await_etcd()
    assert shard.heard("recover-etcd").returncode == 0
    eventually("a decision", lambda: shard.node("n3")["state"] in ("standby", "primary", "unusable"))
    assert shard.node("n3")["state"] != "unusable"


def test_a_leader_that_is_removed_meanwhile_decides_nothing(steady_shard):
    shard = steady_shard
    make_a_mistake(shard, "rollback.staged=sleep:10000")
    with ThreadPoolExecutor() as pool:
        command = pool.submit(shard.heard, *ROLL_BACK)
        eventually("it stages", (shard.dir / "n3/rollback").exists)
        # With --dir, that would also end its process. After a stall it may come too late, and be refused.
        tideline("node", "remove", "n3", "--config", shard.dir / "shard.toml", check=False)
        rolled_back = command.result().returncode == 0
    shard.primary()
    shard.sql("INSERT INTO payments VALUES (2, 1)")
    assert shard.sql(PAID) == ([(1,), (2,)] if rolled_back else [(2,)])


def route_etcd(shard, links, node, *flags):
    [endpoint] = tomllib.loads((shard.dir / "shard.toml").read_text())["etcd_endpoints"]
    relay = links.route(node, "etcd", ("127.0.0.1", int(endpoint.rpartition(":")[2])))
    shard.run("cluster", "stop", node)
    shard.run("cluster", "start", node, "--set", f"etcd_endpoints=https://{relay}", *flags)
    shard.await_state(node, "standby")


def test_writes_resume_if_the_primary_could_not_tell_etcd_of_the_rollback(steady_shard, spawn):
    shard, links = steady_shard, Links()
    route_etcd(shard, links, "n2")
    shard.run("switchover", "--to", "n2")
    make_a_mistake(shard)
    links.cut([("n2", "etcd")], loudly=True)
    command = spawn("rollback", PROGRAM, *ROLL_BACK, *shard.flags)
    shard.await_state("n2", "catching_up")
    command.terminate()
    shard.await_state("n2", "primary")
    shard.sql("INSERT INTO payments VALUES (2, 2)")


def test_a_rollback_that_waited_for_its_answer_does_not_undo_another(steady_shard):
    shard = steady_shard
    make_a_mistake(shard)
    shard.run("restore-point", "late")
    terminal, its_end = os.openpty()
    words = [PROGRAM, "rollback", "n2", "--to-name", "late", *shard.flags]
    with subprocess.Popen(words, stdin=its_end, stdout=subprocess.PIPE, stderr=its_end, text=True) as waiting:
        try:
            assert any("Next primary" in line for line in waiting.stdout)
            shard.run(*ROLL_BACK)
            shard.run("status", "--wait", "60s")
        finally:
            os.write(terminal, b"yes\n")
    assert waiting.returncode == 1
    for descriptor in (terminal, its_end):
        os.close(descriptor)
    assert shard.sql(PAID) == [(1,)]


@pytest.mark.parametrize("crosses_a_switchover", [False, True])
def test_a_standby_that_cannot_read_etcd_stops_serving(steady_shard, crosses_a_switchover):
    shard, links = steady_shard, Links()
    route_etcd(shard, links, "n2")
    make_a_mistake(shard)
    if crosses_a_switchover:
        for successor in ("n3", "n1"):
            shard.run("switchover", "--to", successor)
            shard.run("status", "--wait", "60s")
        shard.sql("INSERT INTO payments VALUES (3, 3)")
        shard.await_replay()
        shard.await_archive()
    links.cut([("n2", "etcd")], loudly=True)
    done = shard.heard(*ROLL_BACK)
    assert done.returncode == 0, done.stderr
    eventually("n2 asks etcd", lambda: shard.node("n2")["state"] == "catching_up")
    links.heal(deliver_late=False)
    shard.await_state("n2", "standby")
    assert shard.sql(PAID, node="n2") == [(1,)]


@pytest.mark.parametrize(("loudly", "was_stopped"), [(False, False), (True, False), (False, True)])
def test_a_rollback_refuses_while_a_standby_is_cut_off(steady_shard, loudly, was_stopped):
    shard, links = steady_shard, Links()
    make_a_mistake(shard)
    host, port = shard.node("n2")["peer_address"].split(":")
    route = links.route("n3", "n2", (host, int(port)))
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", "--set", f"peer_routes=n2={route}")
    shard.await_state("n3", "standby")
    if was_stopped:  # For all that n3 can see, it has started since the command looked.
        shard.run("cluster", "stop", "n2")
    links.cut([("n3", "n2")], loudly=loudly)
    eventually("a refusal", lambda: "n2 does not answer n3" in shard.refusal(*ROLL_BACK))
    links.heal(deliver_late=False)
    done = shard.heard(*ROLL_BACK)
    assert done.returncode == 0, done.stderr
    assert shard.sql(PAID) == [(1,)]


def test_a_standby_that_can_call_nobody_stops_serving(steady_shard):
    shard, links = steady_shard, Links()
    make_a_mistake(shard)
    peers = {name: shard.node(name)["peer_address"].split(":") for name in ("n1", "n3")}
    routes = [f"{name}={links.route('n2', name, (host, int(port)))}" for name, (host, port) in peers.items()]
    route_etcd(shard, links, "n2", "--set", f"peer_routes={','.join(routes)}")
    links.cut([("n2", callee) for callee in ("n1", "n3", "etcd")], loudly=True)
    done = shard.heard(*ROLL_BACK)
    assert done.returncode == 0, done.stderr
    eventually("n2 stops serving", lambda: shard.node("n2")["state"] != "standby")
    links.heal(deliver_late=False)
    shard.await_state("n2", "standby")
    assert shard.sql(PAID, node="n2") == [(1,)]


def test_status_gives_no_position_of_the_abandoned_history(steady_shard):
    shard = steady_shard
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "rewind.planned=fail"})
    shard.await_state("n3", "standby")
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql("CREATE TABLE mistake AS SELECT generate_series(1, 20000)")
    shard.await_replay()
    abandoned = shard.saved()
    done = shard.heard("rollback", "n2", "--to-name", "good", "--yes")
    assert done.returncode == 0, done.stderr
    assert shard.saved() < abandoned
