"""What a backup, a restore or a report says must be borne out by the shard."""

import shutil
import signal

import pytest
from harness import PROGRAM, STEADY, Payments, connect, eventually, position, sql, tideline
from real_shard import Machines


def pay(shard, number):
    shard.sql("INSERT INTO payments VALUES (%s, 1)", [number])


def test_no_backup_begins_while_no_standby_confirms_the_primary(new_shard, spawn):
    shard = new_shard().up(standbys=1, settings=["failover_timeout=1h"])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    shard.signal("n2", signal.SIGSTOP)
    try:
        command = spawn("backup", PROGRAM, "backup", "create", *shard.flags)
        eventually(
            "the backup ends or is held back",
            lambda: command.poll() is not None or "no primary confirms" in (shard.dir / "n1.log").read_text(),
        )
        assert command.poll() != 0
        assert len(list(shard.dir.glob("repo/backups/*/plan"))) == 1
    finally:
        shard.signal("n2", signal.SIGCONT)


def test_a_standbys_backup_hurries_the_archive(new_shard):
    shard = new_shard().up(standbys=1, settings=["archive_interval=10min"])
    shard.sql(Payments.TABLE)
    pay(shard, 1)
    assert shard.json("backup", "create", "--from", shard.standbys()[0])["state"] == "complete"


def test_a_command_that_cannot_read_the_repository_prints_the_whole_entry(lone_node, folder):
    made = lone_node.json("backup", "create", "--set", f"repo={folder / 'elsewhere'}")
    assert lone_node.json("backup", "list") == [made | {"abandoned": False, "cold": False}]


def test_the_first_restorable_time_restores_as_it_is_printed(lone_node):
    lone_node.sql(Payments.TABLE)
    with Payments(lone_node.conninfo()) as load:
        for _ in range(2):
            load.await_more()
            lone_node.run("backup", "create")
        load.await_more()
    lone_node.await_archive()
    lone_node.run("backup", "expire", "--keep", 1)

    def first_time():
        lines = lone_node.run("status").stdout.splitlines()
        return next((line.split()[2] for line in lines if line.startswith("Restorable")), None)

    pay(lone_node, -1)
    lone_node.await_archive()
    lone_node.run("restore", "--dry-run", "--to-time", eventually("status gives it", first_time))


