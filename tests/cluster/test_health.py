"""States that would spoil a restore or a failover: each is a problem in `status`, and fires in Prometheus."""

import contextlib
import http.client
import http.server
import json
import os
import secrets
import shutil
import signal
import ssl
import subprocess
import threading

import psycopg
import pytest
from harness import PROGRAM, SMALL, Payments, connect, eventually, require_tool, set_flags, tideline
from prometheus import Prometheus

from bench.tools import free_ports


@pytest.fixture
def watch(folder, spawn):
    return lambda shard: Prometheus(
        shard, (getattr(shard, "kit", None) or shard.dir) / "secrets", folder, spawn
    )


def restart(shard, node, *settings):
    shard.run("cluster", "stop", node)
    shard.run("cluster", "start", node, *(f"--set={setting}" for setting in settings))
    shard.await_state(node, "standby")


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def test_a_primary_that_cannot_count(lone_node, watch):
    monitor = watch(lone_node)
    repo = lone_node.dir / "repo"
    eventually("the primary has counted", lambda: list(repo.glob("tally/0*")))
    loop = repo / "tally/adopted"
    loop.symlink_to(loop)  # Only a count has to look there.
    monitor.expect("RepositoryUnguarded", "counting up")
    loop.unlink()
    monitor.expect_no("RepositoryUnguarded", "keeps its archived log")


def test_a_repository_that_would_not_restore(shard, watch, folder):
    monitor, repo = watch(shard), shard.dir / "repo"
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    monitor.expect_no("RepositoryDamaged", "restores would fail")
    assert {node["version"] for node in shard.status()["nodes"]} == {tideline("--version").stdout.split()[1]}

    piece = next(repo.glob("backups/*/pages/*"))
    piece.rename(folder / "piece")
    monitor.expect("RepositoryDamaged", piece.name)
    sound = (folder / "piece").read_bytes()
    piece.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    monitor.expect_no("RepositoryDamaged", piece.name)

    shard.refusal("backup", "verify", "--work-dir", folder)
    monitor.expect("VerificationFailed", "verification failed")
    piece.write_bytes(sound)
    report = repo / shard.json("backup", "verify", "--work-dir", folder)["report"]
    monitor.expect_no("VerificationFailed", "verification failed")

    text = report.read_text().replace(f"time: {report.name[:4]}", "time: 2001").rpartition("crc32c:")[0]
    for each in report.parent.iterdir():
        each.unlink()
    report.write_text(f"{text}crc32c: {crc32c(text.encode()):08x}\n")
    monitor.expect("VerificationOld", "not been verified for")


def test_a_restored_shard_has_one_copy_and_no_backup(lone_node, new_shard, watch):
    lone_node.sql(Payments.TABLE)
    lone_node.await_archive()
    copy = new_shard("copy").up("--from-repo", lone_node.dir / "repo", standbys=0)
    monitor = watch(copy)
    monitor.expect("NothingRestorable", "can restore nothing")
    monitor.expect("SingleCopy", "Only n1 holds")
    copy.run("backup", "create")
    assert not monitor.said("can restore nothing")
    copy.run("node", "add")
    monitor.expect_no("NothingRestorable", "can restore nothing")
    monitor.expect_no("SingleCopy", "Only n1 holds")


def test_a_copy_of_the_shard_uses_its_repository(lone_node, new_shard, watch, folder, run_dir):
    copy = new_shard("copy")
    lone_node.down()
    shutil.copytree(lone_node.dir, copy.dir, ignore=shutil.ignore_patterns("repo"))
    (copy.dir / "repo").symlink_to(copy.dir / "mount/repo")
    marks = str(shutil.copytree(run_dir, folder / "marks"))
    elsewhere = {"TIDELINE_RUN_DIR": marks, "TIDELINE_MARK_DIR": marks}
    lone_node.run("cluster", "up")
    lone_node.sql(Payments.TABLE)
    lone_node.down()
    copy.run("cluster", "up", env=elsewhere)  # With the archive in sight, it would not lead.
    (copy.dir / "mount").symlink_to(lone_node.dir)
    copy.sql(Payments.TABLE)
    eventually("the copy reports it", lambda: "two histories" in copy.run("status").stdout)
    copy.down()
    lone_node.run("cluster", "up")
    watch(lone_node).expect("RepositoryConflict", "two histories")


