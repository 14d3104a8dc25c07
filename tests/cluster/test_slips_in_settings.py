"""Settings and secrets that an operator gets nearly right."""

import shutil
import signal

import pytest
from harness import eventually, tideline
from real_shard import Machines

NODES = ("n1", "n2", "n3")


def start_with_a_final_slash_on_n3(folder, spawn):
    shard = Machines(folder, spawn, "ledger", [])
    tideline(*shard.init, "--repo", folder / "repo")
    for node in NODES:
        settings = shard.install(node)
        settings.write_text(settings.read_text().replace('n3/data"', 'n3/data/"'))
    shard.start_all()
    return shard


def test_etcd_lies_beside_a_data_folder_that_has_a_final_slash(folder, spawn):
    shard = start_with_a_final_slash_on_n3(folder, spawn)
    assert not list(shard.data("n3").glob(".etcd*"))


def put_etcd_where_0_5_0_did(shard):
    for path in shard.data("n3").parent.glob("data.etcd*"):
        path.rename(shard.data("n3") / path.name.removeprefix("data"))


def test_etcd_moves_out_of_the_folder_in_which_0_5_0_put_it(folder, spawn):
    shard = start_with_a_final_slash_on_n3(folder, spawn)
    shard.power_off("n3")
    put_etcd_where_0_5_0_did(shard)
    assert (shard.data("n3") / ".etcd/member").exists()
    shard.start("n3", "serve-etcd", "serve")
    eventually("the member is back", lambda: shard.started_in_etcd("n3") == 3)
    shard.await_state("n3", "standby")
    shard.power_off("n3")
    shutil.rmtree(shard.data("n3"))
    shard.start("n3", "serve-etcd")
    eventually("it has kept its data", lambda: shard.started_in_etcd("n3") == 3)


def test_the_data_of_a_running_etcd_is_not_moved(folder, spawn):
    shard = start_with_a_final_slash_on_n3(folder, spawn)
    shard.processes["n3", "serve-etcd"].send_signal(signal.SIGSTOP)  # It keeps its lock, and misses no file.
    put_etcd_where_0_5_0_did(shard)
    second = tideline("serve-etcd", "--config", shard.home / "n3/etc/node.toml", check=False)
    assert second.returncode != 0 and "another process holds" in second.stderr
    assert (shard.data("n3") / ".etcd/member").exists()


@pytest.mark.parametrize("token", ["a" * 32 + " \n", "A" * 64 + "\nBB==\n", "a" * 32 + "%41"])
def test_a_reload_refuses_a_token_that_nobody_can_send(lone_node, token):
    file, log = lone_node.dir / "secrets/admin_token", lone_node.dir / "n1.log"
    old = file.read_text()
    file.write_text(token)
    lone_node.signal("n1", signal.SIGHUP)
    eventually("the reload ends", lambda: "node.reload" in log.read_text())
    file.write_text(old)
    assert "nobody can send" in log.read_text()
    assert lone_node.heard("restore-point", "still-in").returncode == 0


def test_a_shard_serves_with_a_failover_timeout_that_means_never(new_shard):
    shard = new_shard().up(settings=["failover_timeout=26000d"])
    shard.kill("n1")
    shard.sql("CREATE TABLE payments (id int)", node=shard.primary(other_than="n1"))


def test_a_new_node_does_not_get_a_repository_that_the_others_do_not_use(machines, folder):
    settings, former = machines.kit / "shard.toml", folder / "former"
    settings.write_text(settings.read_text().replace(str(folder / "repo"), str(former)))
    addition = ("node", "add", machines.place("n4"))
    assert "the nodes archive to" in machines.heard(*addition).stderr
    assert machines.heard(*addition, "--node-set", f"repo={former}").returncode == 0
