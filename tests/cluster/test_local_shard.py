import json
import os
import shutil
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import psycopg
import pytest
from harness import PROGRAM, SMALL, Payments, eventually, free_ports, position, set_flags, sql


def test_status_has_the_promised_fields(shard):
    status = shard.status()
    assert (status["primary"], status["timeline"]) == ("n1", 1)
    assert position(status["saved_lsn"]) >= position(status["archived_lsn"])
    assert status["repo"] == str(shard.dir / "repo")
    assert [node["state"] for node in status["nodes"]] == ["primary", "standby", "standby"]
    for node in status["nodes"]:
        assert Path(f"/proc/{node['pid']}/exe").resolve() == PROGRAM.resolve()
        assert Path(node["data_dir"]).is_dir()
        assert sql(node["conninfo"], "SELECT pg_is_in_recovery()") == [(node["state"] == "standby",)]
    assert "standby (sync)" in shard.run("status").stdout
    assert [(line["shard"], line["serving"]) for line in shard.json("status", "--all")] == [("main", 3)]

    watcher = subprocess.Popen([PROGRAM, "status", "--watch", "--json", *shard.flags], stdout=subprocess.PIPE)
    assert [json.loads(watcher.stdout.readline())["primary"] for _ in range(2)] == ["n1", "n1"]
    watcher.terminate()
    assert watcher.wait() == 0


def test_up_again_starts_what_is_stopped_and_down_keeps_the_data(new_shard):
    shard = new_shard("a folder's name").up()
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    survivor = shard.node("n1")["pid"]
    shard.kill("n3")
    assert (shard.node("n3")["state"], shard.node("n3")["pid"]) == ("down", None)
    assert "tideline node remove n3" in shard.run("status").stdout

    shard.run("cluster", "up")
    assert (shard.node("n3")["state"], shard.node("n1")["pid"]) == ("standby", survivor)
    shard.run("cluster", "down")
    assert [node["state"] for node in shard.status()["nodes"]] == ["down"] * 3
    shard.run("cluster", "up")
    assert shard.sql("SELECT * FROM payments") == [(1, 5)]


def test_status_and_commits_go_on_while_a_node_is_frozen_and_etcd_is_away(shard):
    shard.await_sync_set("n2", "n3")
    shard.signal("n3", signal.SIGSTOP)
    shard.kill("etcd")
    status = shard.status()
    assert status["primary"] == "n1" and status["etcd_error"]
    assert [node["state"] for node in status["nodes"]] == ["primary", "standby", "down"]
    sql(status["conninfo"], Payments.TABLE)


def test_starting_etcd_returns_once_it_answers(lone_node, folder):
    late = folder / "etcd"
    late.write_text(f'#!/bin/sh\nsleep 3\nexec {shutil.which("etcd")} "$@"\n')
    late.chmod(0o755)
    lone_node.run("cluster", "stop", "etcd")
    lone_node.run("cluster", "start", "etcd", env={"PATH": f"{folder}:{os.environ['PATH']}"})
    lone_node.run("pause")

    late.write_text("#!/bin/sh\nsleep 1\necho its disk is gone\n")
    lone_node.run("cluster", "stop", "etcd")
    done = lone_node.run(
        "cluster", "start", "etcd", env={"PATH": f"{folder}:{os.environ['PATH']}"}, check=False
    )
    assert done.returncode == 1 and "its disk is gone" in done.stderr


@pytest.mark.parametrize("leader", ["n1", "n3"])
def test_the_others_wait_for_the_first_member_unless_an_operator_chooses(new_shard, leader):
    shard = new_shard()
    flags = ["--standbys", 2, "--port", free_ports(), *set_flags(SMALL)]
    shard.run("cluster", "up", *flags, env={"TIDELINE_FAULTS": "election.before_claim=crash"}, check=False)
    shard.down()
    shard.run("cluster", "start", "etcd")
    shard.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "election.before_claim=fail"})
    for name in ("n2", "n3"):
        shard.run("cluster", "start", name)
    eventually(
        "both wait", lambda: all(f"failover --to {each}" in shard.reason(each) for each in ("n2", "n3"))
    )
    if leader == "n1":
        shard.run("cluster", "stop", "n1")
        shard.run("cluster", "start", "n1")
    else:
        shard.run("failover", "--to", leader)
    assert shard.primary() == leader


def test_nothing_gets_in_without_credentials_and_none_leak(shard):
    node = shard.node("n1")
    with pytest.raises(psycopg.OperationalError, match="password"):
        sql(node["conninfo"] + " password=wrong", "SELECT 1")

    trusts_etcd = ssl.create_default_context(cafile=shard.dir / "secrets/etcd-ca.crt")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trusts_etcd)
    )
    for path, body in (("/metrics", None), ("/v1/pause", b"{}")):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            opener.open(f"http://{node['admin_address']}{path}", body)
    for offset in (98, 99):
        with pytest.raises(OSError, match="certificate|reset|Broken pipe|EOF"):
            opener.open(f"https://127.0.0.1:{int(node['client_address'].split(':')[1]) + offset}/version")

    shown = shard.run("status", "--json").stdout + Path(f"/proc/{node['pid']}/cmdline").read_text()
    shown += "".join(path.read_text() for path in [*shard.dir.glob("*.log"), *shard.dir.glob("*.toml")])
    for secret in (shard.dir / "secrets").iterdir():
        assert secret.stat().st_mode & 0o077 == 0
        assert secret.read_text().strip() not in shown


def test_a_restored_shard_has_its_own_password_and_repository(new_shard, shard):
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    shard.sql("DELETE FROM payments")
    source = shard.status()["repo"]
    assert "another shard" in new_shard("clash").refusal("cluster", "up", "--port", 64000, "--repo", source)
    assert "already holds a shard" in shard.refusal("cluster", "up", "--from-repo", source)

    copy = new_shard("copy").up("--from-repo", source, "--to-name", "before", standbys=1)
    assert copy.sql("SELECT * FROM payments", node="n2") == [(1, 5)]
    copy.sql("INSERT INTO payments VALUES (2, 5)")
    assert copy.status()["repo"] != source


def test_one_node_says_that_it_is_alone(new_shard):
    shard = new_shard().up(standbys=0)
    shard.sql(Payments.TABLE)
    assert "one node alone" in shard.run("status").stdout


def test_the_record_is_rebuilt_after_etcd_loses_its_data(shard):
    shard.sql(Payments.TABLE)
    shard.run("switchover", "--to", "n2")
    shard.run("cluster", "stop", "n1")  # Its copy of the record falls behind.
    for command in ["pause", "resume"] * 5:
        shard.run(command)
    shard.run("node", "add", "n4")
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.run("cluster", "down")
    shutil.rmtree(shard.dir / "etcd")

    assert "recover-etcd" in shard.refusal("cluster", "up")
    for name in ("n1", "n2", "n3", "n4"):
        shard.await_state(name, "catching_up")
    shard.run("recover-etcd")
    shard.run("status", "--wait", "90s")
    assert len(shard.standbys()) == 3
    shard.kill(old := shard.primary())
    shard.primary(other_than=old)
    assert shard.sql("SELECT * FROM payments") == [(1, 5)]
