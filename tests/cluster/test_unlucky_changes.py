"""A change of the members or of the history meets a fault of etcd, a clock or the repository."""

import contextlib
import tomllib

import psycopg
import pytest
from harness import PROGRAM, STEADY, Payments, eventually

from tests.cluster.test_rollback_mishaps import make_a_mistake, route_etcd
from tests.cluster.test_sync_set import fill_etcd, lose_together
from tests.cluster.test_unbroken_past import paid_at, pay, with_window
from tests.torture.disk import Disk
from tests.torture.links import Links
from tests.torture.machines import SHIM


def test_a_primary_goes_on_after_its_standbys_and_the_repository_are_lost(steady_shard):
    shard = steady_shard
    shard.sql(Payments.TABLE)
    shard.await_archive()
    (shard.dir / "repo").rename(shard.dir / "lost")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    lose_together(shard, "n2", "n3")
    removal = ("node", "remove", "--accept-one-copy")
    advice = "failover --accept-data-loss --without-repository"
    eventually("the advice", lambda: advice in shard.refusal(*removal, "n2"))
    shard.run(*advice.split())
    for name in ("n2", "n3"):
        eventually("it is removed", lambda name=name: shard.run(*removal, name, check=False).returncode == 0)
    shard.await_state("n1", "primary")
    shard.sql("INSERT INTO payments VALUES (2, 5)")
    assert shard.sql("SELECT id FROM payments ORDER BY id") == [(1,), (2,)]


def test_a_first_standby_lets_no_client_in_while_writes_are_saved_on_one_disk(new_shard, spawn):
    shard, links = new_shard().up(standbys=0, settings=[STEADY]), Links()
    peer = tomllib.loads((shard.dir / "n1.toml").read_text())["peer_address"]
    relay = links.route("n2", "n1", ("127.0.0.1", int(peer.rpartition(":")[2])))
    links.cut([("n2", "n1")], loudly=True)
    spawn("add", PROGRAM, "node", "add", "n2", "--node-set", f"peer_routes=n1={relay}", *shard.flags)
    eventually("n2 has started", (shard.dir / "n2.pid").exists)
    fill_etcd(shard)
    links.heal(deliver_late=False)
    eventually("n2 has caught up", lambda: shard.standbys() or "yet to record" in shard.reason("n2"))
    assert not shard.standbys()
    fill_etcd(shard, "DEACTIVATE")
    shard.await_state("n2", "standby")
    assert shard.node("n2")["sync"]


def test_a_standby_without_etcd_stops_serving_when_a_newcomer_leads_a_rollback(steady_shard):
    shard, links = steady_shard, Links()
    route_etcd(shard, links, "n2")
    make_a_mistake(shard)
    links.cut([("n2", "etcd")], loudly=True)
    shard.run("node", "add", "n4")
    done = shard.heard("rollback", "n4", "--to-name", "good", "--yes")
    assert done.returncode == 0, done.stderr
    shard.await_state("n2", "catching_up")
    links.heal(deliver_late=False)
    shard.await_state("n2", "standby")
    assert shard.sql("SELECT id FROM payments", node="n2") == [(1,)]


def test_times_that_a_rollback_gave_up_are_refused_though_its_leaders_clock_is_behind(new_shard):
    shard = with_window(new_shard, standbys=2)
    shard.run("cluster", "stop", "n3")
    with contextlib.closing(Disk(shard.dir / "n3", str(shard.dir / "repo"), SHIM)) as machine:
        machine["clock_seconds"] = -600
        shard.run("cluster", "start", "n3", env=machine.environment)
        shard.await_state("n3", "standby")
        shard.run("backup", "create")
        pay(shard, 1)
        shard.run("restore-point", "before")
        given_up = pay(shard, 2)
        shard.await_archive()
        shard.run("rollback", "n3", "--to-name", "before", "--yes")
        shard.run("status", "--wait", "60s")
        pay(shard, 3)
        machine["clock_seconds"] = 0
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="given up"):
            paid_at(shard, given_up)
        shard.run("cluster", "stop", "n3")
