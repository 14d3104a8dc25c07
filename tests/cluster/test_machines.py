"""The manual's way to a real shard, and its load balancer and metrics."""

import os
import re
import shutil
import subprocess
import time
import urllib.error
from datetime import UTC, datetime

import harness
import pytest
from harness import ROOT, Payments, eventually, require_tool, tideline
from real_shard import Machines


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
