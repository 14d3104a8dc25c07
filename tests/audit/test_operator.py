"""What the manual tells an operator to do, or to expect, between failures."""

import os
import re
import secrets
import shutil
import subprocess
import urllib.error

import psycopg
import pytest
from harness import PROGRAM, ROOT, SMALL, Payments, eventually, position, set_flags, sql, tideline
from real_shard import Machines

from .test_manual import ledger

NODES = ("n1", "n2", "n3")


def messages(machines, node):
    return (machines.home.parent / f"{machines.home.name}-{node}-serve.log").read_text()


def write_secret(machines, name, text, nodes=NODES):
    for home in (machines.kit, *(machines.home / node / "etc" for node in nodes)):
        (home / "secrets" / name).write_text(text)


def restart(machines, *nodes):
    for node in nodes:
        machines.processes[node, "serve"].terminate()
        machines.processes[node, "serve"].wait()
    for node in nodes:
        machines.start(node, "serve")


def test_tokens_and_the_superusers_password_change_without_losing_a_payment(machines):
    machines.sql(Payments.TABLE)
    old_token, old_passfile = machines.monitor_token(), (machines.kit / "secrets/pgpass").read_text()
    with Payments(machines.conninfo()) as payments:
        for name in ("admin_token", "monitor_token"):
            write_secret(machines, name, secrets.token_hex(24))
        for node in reversed(NODES):
            restart(machines, node)
            machines.await_state(node, "standby")
            payments.await_more()
    machines.run("status", "--wait", "90s")
    assert machines.get("n1", "/metrics")
    write_secret(machines, "monitor_token", old_token, nodes=())
    with pytest.raises(urllib.error.HTTPError, match="401"):
        machines.get("n1", "/metrics")

    machines.sql("ALTER ROLE tideline PASSWORD 'another'")
    with pytest.raises(psycopg.OperationalError, match="password"):
        machines.sql("SELECT 1")
    write_secret(machines, "pgpass", old_passfile.rsplit(":", 1)[0] + ":another\n")
    restart(machines, *NODES)  # The password in the settings must not come back.
    machines.run("status", "--wait", "90s")
    payments.check(machines.conninfo())


def test_nodes_with_different_peer_secrets_refuse_each_other_until_all_have_the_new_one(machines):
    ledger(machines)
    secret = secrets.token_hex(24)
    write_secret(machines, "peer_secret", secret, nodes=["n3"])
    restart(machines, "n3")
    eventually("a refusal", lambda: any("event=peer.refused" in messages(machines, node) for node in NODES))
    machines.sql("INSERT INTO t (memo) VALUES ('second')")
    flushed = eventually("n3 answers", lambda: machines.node("n3")["flushed_lsn"])
    assert position(flushed) < position(machines.status()["saved_lsn"])

    write_secret(machines, "peer_secret", secret)
    restart(machines, *NODES)
    machines.run("status", "--wait", "90s")
    machines.await_replay()
    assert machines.sql("SELECT count(*) FROM t", node="n3") == [(2,)]


@pytest.mark.parametrize("old_one", ["there", "gone"])
def test_a_repository_moves_to_another_place_and_key(folder, machines, new_shard, old_one):
    ledger(machines).run("backup", "create")
    key, place = folder / "new-key", folder / "new-repo"
    key.touch(0o600)
    key.write_text(secrets.token_hex(32))
    settings = machines.kit / "shard.toml"
    text = re.sub(r"(?m)^repo = .*", f'repo = "{place}"\nrepo_key_file = "{key}"', settings.read_text())
    settings.write_text(text)
    for node in reversed(NODES):
        machines.restart_with_new_settings(node)
    assert "second_repo" in machines.refusal("backup", "init")
    if old_one == "gone":
        shutil.rmtree(folder / "repo")
    machines.run("backup", "init", *(["--without-repository"] if old_one == "there" else []))
    machines.run("backup", "create")
    machines.sql("INSERT INTO t (memo) VALUES ('second')")
    machines.await_archive()
    if old_one == "there":
        shutil.rmtree(folder / "repo")
    copy = new_shard().up("--from-repo", place, standbys=0, settings=[f"repo_key_file={key}"])
    assert copy.sql("SELECT memo FROM t ORDER BY id") == [("first",), ("second",)]


