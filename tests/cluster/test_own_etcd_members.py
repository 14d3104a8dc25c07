"""The members of a shard change, and with them those of its own etcd and the operator's files."""

import shutil
import tomllib

from harness import Payments, eventually, tideline
from real_shard import Machines


def test_a_node_that_moves_with_its_disk_takes_its_new_place_in_etcd(machines):
    machines.power_off("n2")
    machines.await_state("n2", "down")
    machines.run("node", "replace", "n2", f"n2=127.0.0.1:{machines.port('n6')}")
    shutil.rmtree(machines.home / "n2/etc")
    machines.install("n2")
    machines.start("n2", "serve-etcd", "serve")
    etcd = machines.processes["n2", "serve-etcd"]
    eventually("it starts or ends", lambda: machines.started_in_etcd("n1") == 3 or etcd.poll() is not None)
    assert etcd.poll() is None


def test_status_names_a_member_of_etcd_that_a_node_does_not_know_of(machines):
    settings = machines.home / "n1/etc/shard.toml"
    text = settings.read_text()
    for entry in (f"n3=127.0.0.1:{machines.port('n3') + 4}", f"https://127.0.0.1:{machines.port('n3') + 3}"):
        assert f', "{entry}"' in text
        text = text.replace(f', "{entry}"', "")
    settings.write_text(text)
    machines.processes["n1", "serve"].kill()
    machines.processes["n1", "serve"].wait()
    machines.start("n1", "serve")
    eventually("a warning", lambda: any("n3 is missing" in each for each in machines.status()["problems"]))


def empty_etcd(machines, *nodes):
    machines.power_off("n1", "n2", "n3")
    for node in nodes:
        shutil.rmtree(f"{machines.data(node)}.etcd")
        machines.start(node, "serve-etcd", "serve")


def test_a_removed_node_that_recovers_etcd_takes_no_part_in_the_new_record(machines):
    machines.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 5)")
    machines.run("switchover", "--to", "n2")
    machines.run("node", "remove", "n1")
    copies = [machines.data(node) / "shard.json" for node in ("n1", "n2", "n3")]
    eventually("all know", lambda: all('"name":"n1"' not in copy.read_text() for copy in copies))
    empty_etcd(machines, "n1", "n2", "n3")
    older_settings = ("--config", machines.home / "n2/etc/shard.toml")
    eventually("a record", lambda: tideline("recover-etcd", *older_settings, check=False).returncode == 0)
    assert machines.sql("SELECT * FROM payments", node=machines.primary()) == [(1, 5)]


def test_recovering_etcd_without_a_node_takes_it_out_of_the_operators_settings(machines):
    machines.await_archive()
    eventually("a copy", lambda: '"sync_set":["n2","n3"]' in (machines.data("n1") / "shard.json").read_text())
    empty_etcd(machines, "n1", "n2")
    eventually(
        "a record", lambda: machines.run("recover-etcd", "--without", "n3", check=False).returncode == 0
    )
    assert f"n3=127.0.0.1:{machines.port('n3') + 2}" not in (machines.kit / "shard.toml").read_text()


def test_a_rollback_without_a_node_takes_it_out_of_the_operators_settings(machines):
    machines.sql(Payments.TABLE)
    machines.run("backup", "create")
    machines.run("restore-point", "good")
    lost = machines.standbys()[-1]
    machines.power_off(lost)
    done = machines.heard("rollback", "--to-name", "good", "--yes", "--without", lost)
    assert done.returncode == 0, done.stderr
    seeds = tomllib.loads((machines.kit / "shard.toml").read_text())["admin_seeds"]
    assert {seed.partition("=")[0] for seed in seeds} == {"n1", "n2", "n3"} - {lost}


def lose_n3_with_a_secret_of_its_own(folder, spawn):
    (folder / "own").touch(0o600)
    (folder / "own").write_text("t" * 64)
    shard = Machines(folder, spawn, "ledger", [f"n3.monitor_token_file={folder / 'own'}"])
    tideline(*shard.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
    shard.start_all()
    shard.power_off("n3")
    shard.await_state("n3", "down")
    shard.primary()
    return shard


def test_a_successor_keeps_a_secret_of_the_old_nodes_own(folder, spawn):
    shard = lose_n3_with_a_secret_of_its_own(folder, spawn)
    shard.run("node", "replace", "n3", shard.place("n4"))
    assert (shard.kit / "nodes/n4/secrets/monitor_token").read_text() == "t" * 64


def test_adding_a_member_again_keeps_its_own_settings(folder, spawn):
    shard = lose_n3_with_a_secret_of_its_own(folder, spawn)
    own = shard.kit / "nodes/n3"
    settings = tomllib.loads((own / "node.toml").read_text())
    address = shard.place("n3").split("@")[0]
    shard.refusal("node", "add", f"{address}@elsewhere")
    assert tomllib.loads((own / "node.toml").read_text()) == settings
    eventually("it is added again", lambda: shard.run("node", "add", address, check=False).returncode == 0)
    assert tomllib.loads((own / "node.toml").read_text()) == settings
    assert (own / "secrets/monitor_token").read_text() == "t" * 64
