"""A write is saved on two nodes, in two zones, whenever a second serves; and the set can always change."""

import contextlib
import http.client
import json
import signal
import socket
import ssl
import tomllib

import harness
import psycopg
import pytest
from harness import Payments, eventually
from relay import Relay

SLOW_DISK = {"TIDELINE_FAULTS": "log.sync=sleep:400"}


def zones(letters):
    return [f"n{number}.zone={zone}" for number, zone in enumerate(letters, start=1)]


def problems(shard):
    return " ".join(shard.status()["problems"])


def test_a_slow_standby_saves_the_writes_of_a_shard_that_grew(lone_node):
    lone_node.sql(Payments.TABLE)
    with Payments(lone_node.conninfo()):
        lone_node.run("node", "add", "n2", env=SLOW_DISK)
        eventually("n2 saves writes", lambda: lone_node.status()["sync_set"] == ["n2"], 30)


def test_a_slow_second_zone_saves_the_writes(new_shard):
    shard = new_shard().up(standbys=1, settings=zones("aa"))
    shard.sql(Payments.TABLE)
    with Payments(shard.conninfo()):
        shard.run("node", "add", "n3@b", env=SLOW_DISK)
        eventually("n3 saves writes", lambda: shard.status()["sync_set"] == ["n3"], 30)


def test_a_second_zone_serves_only_once_it_saves_the_writes(new_shard, spawn):
    shard = new_shard().up(standbys=1, settings=[*zones("aa"), harness.STEADY])
    host, port = tomllib.loads((shard.dir / "n1.toml").read_text())["peer_address"].split(":")
    with socket.socket() as closed:
        closed.bind((host, 0))
        with Relay(*closed.getsockname()) as relay:
            route = f"peer_routes=n1={host}:{relay.port}"
            spawn("add", harness.PROGRAM, "node", "add", "n3@b", "--node-set", route, *shard.flags)
            eventually("n3 has read the record", (shard.dir / "n3/shard.json").exists)
            eventually("and tries to follow", lambda: "cannot follow" in (shard.dir / "n3.log").read_text())
            shard.run("cluster", "stop", "etcd")
            relay.target = (host, int(port))
            eventually(
                "n3 has caught up", lambda: "n3" in shard.standbys() or "yet to record" in shard.reason("n3")
            )
            assert "n3" not in shard.standbys()
            shard.run("cluster", "start", "etcd")
            shard.await_state("n3", "standby")
            assert shard.status()["sync_set"] == ["n3"]


def test_a_node_without_a_zone_does_not_pass_for_another_zone(new_shard):
    shard = new_shard().up(standbys=1, settings=zones("ab"))
    shard.run("node", "add", "n3")
    assert "n3 has no zone" in problems(shard)
    assert shard.status()["sync_set"] == ["n2"]


def test_the_last_working_standby_is_not_replaced_in_place(new_shard):
    shard = new_shard().up(standbys=1)
    assert "one disk" in shard.refusal("node", "replace", "n2", "n2@b")
    assert shard.status()["sync_set"] == ["n2"]


def test_the_last_standby_that_has_pages_is_not_replaced_in_place(steady_shard, spawn):
    steady_shard.run("cluster", "stop", "n3")
    steady_shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "resync.marked=sleep:600000"})
    steady_shard.await_state("n3", "standby")
    spawn("resync", harness.PROGRAM, "resync", "n3", *steady_shard.flags)
    try:
        steady_shard.await_state("n3", "resyncing")
        assert "all the data" in steady_shard.refusal("node", "replace", "n2", "n2")
    finally:
        steady_shard.kill("n3")


def test_a_replacement_that_fails_midway_keeps_the_bar(steady_shard):
    steady_shard.run("node", "bar", "n3")
    (steady_shard.dir / "n4.log").mkdir()  # So it is registered, but cannot be started.
    steady_shard.refusal("node", "replace", "n3", "n4")
    (steady_shard.dir / "n4.log").rmdir()
    assert steady_shard.node("n4")["barred"]


def test_the_only_standby_of_the_second_zone_is_not_replaced_in_place(new_shard):
    shard = new_shard().up(settings=["n1.zone=a", "n2.zone=a", "n3.zone=b"])
    shard.run("pause")
    refused = shard.run("node", "replace", "n3", "n3@b", check=False)
    assert "one zone" in refused.stderr and refused.returncode == 1