def test_a_shard_of_two_zones_acknowledges_nothing_while_one_is_down(new_shard):
    shard = ledger(new_shard().up(settings=["n1.zone=a", "n2.zone=a", "n3.zone=b"]))
    with psycopg.connect(shard.conninfo("n1"), autocommit=True) as session:
        session.execute("SET statement_timeout = '3s'")  # Time enough to take n2 into the sync set.
        shard.kill("n3")
        with pytest.raises(psycopg.OperationalError):
            session.execute("INSERT INTO t (memo) VALUES ('in one zone')")
    assert "n2" not in shard.status()["sync_set"]
    shard.run("node", "remove", "n3")
    shard.sql("INSERT INTO t (memo) VALUES ('goes on')")


def test_the_log_is_logfmt_and_has_the_events_that_the_manual_names(machines):
    with pytest.raises(psycopg.OperationalError):
        sql(machines.conninfo("n1") + " password=not-to-be-logged", "SELECT 1")
    machines.run("backup", "create", "--from", "n1")
    machines.run("switchover", "--to", "n2")
    text = messages(machines, "n1")
    field = r'\w+=([^\s"]+|"([^"\\]|\\.)*")'
    assert [line for line in text.splitlines() if not re.fullmatch(f"{field}( {field})+", line)] == []
    for event in ("role.changed", "switchover.", "admin.request", "backup.", "client.login_failed"):
        assert f"event={event}" in text
    assert "not-to-be-logged" not in text


@pytest.mark.parametrize("machines", [["second_repo={folder}/far"]], indirect=True, ids=["two repositories"])
def test_every_health_check_and_metric_of_the_manual_exists(machines):
    def answers(node, check):
        try:
            return bool(machines.get(node, f"/health/{check}"))
        except urllib.error.HTTPError as error:
            assert error.code == 503
            return False

    checks = ("primary", "standby", "serving", "alive")
    assert [answers("n1", check) for check in checks] == [True, False, True, True]
    assert [answers("n2", check) for check in checks] == [False, True, True, True]
    # Some metrics are of slots and subscriptions.
    machines.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    machines.sql("CREATE SUBSCRIPTION s CONNECTION 'host=/nonexistent' PUBLICATION p WITH (connect = false)")
    machines.run("switchover", "--to", "n2")
    documented = set(re.findall(r"`(tideline_\w+)`", (ROOT / "docs/monitoring.md").read_text()))
    # Only a follower has these, so test_following.py looks for them.
    documented = {name for name in documented if not name.startswith("tideline_follow_")}
    eventually(
        f"n2 exports {documented}",
        lambda: documented <= set(re.findall(r"(?m)^tideline_\w+", machines.get("n2", "/metrics"))),
    )


def test_certificates_last_ten_years(machines):
    almost = str(10 * 364 * 86400)
    for path in (machines.kit / "secrets/ca.crt", machines.home / "n1/etc/secrets/tls.crt"):
        subprocess.run(["openssl", "x509", "-noout", "-checkend", almost, "-in", path], check=True)


def test_a_client_may_prefer_a_standby_and_name_any_database(shard):
    conninfo = f"{shard.conninfo()} target_session_attrs=prefer-standby dbname=whatever"
    command = ["psql", "-XAt", "-c", "SELECT pg_is_in_recovery()", conninfo]
    assert subprocess.run(command, check=True, capture_output=True, text=True).stdout == "t\n"
    shard.kill("n2", "n3")
    eventually("the standbys are gone", lambda: not shard.standbys())
    subprocess.run(["psql", "-X", "-c", r"\conninfo", conninfo], check=True)


def test_commands_take_their_shard_from_the_environment_and_list_others_in_its_etcd(folder, spawn, machines):
    files = {"ca": "ca.crt", "cert": "tls.crt", "key": "tls.key"}
    settings = [f"etcd_{kind}_file={machines.kit / 'secrets' / name}" for kind, name in files.items()]
    other = Machines(folder, spawn, "other", settings)
    etcd = f"https://127.0.0.1:{machines.port('n1') + 3}"
    tideline(*other.init, "--repo", folder / "other-repo", "--etcd", etcd)
    tideline("init", "--out", other.kit, "--register")
    for node in NODES:
        other.install(node)
        other.start(node, "serve")
    other.run("status", "--wait", "90s")

    environment = {"TIDELINE_CONFIG": str(other.kit / "shard.toml")}
    assert tideline("status", env=environment).stdout.startswith("Shard other")
    assert machines.run("status", env=environment).stdout.startswith("Shard ledger")
    lines = machines.json("status", "--all", "--also", other.kit / "shard.toml")
    assert {line["shard"]: line["serving"] for line in lines} == {"ledger": 3, "other": 3}