def test_settings_that_fail_only_after_a_failover(shard, watch, folder):
    monitor = watch(shard)
    key = folder / "key"
    key.touch(0o600)
    key.write_text(secrets.token_hex(32))
    restart(shard, "n2", f"repo_key_file={key}")
    monitor.expect("RepositoryUnusable", "n2 cannot use the repository")

    restart(shard, "n2", "repo_key_file=", "backup_keep=2")
    monitor.expect("BackupsUnscheduled", 'The file of n2 says backup_keep = "2"')
    monitor.expect_no("RepositoryUnusable", "cannot use the repository")
    restart(shard, "n2", "backup_keep=7")
    monitor.expect_no("BackupsUnscheduled", "backup_keep")
    shard.run("settings", "set", "backup_keep=2")
    monitor.expect("BackupsUnscheduled", "none is taken without backup_at")
    shard.run("settings", "reset", "backup_keep")
    monitor.expect_no("BackupsUnscheduled", "backup_at")
    restart(shard, "n2", "backup_at=02:30")
    monitor.expect("BackupsUnscheduled", 'The file of n2 says backup_at = "02:30"')


def test_an_alarm_that_etcd_shows_only_to_root(new_shard, watch, folder, spawn):
    port = free_ports(2)
    clients, peers = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
    flags = [f"--{kind}-urls={clients}" for kind in ("listen-client", "advertise-client")]
    flags += [f"--{kind}-peer-urls={peers}" for kind in ("listen", "initial-advertise")]
    flags += [
        f"--initial-cluster=default={peers}",
        f"--data-dir={folder}/etcd",
        "--quota-backend-bytes=2000000",
    ]
    spawn("etcd", require_tool("etcd"), *flags)

    def post(path, body):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as etcd:
            etcd.request("POST", path, body)
            answer = etcd.getresponse()
            return answer.status, answer.read()

    class Gateway(http.server.BaseHTTPRequestHandler):
        """Keeps the status to itself, as etcd 3.6 does for a user with one key."""

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            refusal = 403, b'{"code": 7, "message": "etcdserver: permission denied"}'
            status, answer = refusal if self.path.endswith("maintenance/status") else post(self.path, body)
            self.send_response(status)
            self.end_headers()
            self.wfile.write(answer)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway) as gateway:
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        shard = new_shard().up(
            standbys=0, settings=[f"etcd_endpoints=http://127.0.0.1:{gateway.server_port}"]
        )
        monitor, filler = watch(shard), json.dumps({"key": "AAAA", "value": "A" * 800_000})
        eventually("etcd is full", lambda: post("/v3/kv/put", filler)[0] != 200)
        monitor.expect("EtcdDegraded", "alarm:NOSPACE")
        gateway.shutdown()


def test_an_absent_standby_that_holds_little_log_is_not_blamed_for_the_disk(new_shard):
    shard = new_shard().up()
    shard.kill("n3")
    eventually("it is said", lambda: "It holds only" in shard.run("status", check=False).stdout)


def test_pg_stat_replication_lists_the_connected_standbys(new_shard):
    shard = new_shard().up()
    [(position,)] = shard.sql("SELECT pg_current_wal_lsn()::text")
    listing = f"""SELECT application_name FROM pg_stat_replication
        WHERE state = 'streaming' AND replay_lsn >= '{position}' ORDER BY 1"""
    eventually("both are current", lambda: shard.sql(listing) == [("n2",), ("n3",)])
    shard.kill("n3")
    eventually("one is left", lambda: shard.sql(listing) == [("n2",)])


def test_an_absent_standby_is_named_with_the_time_left(new_shard, watch):
    shard = new_shard().up(settings=["log_limit=64MiB", "redo_time=200ms"])
    monitor = watch(shard)
    shard.sql(Payments.TABLE)
    shard.kill("n3")
    with Payments(shard.conninfo()):
        monitor.expect("StandbyFillsDisks", "of log, and writes will be refused in")
        eventually(
            "a warning", lambda: "the log is kept for standby n3" in (shard.dir / "n1.log").read_text()
        )


def test_an_application_takes_every_connection(new_shard, watch):
    shard = new_shard().up(standbys=0, settings=["max_connections=5"])
    monitor = watch(shard)
    shard.sql("CREATE USER app PASSWORD 'dummy'")
    eventually("no session is left", lambda: shard.node("n1")["sessions"] == 0)
    with contextlib.ExitStack() as held:
        for _ in range(5):
            held.enter_context(connect(shard.conninfo(), user="app", password="dummy"))
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            connect(shard.conninfo(), user="app", password="dummy")
        monitor.expect("ConnectionsFull", "max_connections of 5")
        for _ in range(3):
            held.enter_context(connect(shard.conninfo()))
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            connect(shard.conninfo())