def test_a_single_node_that_restarts_while_it_grows_goes_on_and_says_so(lone_node, spawn):
    lone_node.sql(Payments.TABLE)
    stuck = {"TIDELINE_FAULTS": "follow.before_stream=sleep:600000"}
    spawn("add", harness.PROGRAM, "node", "add", "n2", *lone_node.flags, env=stuck)
    eventually("n2 runs", lambda: "catching_up" in [node["state"] for node in lone_node.status()["nodes"]])
    assert "saved on n1 alone" in problems(lone_node)
    lone_node.kill("n1")
    lone_node.await_state("n1", "down")
    lone_node.run("cluster", "start", "n1")
    lone_node.primary()
    lone_node.sql("INSERT INTO payments VALUES (1, 5)")
    lone_node.kill("n2")


def lose_together(shard, *names):
    """Without etcd, the set cannot shrink to the one that dies last."""
    shard.await_sync_set(*names)
    shard.signal("etcd", signal.SIGSTOP)
    try:
        for name in names:
            shard.run("cluster", "stop", name)
    finally:
        shard.signal("etcd", signal.SIGCONT)
    eventually("etcd is back", lambda: shard.run("resume", check=False).returncode == 0)
    shard.await_sync_set(*names)


@pytest.mark.parametrize("letters", ["aaa", "aabb"])
def test_standbys_that_are_lost_together_can_be_removed(new_shard, letters):
    shard = new_shard().up(standbys=len(letters) - 1, settings=zones(letters))
    shard.sql(Payments.TABLE)
    lost = [f"n{len(letters) - 1}", f"n{len(letters)}"]
    lose_together(shard, *lost)
    for name in lost:
        shard.run("node", "remove", name, "--accept-one-copy")
    shard.await_state("n1", "primary")
    shard.sql("INSERT INTO payments VALUES (1, 5)")


def test_a_standby_that_outlives_its_removed_partner_saves_writes_again(shard):
    shard.sql(Payments.TABLE)
    lose_together(shard, "n2", "n3")
    shard.run("node", "remove", "n2", "--accept-one-copy")
    shard.run("cluster", "start", "n3")
    shard.await_state("n1", "primary")
    shard.sql("INSERT INTO payments VALUES (1, 5)")


def fill_etcd(shard, action="ACTIVATE"):
    port = int(psycopg.conninfo.conninfo_to_dict(shard.conninfo("n1"))["port"]) + 98
    secrets = shard.dir / "secrets"
    trust = ssl.create_default_context(cafile=secrets / "etcd-ca.crt")
    trust.load_cert_chain(secrets / "etcd.crt", secrets / "etcd.key")
    with contextlib.closing(http.client.HTTPSConnection("127.0.0.1", port, context=trust)) as etcd:
        alarm = {"action": action, "memberID": 1, "alarm": "NOSPACE"}
        etcd.request("POST", "/v3/maintenance/alarm", json.dumps(alarm))
        assert etcd.getresponse().status == 200


def test_a_change_that_a_full_etcd_refused_leaves_the_old_set_counted(shard):
    shard.sql(Payments.TABLE)
    shard.await_sync_set("n2", "n3")
    fill_etcd(shard)
    with Payments(shard.conninfo()) as payments:
        shard.signal("n2", signal.SIGSTOP)
        eventually("etcd refuses", lambda: "sync_set.held" in (shard.dir / "n1.log").read_text())
        shard.signal("n2", signal.SIGCONT)
        shard.kill("n3")
        payments.await_more()


def test_a_restarted_standby_stands_in_for_the_process_that_the_record_still_names(steady_shard):
    shard = steady_shard
    shard.sql(Payments.TABLE)
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "sync_set.before_swap=fail"})
    shard.await_state("n2", "standby")
    shard.run("switchover", "--to", "n2")
    shard.sql("INSERT INTO payments VALUES (1, 5)", node="n2")
    for name in ("n1", "n3"):
        shard.run("cluster", "stop", name)
        shard.run("cluster", "start", name)
        shard.await_state(name, "standby")
        eventually(f"{name} has caught up", lambda name=name: shard.node(name)["trusted"])
    shard.kill("n2")
    assert shard.sql("SELECT * FROM payments", node=shard.primary(other_than="n2")) == [(1, 5)]


def test_replacing_a_dead_standby_in_place_beside_a_barred_one_says_what_to_do(steady_shard):
    steady_shard.run("node", "bar", "n3")
    steady_shard.await_sync_set("n2")
    steady_shard.run("cluster", "stop", "n2")
    assert "node unbar" in steady_shard.refusal("node", "replace", "n2", "n2")
    steady_shard.run("node", "unbar", "n3")
    steady_shard.run("node", "replace", "n2", "n2")