def test_s3_settings_that_are_unset_come_from_the_environment(new_shard, s3):
    url, settings = "s3://backups/ledger", dict(setting.split("=") for setting in s3)
    new_shard().up("--repo", url, standbys=0, settings=s3).run("backup", "create")
    with open(settings["s3_secret_key_file"]) as secret:
        environment = {
            "AWS_ENDPOINT_URL": settings["s3_endpoint"],
            "AWS_ACCESS_KEY_ID": settings["s3_access_key"],
            "AWS_SECRET_ACCESS_KEY": secret.read(),
        }
    assert "complete" in tideline("backup", "list", "--repo", url, env=environment).stdout
    environment["AWS_SECRET_ACCESS_KEY"] = "wrong"
    assert tideline("backup", "list", "--repo", url, env=environment, check=False).returncode == 1
    assert "complete" in tideline("backup", "list", "--repo", url, *set_flags(s3), env=environment).stdout


def test_an_etcd_of_one_member_grows_as_the_manual_says(folder, spawn):
    shard = Machines(folder, spawn, "ledger", [])
    settings = set_flags([*SMALL, f"n1.data_dir={shard.data('n1')}"])
    names = ["--out", shard.kit, "--shard", "ledger", "--node", shard.place("n1")]
    tideline("init", *names, "--repo", folder / "repo", *settings)
    shard.install("n1")
    shard.start("n1", "serve-etcd", "serve")
    tideline("init", "--out", shard.kit, "--register")
    shard.run("status", "--wait", "90s")
    ledger(shard)
    keys, file = shard.kit / "secrets", shard.kit / "shard.toml"
    etcdctl = ["etcdctl", f"--endpoints=https://127.0.0.1:{shard.port('n1') + 3}", f"--cacert={keys}/ca.crt"]
    etcdctl += [f"--cert={keys}/tls.crt", f"--key={keys}/tls.key"]

    def succeeds(*words):
        eventually(words, lambda: subprocess.run([*etcdctl, *words]).returncode == 0)

    for node in ("n2", "n3"):
        shard.add(node, "add")
        port = shard.port(node)
        succeeds("member", "add", node, f"--peer-urls=https://127.0.0.1:{port + 4}")
        text = re.sub(r"(etcd_peers = .*)]", rf'\1, "{node}=127.0.0.1:{port + 4}"]', file.read_text())
        file.write_text(re.sub(r"(etcd_endpoints = .*)]", rf'\1, "https://127.0.0.1:{port + 3}"]', text))
        etc = shard.home / node / "etc"
        shutil.copy(file, etc)
        spawn(f"etcd-{node}", PROGRAM, "serve-etcd", "--join", "--config", etc / "node.toml")
        # The check of health passes without it, and it must read its settings before they are copied again.
        members = NODES.index(node) + 1
        eventually("it has started", lambda members=members: shard.started_in_etcd("n1") == members)
        succeeds("endpoint", "health", "--cluster")
    for node in reversed(NODES):
        shard.restart_with_new_settings(node)
    shard.run("switchover", "--to", "n1")
    shard.destroy("n1")
    shard.primary(other_than="n1")
    assert shard.sql("SELECT memo FROM t") == [("first",)]


def test_a_backup_forces_no_checkpoint(folder, spawn):
    def redo():
        return re.search(r'mark="redo"} (\S+)', machines.get("n1", "/metrics"))[1]

    machines = Machines(folder, spawn, "ledger", ["redo_time=1h"])
    tideline(*machines.init, "--repo", folder / "repo")
    for node in NODES:
        machines.install(node)
    machines.start_all()
    ledger(machines)
    before = redo()
    machines.run("backup", "create", "--from", "n1")
    assert redo() == before
    machines.run("backup", "create", "--from", "n1", "--checkpoint-spread", "100ms")
    assert redo() != before


def test_the_session_in_the_readme_runs(folder, new_shard):
    shard = new_shard()
    session = re.search(r"```console\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)[1]
    first, *rest = re.findall(r"(?m)^\$ ((?:.*\\\n)*.*)", session)
    assert first.startswith("tideline cluster up --dir shard ")
    shard.up(standbys=4)  # On free ports.
    # A reader types the next command only after a failover's tenth of a second.
    retrying = 'psql() { for _ in $(seq 900); do command psql "$@" && return; sleep 0.1; done; false; }'
    environment = os.environ | {"SHARD": shard.conninfo(), "PATH": f"{PROGRAM.parent}:{os.environ['PATH']}"}
    script = "\n".join([retrying, *rest])
    done = subprocess.run(
        ["bash", "-ec", script], cwd=folder, env=environment, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    for said in ("INSERT 0 100000", "is complete", "UPDATE 1", "All 5 nodes hold the same"):
        assert said in session and said in done.stdout
