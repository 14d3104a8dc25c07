"""What the manual says of backups and restores, as an operator meets it."""

import shutil
import subprocess

from harness import PROGRAM, eventually, position

from .test_manual import ledger, states

FILL = "INSERT INTO t (memo) SELECT repeat(md5(n::text), 30) FROM generate_series(1, 20000) AS n"
DIGEST = "SELECT count(*), md5(string_agg(md5(memo), '' ORDER BY id)) FROM t"


def restored(new_shard, shard, *target, name="copy"):
    return new_shard(name).up("--from-repo", shard.dir / "repo", *target, standbys=0)


def completed_on(shard, *nodes):
    return sum((shard.dir / f"{node}.log").read_text().count("event=backup.complete") for node in nodes)


def test_a_backup_whose_parent_lost_an_object_is_a_full_one_and_outlives_expiry(new_shard, lone_node):
    ledger(lone_node).sql(FILL)
    parent = lone_node.json("backup", "create")["id"]
    assert lone_node.json("backup", "create", "--incremental")["kind"] == "incremental"
    objects = [file for file in (lone_node.dir / "repo/backups" / parent).rglob("*") if file.is_file()]
    max(objects, key=lambda file: file.stat().st_size).unlink()
    assert lone_node.json("backup", "create", "--incremental")["kind"] == "full"
    lone_node.run("backup", "expire", "--keep", 1)
    assert restored(new_shard, lone_node).sql(DIGEST) == lone_node.sql(DIGEST)


def test_a_page_that_the_disk_forgot_gets_into_no_complete_backup(new_shard):
    shard = ledger(new_shard().up(standbys=2, settings=["cache_size=16MiB"]))
    shard.sql(FILL)
    [file] = (shard.dir / "n2/pages").glob("*.pages")

    def settle_and_stop():
        shard.await_replay()
        shard.run("backup", "create", "--from", "n2", "--checkpoint-spread", "100ms")
        shard.run("cluster", "stop", "n2")

    settle_and_stop()
    old = file.read_bytes()
    shard.run("cluster", "start", "n2")
    shard.sql("UPDATE t SET memo = repeat(md5(memo), 30)")
    settle_and_stop()
    with file.open("r+b") as pages:
        pages.seek(len(old) // 4 & -8192)
        pages.write(old[pages.tell() :])
    shard.run("cluster", "start", "n2")
    eventually("n2 has started", lambda: shard.node("n2")["state"] in ("standby", "unusable"))
    on_n2, on_others = completed_on(shard, "n2"), completed_on(shard, "n1", "n3")
    assert on_n2 + on_others >= 2, "the logs show each backup that completes"
    taken = shard.run("backup", "create", "--from", "n2", check=False)
    shard.await_state("n2", "unusable")
    assert completed_on(shard, "n2") == on_n2
    if taken.returncode != 1:  # n2 stopped serving before it had reported the failure.
        assert taken.returncode == 0
        eventually("another node carried on", lambda: completed_on(shard, "n1", "n3") > on_others)
    shard.await_archive()
    assert restored(new_shard, shard).sql(DIGEST) == shard.sql(DIGEST)
    shard.run("resync", "n2")
    shard.run("status", "--wait", "90s")
    shard.run("compare")


def test_a_primary_whose_log_begins_with_its_timeline_makes_no_repository_while_that_is_away(shard):
    def has_no_log_after_a_resync():
        shard.run("cluster", "stop", "n2")
        shutil.rmtree(shard.dir / "n2/log")  # A resync keeps a log that is intact.
        # The command's own entry in the audit trail would be log.
        shard.run("resync", "n2", env={"TIDELINE_FAULTS": "audit.deliver=fail"})
        return shard.node("n2")["log"]["start_lsn"] == shard.status()["saved_lsn"]

    shard.sql("CREATE TABLE t (id int)")
    eventually("n2 has no log", has_no_log_after_a_resync)
    repo, messages = shard.dir / "repo", shard.dir / "n2.log"
    repo.rename(shard.dir / "away")
    shard.run("switchover", "--to", "n2")
    shard.sql("INSERT INTO t VALUES (1)")
    eventually("the archiver has looked", lambda: repo.exists() or "archive.stuck" in messages.read_text())
    assert not repo.exists()
    (shard.dir / "away").rename(repo)
    shard.await_archive()
    shard.run("backup", "verify", "--work-dir", shard.dir)


def test_a_backup_from_a_lagging_standby_covers_what_was_saved_when_it_began(shard):
    shard.sql("CREATE TABLE t (id int)")
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "replay.batch=sleep:1500"})
    shard.await_state("n2", "standby")
    shard.sql("INSERT INTO t VALUES (1)")
    saved = position(shard.status()["saved_lsn"])
    assert position(shard.json("backup", "create", "--from", "n2")["end_lsn"]) >= saved

    shard.run("pause")
    shard.kill("n1")
    assert "no primary" in shard.refusal("backup", "create", "--from", "n3")