def test_the_log_of_an_abandoned_history_does_not_borrow_todays_names(lone_node):
    shard = lone_node
    shard.sql("CREATE TABLE accounts (id int PRIMARY KEY)")
    shard.run("restore-point", "good")
    shard.sql("CREATE TABLE refunds (refund int PRIMARY KEY)")
    shard.sql("INSERT INTO refunds VALUES (77); INSERT INTO accounts VALUES (1)")
    shard.run("cluster", "stop", "n1")
    shard.run("restore", "--reuse", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    shard.run("cluster", "up")
    shard.sql("CREATE TABLE payouts (payout int PRIMARY KEY)")
    shard.await_archive()
    tables = [write["table"] for write in shard.json("log", "--timeline", 1, "--limit", 1)[0]["writes"]]
    assert tables[0] == "accounts" and tables[1].startswith("#") and len(tables) == 2


def test_a_pass_in_an_abandoned_history_clears_no_failure_of_the_present_one(lone_node, folder):
    shard, checks = lone_node, folder / "checks.sql"
    checks.write_text("SELECT count(*) = 0 FROM payments WHERE amount < 0")
    verify = ("backup", "verify", "--work-dir", folder, "--sql", checks)
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    shard.sql("INSERT INTO payments SELECT generate_series(1, 5000), 1")
    shard.await_archive()
    shard.run("cluster", "stop", "n1")
    shard.run("restore", "--reuse", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    shard.run("cluster", "up")
    shard.sql("INSERT INTO payments VALUES (1, -1)")
    shard.await_archive()
    assert "verification failed" in shard.refusal(*verify)
    assert "still stands" in shard.run(*verify, "--timeline", 1).stderr
    shard.sql("DELETE FROM payments")
    shard.await_archive()
    assert "still stands" not in shard.run(*verify).stderr


def test_reuse_keeps_a_folder_whose_later_log_is_damaged_in_the_archive(lone_node):
    shard = lone_node
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    earlier = set(shard.dir.glob("repo/log/*/*/*"))
    pay(shard, 1)
    shard.run("cluster", "stop", "n1")
    chunk = min(set(shard.dir.glob("repo/log/*/*/*")) - earlier)
    chunk.write_bytes(chunk.read_bytes()[::-1])
    assert "holds commits" in shard.refusal(
        "restore", "--reuse", "--to-name", "good", "--into", shard.dir / "n1"
    )


def test_a_rollback_is_not_held_up_by_a_commit_that_was_under_way_at_the_stop(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "good")
    with connect(shard.conninfo()) as client:
        client.execute("BEGIN; INSERT INTO payments VALUES (1, 1)")
        shard.await_archive()
        shard.run("cluster", "stop", "n2")
        flushed = shard.node("n1")["flushed_lsn"]
        client.pgconn.send_query(b"COMMIT")
        eventually("it is logged", lambda: shard.node("n1")["flushed_lsn"] != flushed)
        shard.run("cluster", "stop", "n1")
        client.close()
    shard.run("restore", "--reuse", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")


def test_init_leaves_credentials_where_they_are_renewed(folder):
    renewed = folder / "renewed"
    renewed.touch(0o600)
    nodes = [f"--node=n{n}=127.0.0.1:{7000 + 10 * n}" for n in (1, 2, 3)]
    setting = f"s3_credentials_file={renewed}"
    tideline(
        "init", "--out", folder / "kit", "--shard", "s", "--repo", folder / "repo", "--set", setting, *nodes
    )
    assert f's3_credentials_file = "{renewed}"' in next(folder.glob("kit/**/n1/shard.toml")).read_text()


@pytest.mark.parametrize("harm", ["lost", "damaged", "lost before the archive was noted"])
def test_a_new_primary_puts_its_predecessors_history_back(new_shard, harm):
    shard = new_shard().up(standbys=0)
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    eventually("the node has noted its archive", (shard.dir / "n1/archive-begun").exists)
    shard.run("cluster", "stop", "n1")
    if "noted" in harm:
        (shard.dir / "n1/archive-begun").unlink()
    for history in shard.dir.glob("repo/log/*/history"):
        history.unlink() if "lost" in harm else history.write_text("damaged")
    shard.run("cluster", "start", "n1")
    shard.primary()
    pay(shard, 1)
    goal = position(shard.status()["saved_lsn"])
    eventually("archiving resumes", lambda: position(shard.status()["archived_lsn"] or "0/0") >= goal)
    shard.run("backup", "verify", "--work-dir", shard.dir)


@pytest.fixture
def lost_shards_repo(lone_node):
    lone_node.sql(Payments.TABLE)
    pay(lone_node, 1)
    lone_node.run("backup", "create")
    lone_node.down()
    return lone_node.dir / "repo"


def new_machines(folder, spawn, repo):
    shard = Machines(folder, spawn, "rebuilt", [])
    tideline(*shard.init, "--repo", repo)
    for node in ("n1", "n2", "n3"):
        shard.install(node)
    return shard


def test_a_new_shard_waits_for_its_unfinished_restore(lost_shards_repo, folder, spawn):
    shard = new_machines(folder, spawn, folder / "new-repo")
    restore = ("restore", "--repo", lost_shards_repo, "--into", shard.data("n1"))
    assert tideline(*restore, check=False, env={"TIDELINE_FAULTS": "restore.begun=crash"}).returncode != 0
    for node in ("n1", "n2", "n3"):
        shard.start(node, "serve-etcd", "serve")
    tideline("init", "--out", shard.kit, "--register")

    def reasons():
        status = shard.status()
        assert status["primary"] is None
        return [node["reason"] or "" for node in status["nodes"]]

    eventually("n1 says why", lambda: "run the same restore again" in reasons()[0])
    eventually("the others wait", lambda: all("waiting for n1" in reason for reason in reasons()[1:]))
    shard.processes["n1", "serve"].terminate()
    shard.processes["n1", "serve"].wait()
    tideline(*restore)
    shard.start("n1", "serve")
    shard.run("status", "--wait", "90s")
    assert shard.sql("SELECT id FROM payments") == [(1,)]


def test_a_restored_shard_archives_though_its_first_primary_never_did(lost_shards_repo, folder, spawn):
    repo = folder / "new-repo"
    shard = new_machines(folder, spawn, repo)
    shutil.rmtree(repo, ignore_errors=True)
    repo.write_text("a file, so that no repository can be made here")
    tideline("restore", "--repo", lost_shards_repo, "--into", shard.data("n1"))
    for node in ("n1", "n2", "n3"):
        shard.start(node, "serve-etcd", "serve")
    tideline("init", "--out", shard.kit, "--register")
    eventually("both standbys serve", lambda: len(shard.standbys()) == 2 and shard.status()["sync_set"])
    first = shard.primary()
    shard.processes[first, "serve"].kill()
    second = shard.primary(other_than=first)
    repo.unlink()
    sql(shard.conninfo(second), "INSERT INTO payments VALUES (2, 1)")
    eventually("it archives", lambda: list(repo.glob("log/*/*/*")))
