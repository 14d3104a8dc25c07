"""The manual's way to a real shard, with each machine played by a folder and five ports."""

import os
import re
import shutil
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime

import harness
import psycopg
import pytest
from harness import (
    ROOT,
    SMALL,
    Payments,
    Shard,
    eventually,
    require_tool,
    set_flags,
    sql,
    tideline,
)

from bench.tools import free_ports


class Machines(Shard):
    def __init__(self, folder, spawn, name, settings):
        self.kit, self.home, self.spawn = folder / f"{name}-kit", folder / name, spawn
        super().__init__("--config", self.kit / "shard.toml")
        self.first_port, self.processes = free_ports(), {}
        nodes = [word for node in ("n1", "n2", "n3") for word in ("--node", self.place(node))]
        settings = [*SMALL, *settings, *(f"{node}.data_dir={self.data(node)}" for node in ("n1", "n2", "n3"))]
        self.init = ["init", "--out", self.kit, "--shard", name, *nodes, *set_flags(settings)]

    def port(self, node):
        return self.first_port + 10 * int(node[1:])

    def place(self, node):
        return f"{node}=127.0.0.1:{self.port(node)}@zone-{node}"

    def data(self, node):
        return self.home / node / "data"

    def install(self, node):
        return shutil.copytree(self.kit / "nodes" / node, self.home / node / "etc") / "node.toml"

    def start(self, node, *commands):
        for command in commands:
            name, config = f"{self.home.name}-{node}-{command}", self.home / node / "etc/node.toml"
            self.processes[node, command] = self.spawn(name, harness.PROGRAM, command, "--config", config)

    def start_all(self):
        for node in ("n1", "n2", "n3"):
            self.start(node, "serve-etcd", "serve")
        tideline("init", "--out", self.kit, "--register")
        self.run("status", "--wait", "90s")

    def add(self, node, *command):
        said = self.run(
            "node", *command, self.place(node), "--node-set", f"data_dir={self.data(node)}"
        ).stdout
        self.install(node)
        self.start(node, *(["serve-etcd"] if "tideline-etcd" in said else []), "serve")
        self.run("status", "--wait", "90s")

    def restart_with_new_settings(self, node):
        shutil.copy(self.kit / "shard.toml", self.home / node / "etc")
        self.processes[node, "serve"].terminate()
        assert self.processes[node, "serve"].wait() == 0
        self.start(node, "serve")
        self.run("status", "--wait", "90s")

    def destroy(self, *nodes):
        for (node, _), process in self.processes.items():
            if node in nodes:
                process.kill()
                process.wait()
        for node in nodes:
            shutil.rmtree(self.home / node)

    def get(self, node, path):
        trust = ssl.create_default_context(cafile=self.kit / "secrets/ca.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        )
        opener.addheaders = [("Authorization", f"Bearer {self.monitor_token()}")]
        return opener.open(f"https://127.0.0.1:{self.port(node) + 2}{path}").read().decode()

    def monitor_token(self):
        return (self.kit / "secrets/monitor_token").read_text().strip()


@pytest.fixture
def machines(folder, spawn):
    shard = Machines(folder, spawn, "ledger", [])
    tideline(*shard.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
    shard.start_all()
    return shard


@pytest.fixture
def packaged(folder, monkeypatch):
    """Runs the program from the unpacked Debian package, away from the checkout."""
    if "TIDELINE_PROGRAM" not in os.environ:
        require_tool("dpkg-shlibdeps")
        subprocess.run([ROOT / "scripts/package.sh", folder], check=True)
        subprocess.run(["dpkg-deb", "-x", *folder.glob("*.deb"), folder / "root"], check=True)
        monkeypatch.setattr(harness, "PROGRAM", folder / "root/usr/bin/tideline")
    monkeypatch.chdir(folder)


@pytest.mark.usefixtures("packaged")
def test_from_setting_up_to_losing_everything_and_restoring_to_a_time(folder, spawn, s3):
    shard = Machines(folder, spawn, "ledger", [*s3, "backup_at=00:00", "backup_interval=3s", "backup_keep=0"])
    tideline(*shard.init, "--repo", "s3://backups/ledger", "--encrypt")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
    shard.start_all()
    assert "sslmode=verify-full" in shard.conninfo()
    assert not list(shard.home.rglob("ca.key"))
    assert "registered before" in tideline("init", "--out", shard.kit, "--register", check=False).stderr
    assert "not empty" in tideline(*shard.init, "--repo", "s3://backups/other", check=False).stderr

    shard.sql(Payments.TABLE)
    with Payments(shard.conninfo()) as payments:
        eventually(
            "a scheduled backup",
            lambda: "complete" in [each["state"] for each in shard.json("backup", "list")],
        )
        shard.run("switchover", "--to", "n2")
        shard.destroy("n3")
        shard.add("n4", "replace", "n3")
        payments.await_more()
        shard.run("compare")
    time.sleep(0.01)
    moment = datetime.now(UTC).isoformat()
    time.sleep(0.01)
    shard.sql("DELETE FROM payments")
    shard.await_archive()
    key = shutil.copy(shard.kit / "secrets/repo_key", folder / "kept-key")
    shard.destroy("n1", "n2", "n4")
    shutil.rmtree(shard.kit)

    heir = Machines(folder, spawn, "heir", [*s3, f"repo_key_file={key}"])
    tideline(*heir.init, "--repo", "s3://backups/heir")
    config = [heir.install(node) for node in ("n1", "n2", "n3")][0]
    tideline(
        "restore",
        "--config",
        config,
        "--repo",
        "s3://backups/ledger",
        "--to-time",
        moment,
        "--into",
        heir.data("n1"),
    )
    heir.start_all()
    for node in ("n1", "n3"):
        payments.check(heir.conninfo(node))


def test_etcd_outlives_every_machine_that_it_began_on(machines):
    machines.sql(Payments.TABLE)
    with Payments(machines.conninfo()) as payments:
        machines.destroy("n3")
        machines.add("n3", "replace", "n3")  # A new machine at the old address.
        assert "member of etcd" in machines.run("node", "remove", "n2").stdout
        machines.destroy("n2")
        machines.add("n4", "add")
        eventually("old settings are noticed", lambda: "seen by n1, n3" in machines.run("status").stdout)
        for node in ("n1", "n3"):
            machines.restart_with_new_settings(node)
    machines.destroy("n1")
    machines.primary(other_than="n1")  # With only the two newcomers' etcd.
    machines.add("n5", "replace", "n1")
    for node in ("n3", "n4"):
        machines.restart_with_new_settings(node)
    payments.check(machines.conninfo())

    for node in ("n3", "n4", "n5"):
        machines.processes[node, "serve-etcd"].kill()
        machines.processes[node, "serve-etcd"].wait()
        shutil.rmtree(f"{machines.data(node)}.etcd")
    for node in ("n3", "n4"):
        machines.start(node, "serve-etcd")
    eventually("an empty etcd", lambda: "no record" in machines.run("status").stdout)
    machines.start("n5", "serve-etcd")
    machines.run("recover-etcd")
    machines.run("status", "--wait", "90s")
    machines.processes["n3", "serve-etcd"].kill()
    eventually("etcd takes writes without n3", lambda: machines.run("pause", check=False).returncode == 0)
    payments.check(machines.conninfo())


def test_a_working_node_hands_on_its_place_in_etcd_and_stays_until_its_successor_serves(spawn, machines):
    words = ["node", "replace", "n2", machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}"]
    command = spawn("replace", harness.PROGRAM, *words, *machines.flags)
    eventually("n4 has a place", lambda: "etcd_newcomer" in (machines.kit / "shard.toml").read_text())
    assert machines.node("n2")["state"] == "standby"
    machines.install("n4")
    machines.start("n4", "serve-etcd", "serve")
    assert command.wait(harness.PATIENCE_S) == 0
    machines.destroy("n2")
    machines.restart_with_new_settings("n3")
    machines.destroy("n1")
    machines.primary(other_than="n1")


def test_the_last_machine_left_goes_on_as_the_manual_says(machines):
    machines.sql(Payments.TABLE)
    machines.sql("INSERT INTO payments VALUES (1, 5)")
    machines.await_archive()
    machines.destroy("n1", "n2")
    port = machines.port("n3")
    for file in (machines.kit / "shard.toml", machines.home / "n3/etc/shard.toml"):
        text = re.sub(r"etcd_peers = .*", f'etcd_peers = ["n3=127.0.0.1:{port + 4}"]', file.read_text())
        file.write_text(
            re.sub(r"etcd_endpoints = .*", f'etcd_endpoints = ["https://127.0.0.1:{port + 3}"]', text)
        )
    for command in ("serve-etcd", "serve"):
        machines.processes["n3", command].kill()
        machines.processes["n3", command].wait()
    shutil.rmtree(f"{machines.data('n3')}.etcd")
    machines.start("n3", "serve-etcd", "serve")
    eventually("an empty etcd", lambda: "no record" in machines.run("status").stdout)
    machines.await_state("n3", "catching_up")
    machines.run("recover-etcd", "--without", "n1", "--without", "n2", "--accept-data-loss")
    assert machines.primary() == "n3"
    machines.add("n4", "add")
    assert machines.sql("SELECT * FROM payments", node="n4") == [(1, 5)]
    machines.run("backup", "create")
    machines.run("backup", "verify", "--work-dir", machines.home)


def test_a_shared_etcd_with_users_needs_a_certificate_without_a_common_name(folder, spawn, machines):
    secrets, url = machines.kit / "secrets", f"https://127.0.0.1:{machines.port('n1') + 3}"
    files = {"ca": secrets / "ca.crt", "cert": secrets / "tls.crt", "key": secrets / "tls.key"}
    etcdctl = ["etcdctl", f"--endpoints={url}", f"--cacert={files['ca']}", f"--cert={files['cert']}"]
    for words in (
        "user add root:unused",
        "user grant-role root root",
        "user add guest:dummy",
        "role add guest",
        "role grant-permission guest readwrite /tideline/shards/guest",
        "user grant-role guest guest",
        "auth enable",
    ):
        subprocess.run([*etcdctl, f"--key={files['key']}", *words.split()], check=True)
    (folder / "password").touch(0o600)
    (folder / "password").write_text("dummy")

    def join(home):
        settings = [f"etcd_{kind}_file={file}" for kind, file in files.items()]
        settings += ["etcd_user=guest", f"etcd_password_file={folder / 'password'}"]
        guest = Machines(folder / home, spawn, "guest", settings)
        tideline(*guest.init, "--repo", folder / "guest-repo", "--etcd", url)
        return guest, tideline("init", "--out", guest.kit, "--register", check=False)

    assert "common name" in join("first")[1].stderr
    files["cert"] = folder / "nameless.crt"
    signer = ["-CA", files["ca"], "-CAkey", secrets / "ca.key"]
    request = ["openssl", "req", "-x509", "-subj", "/O=guest", "-key", files["key"], "-out", files["cert"]]
    subprocess.run([*request, *signer], check=True)
    guest, registered = join("second")
    assert registered.returncode == 0, registered.stderr
    for node in ("n1", "n2", "n3"):
        guest.install(node)
        guest.start(node, "serve")
    guest.run("status", "--wait", "90s")


def test_haproxy_follows_the_primary(folder, spawn, machines):
    port = machines.first_port
    config = (ROOT / "docs/examples/haproxy.cfg").read_text()
    config = config.replace("*:5000", f"127.0.0.1:{port}").replace("*:5001", f"127.0.0.1:{port + 1}")
    for number in (1, 2, 3):
        first = machines.port(f"n{number}")
        config = config.replace(f"db{number}:5432 port 5434", f"127.0.0.1:{first} port {first + 2}")
    (folder / "haproxy.cfg").write_text(config)
    secrets = {
        "TIDELINE_MONITOR_TOKEN": machines.monitor_token(),
        "TIDELINE_CA": str(machines.kit / "secrets/ca.crt"),
    }
    spawn("haproxy", require_tool("haproxy"), "-db", "-n", "100", "-f", folder / "haproxy.cfg", env=secrets)
    login = machines.conninfo("n1")

    def always_reaches(port, standby):
        try:
            return all(
                sql(f"{login} port={port}", "SELECT pg_is_in_recovery()") == [(standby,)] for _ in range(6)
            )
        except psycopg.OperationalError:
            return False

    for primary in ("n2", "n3"):
        machines.run("switchover", "--to", primary)
        eventually("HAProxy finds the primary", lambda: always_reaches(port, standby=False))
        eventually("HAProxy finds the standbys", lambda: always_reaches(port + 1, standby=True))
        machines.run("status", "--wait", "90s")


def test_health_checks_and_each_metric_are_as_the_manual_says(machines):
    assert machines.get("n1", "/health/primary") == "primary\n"
    with pytest.raises(urllib.error.HTTPError, match="503"):
        machines.get("n2", "/health/primary")
    with pytest.raises(urllib.error.HTTPError, match="401"):
        machines.get("n1", "/v1/status")

    eventually("the repository is looked into", lambda: "last_backup" in machines.get("n1", "/metrics"))
    metrics = machines.get("n1", "/metrics")
    assert 'tideline_state{shard="ledger",node="n1",state="primary"} 1' in metrics
    exported = set(re.findall(r"^tideline_\w+", metrics, re.MULTILINE))
    manual = (ROOT / "docs/monitoring.md").read_text()
    assert [name for name in exported if f"`{name}`" not in manual] == []