def test_a_node_runs_at_most_three_backups(lone_node):
    ledger(lone_node).sql(FILL)
    command = [PROGRAM, "backup", "create", "--max-rate", "10kB/s", *lone_node.flags]
    running = [subprocess.Popen(command) for _ in range(3)]
    try:
        eventually("three have begun", lambda: states(lone_node) == ["running"] * 3)
        lone_node.refusal("backup", "create")
    finally:
        for process in running:
            process.kill()
            process.wait()


def test_a_dry_run_changes_nothing(folder, lone_node):
    ledger(lone_node)
    oldest, newest = (lone_node.json("backup", "create")["id"] for _ in range(2))
    assert newest in lone_node.run("restore", "--into", folder / "copy", "--dry-run").stdout
    assert oldest in lone_node.run("backup", "expire", "--keep", 1, "--dry-run").stdout
    assert not (folder / "copy").exists()
    assert states(lone_node) == ["complete"] * 2


def test_the_checks_of_a_verify_cannot_write_and_its_report_holds_no_results(folder, lone_node):
    ledger(lone_node).sql("UPDATE t SET memo = 'confidential'")
    lone_node.run("backup", "create")
    checks = folder / "checks.sql"
    for statements, code in [
        ("SELECT memo FROM t;", 0),
        ("SELECT memo::int FROM t;", 1),
        ("SELECT NULL::boolean;", 1),
        ("DELETE FROM t;", 1),
    ]:
        checks.write_text(statements)
        done = lone_node.run("backup", "verify", "--sql", checks, "--work-dir", folder, check=False)
        assert done.returncode == code, statements
    reports = [file.read_text() for file in (lone_node.dir / "repo/reports").iterdir()]
    assert reports
    assert not [report for report in reports if "confidential" in report]


def test_a_restore_with_the_least_cache_equals_the_shard(new_shard, lone_node):
    ledger(lone_node).sql(FILL)
    lone_node.run("backup", "create")
    for step in range(1, 8):
        lone_node.sql(f"UPDATE t SET memo = repeat(md5(memo), {40 - 4 * step}) WHERE id % {step} = 0")
    lone_node.sql(f"DELETE FROM t WHERE id % 3 = 0; {FILL}")
    lone_node.await_archive()
    copy = new_shard("copy").up(
        "--from-repo", lone_node.dir / "repo", standbys=1, settings=["cache_size=16MiB"]
    )
    assert copy.sql(DIGEST, node="n2") == lone_node.sql(DIGEST)
    copy.run("compare")


def test_an_abandoned_history_is_restored_only_when_asked_for(new_shard):
    shard = ledger(new_shard().up(standbys=4, settings=["redo_time=500ms"]))
    shard.run("backup", "create")

    def old_log_is_gone():
        shard.sql(f"BEGIN; {FILL}; ROLLBACK")
        return all(position(node["log"]["start_lsn"]) for node in shard.status()["nodes"])

    eventually("no node could begin a new archive", old_log_is_gone)
    shard.await_replay()
    shard.kill("n4", "n5")
    eventually("n2 and n3 save the writes", lambda: shard.status()["sync_set"] == ["n2", "n3"])
    shard.sql("UPDATE t SET memo = 'abandoned'")
    shard.run("backup", "create")
    abandoned = shard.status()["timeline"]
    shard.kill("n1", "n2", "n3")
    (shard.dir / "repo").rename(shard.dir / "away")
    for name in ("n4", "n5"):
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")
    shard.run("failover", "--accept-data-loss", "--without-repository", "--yes")
    (shard.dir / "away").rename(shard.dir / "repo")
    shard.primary()
    shard.sql("UPDATE t SET memo = memo || ', then second'")
    shard.await_archive()
    asked = restored(new_shard, shard, "--timeline", abandoned, name="asked")
    assert asked.sql("SELECT memo FROM t") == [("abandoned",)]
    # The newest backup is on the abandoned history, and must not push out the only one that is of use.
    shard.run("backup", "expire", "--keep", 1)
    assert restored(new_shard, shard).sql("SELECT memo FROM t") == [("first, then second",)]
