"""The manual's way to a real shard, and its load balancer and metrics."""

import contextlib
import os
import re
import shutil
import socket
import subprocess
import time
import urllib.error
from datetime import UTC, datetime
from pathlib import Path

import harness
import psycopg
import pytest
from harness import ROOT, Payments, eventually, require_tool, sql, tideline
from real_shard import Machines

from bench.tools import free_ports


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


def test_haproxy_probes_its_clients(folder, spawn):
    """A node sees only HAProxy, so only these probes free the locks of a client that has vanished."""
    port = free_ports(3)
    config = (ROOT / "docs/examples/haproxy.cfg").read_text()
    config = config.replace("*:5000", f"127.0.0.1:{port}").replace("*:5001", f"127.0.0.1:{port + 1}")
    config = re.sub(r"(?m)^ +(default-server|option httpchk|http-check) ?.*\n", "", config)
    (folder / "haproxy.cfg").write_text(re.sub(r"db\d:5432 port 5434", f"127.0.0.1:{port + 2}", config))

    def seconds_to_next_probe(client):
        ends = f":{port:04X} 0100007F:{client.getsockname()[1]:04X} "
        timers = [line.split()[5] for line in Path("/proc/net/tcp").read_text().splitlines() if ends in line]
        return next((int(timer[3:], 16) / 100 for timer in timers if timer.startswith("02:")), None)

    def connected():
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(("127.0.0.1", port))

    with socket.create_server(("127.0.0.1", port + 2)):
        spawn("haproxy", require_tool("haproxy"), "-db", "-n", "100", "-f", folder / "haproxy.cfg")
        with eventually("HAProxy listens", connected) as client:
            eventually("the client is probed", lambda: 0 < (seconds_to_next_probe(client) or 0) <= 30)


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
