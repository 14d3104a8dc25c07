"""Backup and restore through the real program, with real crashes."""

import json
import os
import re
import secrets
import shutil
import signal
import subprocess

import pytest
from harness import PATIENCE_S, PROGRAM, STEADY, Payments, eventually, position, set_flags, tideline

FILL = "INSERT INTO filler SELECT n, repeat(md5(n::text), 6) FROM generate_series(1, {}) AS n"


def fill(shard, rows=100_000):
    shard.sql("CREATE TABLE filler (id bigint PRIMARY KEY, body text NOT NULL)")
    shard.sql(FILL.format(rows))
    shard.sql(Payments.TABLE)


def start_backup(shard, *words):
    command = [PROGRAM, "backup", "create", *words, *shard.flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def states(shard):
    return [backup["state"] for backup in shard.json("backup", "list")]


def restored(new_shard, shard, *words, name="restored"):
    return new_shard(name).up("--from-repo", shard.dir / "repo", *words, standbys=0)


def test_restores_to_each_kind_of_target_across_a_failover(new_shard, shard):
    shard.sql(Payments.TABLE)
    shard.run("backup", "create", "--from", shard.standbys()[0])
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    lsn = shard.status()["saved_lsn"]
    old = shard.primary()
    shard.sql("INSERT INTO payments VALUES (2, 1)")
    shard.kill(old)
    shard.primary(other_than=old)
    time = shard.sql("SELECT now()")[0][0].isoformat()
    shard.sql("INSERT INTO payments VALUES (3, 1)")
    shard.run("restore-point", "it's three")
    shard.sql("INSERT INTO payments VALUES (4, 1)")
    shard.down()

    plan = json.loads(tideline("restore", "--repo", shard.dir / "repo", "--dry-run", "--json").stdout)
    assert plan["backup"] and len(plan["timelines"]) == 2 and plan["last_commit"]
    for rows, target in enumerate(
        [("--to-lsn", lsn), ("--to-time", time), ("--to-name", "it's three"), ()], 1
    ):
        copy = restored(new_shard, shard, *target, name=f"copy{rows}")
        assert copy.sql("SELECT count(*) FROM payments") == [(rows,)]
        copy.down()
    assert "zone" in shard.run("restore", "--dry-run", "--to-time", "2027-01-01 10:00", check=False).stderr
    assert "archive ends" in shard.refusal("restore", "--dry-run", "--to-lsn", "FF/0")


@pytest.mark.parametrize(
    "point", ["backup.after_plan", "backup.before_piece@2", "backup.before_manifest", "backup.after_manifest"]
)
def test_a_backup_carries_on_when_its_primary_crashes(new_shard, shard, point):
    fill(shard)
    victim = shard.standbys()[0]
    name, _, visit = point.partition("@")
    shard.run("cluster", "stop", victim)
    shard.run("cluster", "start", victim, env={"TIDELINE_FAULTS": f"{name}=crash@{visit or 1}"})
    shard.await_state(victim, "standby")
    shard.run("switchover", "--to", victim)
    with Payments(shard.conninfo()) as payments:
        assert "Carrying on" in shard.run("backup", "create").stderr
        payments.await_more()
    assert states(shard) == ["complete"]
    shard.down()
    copy = restored(new_shard, shard)
    payments.check(copy.conninfo())
    assert copy.sql("SELECT count(*) FROM filler") == [(100_000,)]


@pytest.mark.parametrize(
    "point", ["before_history=crash", "after_history=crash", "before_chunk=crash@3", "after_chunk=crash@3"]
)
def test_the_archive_has_no_gap_after_a_crash_in_it(new_shard, shard, point):
    shard.sql(Payments.TABLE)
    victim = shard.standbys()[0]
    shard.run("cluster", "stop", victim)
    shard.run(
        "cluster", "start", victim, env={"TIDELINE_FAULTS": f"archive.{point},archive.before_offer=fail"}
    )
    shard.await_state(victim, "standby")
    with Payments(shard.conninfo()) as payments:
        shard.run("switchover", "--to", victim, check=False)
        shard.await_state(victim, "down")
        payments.await_more()
    shard.down()
    payments.check(restored(new_shard, shard).conninfo())


def test_an_interrupted_backup_is_not_complete(new_shard):
    shard = new_shard().up(standbys=0)
    fill(shard)
    backup = start_backup(shard, "--max-rate", "1kB/s")
    eventually("it runs", lambda: states(shard) == ["running"])
    backup.send_signal(signal.SIGINT)
    assert "cancelled" in backup.communicate(timeout=PATIENCE_S)[1]
    assert backup.returncode == 1
    assert states(shard) == ["failed"]
    shard.run("backup", "create")
    shard.run("backup", "expire", "--keep", 1)
    assert states(shard) == ["complete"]


def test_an_incremental_backup_is_small(new_shard):
    shard = new_shard().up(standbys=0)
    fill(shard, 300_000)
    full = shard.json("backup", "create")
    shard.sql("UPDATE filler SET body = md5(body) WHERE id BETWEEN 50001 AND 50600")
    incremental = shard.json("backup", "create", "--incremental")
    assert incremental["parent"] == full["id"]
    assert position(incremental["start_lsn"]) > position(full["end_lsn"])
    assert incremental["bytes"] < 0.05 * full["bytes"]
    assert incremental["bytes_read"] < 0.05 * full["bytes_read"]
    shard.down()
    assert restored(new_shard, shard).sql("SELECT count(*) FROM filler WHERE length(body) = 32") == [(600,)]


def test_verify_runs_the_checks_and_names_damage(folder, new_shard):
    shard = new_shard().up(standbys=0)
    fill(shard, 1000)
    shard.run("backup", "create")
    shard.down()
    checks = folder / "checks.sql"
    verify = ("backup", "verify", "--work-dir", folder, "--sql", checks)

    checks.write_text("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) = 1000 FROM filler; COMMIT;")
    report = shard.json(*verify)["report"]
    assert "checks: passed" in (shard.dir / "repo" / report).read_text()
    checks.write_text("SELECT 1; SELECT count(*) = 7 AS seven FROM filler")
    assert 'statement 2 of the checks: "seven" is false' in shard.refusal(*verify)
    checks.write_text("SELECT * FROM absent")
    assert "absent" in shard.refusal(*verify)

    piece = next(shard.dir.glob("repo/backups/*/pages/*"))
    piece.write_bytes(piece.read_bytes()[:-1])
    assert piece.name in shard.refusal("backup", "verify", "--work-dir", folder)
    assert piece.name in shard.refusal(
        "restore", "--backup", piece.parents[1].name, "--into", folder / "half"
    )
    assert not list(folder.glob("tideline-verify-*"))


def test_an_absent_repository_stalls_nothing_and_loses_nothing(new_shard, shard):
    shard.sql(Payments.TABLE)
    shard.await_archive()
    (shard.dir / "repo").rename(shard.dir / "away")
    with Payments(shard.conninfo()) as payments:
        shard.run("switchover")
        payments.await_more()
    assert not (shard.dir / "repo").exists()
    (shard.dir / "away").rename(shard.dir / "repo")
    shard.await_archive()
    payments.check(restored(new_shard, shard).conninfo())


@pytest.mark.parametrize("reboots", [False, True])
def test_a_young_shard_that_restarts_without_its_repository_begins_no_other(
    memory_dir, new_shard, lone_node, reboots
):
    shard = lone_node
    fill(shard, 10)
    shard.run("backup", "create")
    eventually("the node has noted its archive", (shard.dir / "n1/archive-begun").exists)
    shard.kill("n1")
    if reboots:
        shutil.rmtree(memory_dir)
    repo, messages = shard.dir / "repo", shard.dir / "n1.log"
    repo.rename(shard.dir / "away")
    shard.run("cluster", "start", "n1")
    if reboots:
        eventually("it waits", lambda: "waiting for the repository" in shard.reason("n1"))
        shard.run("failover", "--accept-data-loss", "--without-repository")
    shard.await_state("n1", "primary")
    shard.sql("DELETE FROM filler WHERE id > 3")
    eventually("the archiver has looked", lambda: repo.exists() or "archive.stuck" in messages.read_text())
    assert not repo.exists()
    (shard.dir / "away").rename(repo)
    shard.await_archive()
    assert restored(new_shard, shard).sql("SELECT count(*) FROM filler") == [(3,)]


def test_a_lost_repository_can_be_begun_anew(new_shard, shard):
    fill(shard, 1000)
    shard.await_archive()
    (shard.dir / "repo").rename(shard.dir / "lost")
    shard.run("backup", "init")
    shard.run("switchover")
    shard.run("backup", "create")
    assert restored(new_shard, shard).sql("SELECT count(*) FROM filler") == [(1000,)]


def test_only_an_encrypted_bucket_and_its_key_are_left(folder, new_shard, s3):
    key, wrong = folder / "key", folder / "wrong"
    for path in (key, wrong):
        path.touch(0o600)
        path.write_text(secrets.token_hex(32))
    url = "s3://backups/ledger"
    shard = new_shard().up(
        "--repo", url, standbys=0, settings=[*s3, f"repo_key_file={key}", "repo_compression=0"]
    )
    fill(shard, 1000)
    shard.run("backup", "create")
    shard.sql("INSERT INTO filler VALUES (0, 'a secret of Larkspur')")
    shard.down()
    assert not any(
        b"Larkspur" in path.read_bytes() for path in (folder / "minio").rglob("*") if path.is_file()
    )

    listing = ("backup", "list", "--repo", url, *set_flags(s3))
    assert "is encrypted" in tideline(*listing, check=False).stderr
    assert "wrong key" in tideline(*listing, "--key-file", wrong, check=False).stderr
    assert "complete" in tideline(*listing, "--key-file", key).stdout
    copy = new_shard("copy").up("--from-repo", url, standbys=0, settings=[*s3, f"repo_key_file={key}"])
    assert copy.sql("SELECT body FROM filler WHERE id = 0") == [("a secret of Larkspur",)]


def nodes_that_logged(shard, event):
    return {log.stem for log in shard.dir.glob("n*.log") if f"event={event} " in log.read_text()}


def test_a_scheduled_backup_runs_on_a_standby_outside_the_sync_set(new_shard):
    shard = new_shard().up(standbys=3, settings=["backup_at=00:00", "backup_interval=2s", "backup_keep=0"])
    eventually("a full sync set", lambda: len(shard.status()["sync_set"]) == 2)
    (spare,) = set(shard.standbys()) - set(shard.status()["sync_set"])
    eventually("its backup", lambda: spare in nodes_that_logged(shard, "backup.complete"))


def test_the_primary_takes_a_scheduled_backup_that_the_standbys_fail_at(new_shard):
    shard = new_shard().up(settings=["backup_at=00:00", "backup_interval=2s", "backup_keep=0"])
    fill(shard, 1000)
    for name in shard.standbys():
        shard.run("cluster", "stop", name)
        shard.run("cluster", "start", name, env={"TIDELINE_FAULTS": "backup.before_piece=fail"})
        shard.await_state(name, "standby")

    def taken_again():
        listed = {backup["id"]: backup["state"] for backup in shard.json("backup", "list")}
        return any(listed[each] == "failed" and listed.get(f"{each}-2") == "complete" for each in listed)

    with Payments(shard.conninfo()):
        eventually("a second attempt", taken_again)


def test_deleted_values_are_in_no_later_backup(new_shard, lone_node, folder):
    shard = lone_node
    for table in ("dropped", "thinned"):
        shard.sql(f"CREATE TABLE {table} (id text PRIMARY KEY, n int, card text)")
        # In no order, so that pages split in the middle. Some values need pages of their own.
        card = f"repeat('CARD-{table}-' || n || '.', CASE WHEN n % 500 = 0 THEN 400 ELSE 1 END)"
        shard.sql(f"INSERT INTO {table} SELECT md5(n::text), n, {card} FROM generate_series(1, 20000) AS n")
    shard.sql("UPDATE thinned SET card = card || 'longer' WHERE n % 3 = 0")
    shard.sql("DELETE FROM thinned WHERE n % 2 = 0")
    shard.sql("DROP TABLE dropped")
    kept = {f"CARD-thinned-{n}.".encode() for n in range(1, 20000, 2)}

    def only_kept_values_are_backed_up():
        shard.run("backup", "create")
        shutil.rmtree(folder / "copy", ignore_errors=True)
        shard.run("restore", "--into", folder / "copy")
        pages = b"".join(file.read_bytes() for file in (folder / "copy/pages").iterdir())
        return set(re.findall(rb"CARD-[a-z]+-[0-9]+\.", pages)) == kept

    eventually("clean-up has passed", only_kept_values_are_backed_up)
    shard.sql("INSERT INTO thinned SELECT n::text, n, repeat('x', 100) FROM generate_series(1, 30000) AS n")
    shard.run("backup", "create", "--incremental")
    assert restored(new_shard, shard).sql("SELECT count(*) FROM thinned") == [(40000,)]


def test_a_dropped_column_leaves_new_backups(new_shard):
    shard = new_shard().up(standbys=0, settings=["repo_compression=0"])

    def pages_of_a_new_backup():
        folder = shard.dir / "repo/backups" / shard.json("backup", "create")["id"]
        return b"".join(piece.read_bytes() for piece in folder.glob("pages/*"))

    shard.sql("CREATE TABLE cards (id int PRIMARY KEY, number text)")
    shard.sql("INSERT INTO cards VALUES (1, 'CARD-4111'), (2, repeat('CARD-4111', 2000))")
    assert b"CARD-4111" in pages_of_a_new_backup()
    shard.sql("ALTER TABLE cards DROP COLUMN number")
    eventually("it is gone", lambda: b"CARD-4111" not in pages_of_a_new_backup())


def test_standbys_share_a_backup_and_one_of_them_may_be_lost(new_shard, steady_shard):
    shard = steady_shard
    fill(shard, 400_000)
    runner, helper = shard.standbys()
    sharing = ("--from", runner, "--from", helper, "--max-rate", "60MB/s")
    with Payments(shard.conninfo()) as load:
        shard.run("backup", "create", *sharing)
        assert re.search(f"{helper} read [1-9]", (shard.dir / f"{runner}.log").read_text())
        shard.run("backup", "verify", "--work-dir", shard.dir)
        shard.run("cluster", "stop", helper)
        shard.run("cluster", "start", helper, env={"TIDELINE_FAULTS": "backup.before_piece=crash"})
        shard.await_state(helper, "standby")
        shard.run("backup", "create", *sharing)
        assert f"goes on without {helper}" in (shard.dir / f"{runner}.log").read_text()
    shard.await_archive()
    copy = restored(new_shard, shard)
    assert copy.sql("SELECT count(*) FROM filler") == [(400_000,)]
    load.check(copy.conninfo())


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_an_incremental_after_a_restart_reads_little(new_shard, lone_node, ending):
    shard = lone_node
    fill(shard, 200_000)
    shard.run("backup", "create")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "up")
    full = shard.json("backup", "create")
    shard.sql("UPDATE filler SET body = 'changed' WHERE id % 50000 = 0")
    shard.signal("n1", ending)
    eventually(
        "n1 has ended", lambda: shard.node("n1")["state"] == "down" and shard.node("n1")["pid"] is None
    )
    shard.run("cluster", "up")
    assert shard.json("backup", "create", "--incremental")["bytes_read"] * 4 < full["bytes_read"]
    assert restored(new_shard, shard).sql("SELECT count(*) FROM filler WHERE body = 'changed'") == [(4,)]


def test_a_standby_verifies_on_schedule(new_shard, folder):
    (folder / "checks.sql").write_text("SELECT count(*) = 0 AS empty FROM payments")
    settings = ["verify_interval=1s", f"verify_dir={folder}", f"verify_sql_file={folder / 'checks.sql'}"]
    shard = new_shard().up(settings=[*settings, STEADY])
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    eventually("it passes", lambda: (shard.status()["verification"] or {}).get("passed"))
    shard.run("cluster", "stop", shard.standbys()[0])
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    eventually("it fails", lambda: "A verification failed at" in " ".join(shard.status()["problems"]))
    assert "verify.started" not in (shard.dir / f"{shard.primary()}.log").read_text()


def test_a_backup_begins_though_its_chosen_node_has_just_stopped_serving(lone_node):
    lone_node.run("cluster", "stop", "n1")
    lone_node.run("cluster", "start", "n1", env=os.environ | {"TIDELINE_FAULTS": "backup.asked=fail@1"})
    lone_node.await_state("n1", "primary")
    taken = lone_node.json("backup", "create")["id"]
    assert [(each["id"], each["state"]) for each in lone_node.json("backup", "list")] == [(taken, "complete")]