def test_commits_are_counted_and_timed(shard, watch):
    monitor = watch(shard)
    shard.sql(Payments.TABLE)
    with Payments(shard.conninfo()) as payments:
        payments.await_more(100)
    commits = len(payments.acknowledged) + 1
    eventually("the count", lambda: monitor.value("sum(tideline_commit_seconds_count)") == commits)
    assert 0 < monitor.value('histogram_quantile(0.5, tideline_commit_seconds_bucket{node="n1"})') < 10


def test_a_certificate_near_its_end_is_renewed_without_a_restart(machines, watch):
    monitor, kit = watch(machines), machines.kit / "secrets"
    installed, kept = machines.home / "n2/etc/secrets", machines.kit / "nodes/n2/secrets"
    signer = ["-CA", kit / "ca.crt", "-CAkey", kit / "ca.key", "-days", "5"]
    names = ["-subj", "/CN=n2", "-addext", "subjectAltName=IP:127.0.0.1"]
    files = ["-key", kept / "tls.key", "-out", installed / "tls.crt"]
    subprocess.run(["openssl", "req", "-x509", *names, *files, *signer], check=True)
    machines.restart_with_new_settings("n2")
    monitor.expect("CertificateEnding", "of n2 is good only until")

    before = (kit / "ca.crt").read_text()
    machines.run("certificates", "renew")
    assert (kit / "ca.crt").read_text() != before
    for name in ("ca.crt", "tls.crt"):
        shutil.copy(kept / name, installed)
    assert monitor.said("is good only until")
    machines.processes["n2", "serve"].send_signal(signal.SIGHUP)
    monitor.expect_no("CertificateEnding", "is good only until")
    for port in range(machines.port("n2") + 1, machines.port("n2") + 3):
        assert ssl.get_server_certificate(("127.0.0.1", port)) == (kept / "tls.crt").read_text()
    machines.run("switchover", "--to", "n2")
    machines.sql(Payments.TABLE)


def commands_of(user, shard, folder):
    os.chown(folder, user, user)
    program = shutil.copy(PROGRAM, folder)  # The checkout may be closed to others.
    return lambda *words: subprocess.run(
        [program, *map(str, words), *shard.flags], user=user, group=user, cwd=folder, check=True
    )


def files_of_others(shard, user):
    return subprocess.check_output(
        ["find", shard.dir, "-ignore_readdir_race", "-not", "-uid", str(user)]
    ).split()


@pytest.mark.usefixtures("as_root")
def test_a_rollback_by_root_leaves_the_service_its_files(new_shard, folder):
    shard, nobody = new_shard(), 65534
    as_service = commands_of(nobody, shard, folder)
    as_service("cluster", "up", "--standbys", 0, "--port", free_ports(), *set_flags(SMALL))
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    as_service("cluster", "stop", "n1")
    shard.run("restore", "--reuse", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    assert files_of_others(shard, nobody) == []


@pytest.mark.usefixtures("as_root")
def test_root_leaves_nothing_that_the_service_cannot_use(new_shard, watch, folder):
    shard, nobody = new_shard(), 65534
    as_service = commands_of(nobody, shard, folder)
    as_service("cluster", "up", "--standbys", 2, "--port", free_ports(), *set_flags(SMALL))
    shard.sql(Payments.TABLE)
    for _ in range(2):
        shard.run("backup", "create")
    shard.run("backup", "verify", "--work-dir", folder)
    shard.run("backup", "expire", "--keep", 1)
    shard.run("restore", "--into", shard.dir / "restored/data")
    assert "not empty" in shard.refusal("restore", "--into", shard.dir / "restored/data", "--dry-run")
    shard.kill("n1")
    shard.primary(other_than="n1")
    shard.run("rewind", "n1")
    assert files_of_others(shard, nobody) == []
    as_service("cluster", "start", "n1")
    shard.await_state("n1", "standby")

    monitor = watch(shard)
    os.chown(shard.dir / "n1/control", 0, 0)
    monitor.expect("FilesUnusable", "n1/control: Permission denied")
    os.chown(shard.dir / "repo/incoming", 0, 0)
    eventually("a standby finds that it could not archive", lambda: shard.node("n1")["repo_error"])
    os.chown(shard.dir / "repo/incoming", nobody, nobody)
