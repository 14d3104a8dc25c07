"""Open bugs of copies, full disks, wrong clocks and a standby's limits."""

import contextlib
import re
import shutil
import subprocess
from pathlib import Path

from harness import PROGRAM, STEADY, Payments, eventually, position
from known_issues import known_issue, shows_the_bug

from tests.torture.disk import Disk
from tests.torture.machines import SHIM

MIB = 1 << 20
DAY_S = 24 * 3600


def put_in_place(snapshot, folder):
    """As on a copy of the whole disk, the folder keeps its inode and its time of birth."""
    for entry in folder.iterdir():
        (shutil.rmtree if entry.is_dir() else Path.unlink)(entry)
    shutil.copytree(snapshot, folder, dirs_exist_ok=True)


@known_issue("a copy of whole disks that keeps the machine's id passes for an original that is down")
def test_a_copy_of_whole_disks_cannot_expire_the_originals_backups(lone_node, folder):
    lone_node.sql(Payments.TABLE)
    lone_node.sql("INSERT INTO payments VALUES (1, 1)")
    backup = lone_node.dir / "repo/backups" / lone_node.json("backup", "create")["id"]
    lone_node.down()
    assert list(backup.glob("pages/*"))
    for name in ("n1", "etcd"):
        put_in_place(shutil.copytree(lone_node.dir / name, folder / "snapshot" / name), lone_node.dir / name)

    lone_node.run("cluster", "up")
    lone_node.sql("DELETE FROM payments")
    lone_node.run("backup", "create")
    lone_node.run("backup", "expire", "--keep", 1, check=False)
    with shows_the_bug():
        assert list(backup.glob("pages/*")), "the original's only backup is gone"


@known_issue("an old copy of the repository passes for the real one if it was made since the last pulse")
def test_a_copy_of_the_repository_from_since_the_last_pulse_takes_no_backup(new_shard, folder, spawn):
    shard = new_shard().up(standbys=0, settings=["archive_interval=10min"])  # So pulses are rare.
    repo = shard.dir / "repo"
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    eventually("the primary has counted", lambda: list(repo.glob("tally/0*")))

    def copied():
        with contextlib.suppress(shutil.Error):  # An object that was being stored got its name meanwhile.
            return shutil.copytree(repo, folder / "older", dirs_exist_ok=True)

    eventually("it is copied", copied)
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    shard.run("backup", "create")
    repo.rename(folder / "real")
    (folder / "older").rename(repo)
    earlier = set(repo.glob("backups/*/pages"))
    command = spawn("backup", PROGRAM, "backup", "create", *shard.flags)

    def stored():
        return set(repo.glob("backups/*/pages")) - earlier

    eventually("it is refused, or stores pages", lambda: command.poll() is not None or stored())
    with shows_the_bug():
        assert not stored(), "the node writes to a copy that lacks a backup and log"


@known_issue("`--to-time` restores later commits if two clocks are over a week behind")
def test_a_time_is_refused_though_primary_and_restore_are_over_a_week_behind(lone_node):
    lone_node.sql(Payments.TABLE)
    lone_node.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(lone_node.dir / "n1", str(lone_node.dir / "repo"), SHIM)) as machine:
        lone_node.run("cluster", "start", "n1", env=machine.environment)
        lone_node.primary()
        # The true time lies ahead of this machine's, since certificates are not valid before they are made.
        machine["clock_seconds"] = true_time = 8 * DAY_S
        lone_node.sql("INSERT INTO payments VALUES (1, 1)")
        for minute in (2, 3, 4):  # The clock falls back, and then minutes pass.
            lone_node.await_archive()
            machine["clock_seconds"] = 60 * (minute - 10)
            lone_node.sql("INSERT INTO payments VALUES (%s, 1)", [minute])
            lone_node.run("backup", "create")
        machine["clock_seconds"] += 60
        # Eight days before the first payment was made.
        moment = lone_node.sql("SELECT clock_timestamp()")[0][0].isoformat()
        machine["clock_seconds"] += 60
        lone_node.sql("INSERT INTO payments VALUES (5, 1)")
        lone_node.await_archive()
        lone_node.run("cluster", "stop", "n1")
        restore = ("restore", "--to-time", moment, "--into")
        machine["clock_seconds"] = true_time
        control = lone_node.run(*restore, lone_node.dir / "control", env=machine.environment, check=False)
    assert "clock was stepped" in control.stderr
    done = lone_node.run(*restore, lone_node.dir / "restored", check=False)
    with shows_the_bug():
        assert done.returncode != 0, done.stdout


def most_memory_mib(shard, name):
    pid = (shard.dir / f"{name}.pid").read_text().split()[0]
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


@known_issue("under load, a standby takes far more memory than its settings add up to")
def test_a_standby_stays_within_its_memory(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY, "cache_size=64MiB", "log_buffer=8MiB"])
    idle, out_of_order = most_memory_mib(shard, "n2"), 64
    fill = [PROGRAM.with_name("tideline-load"), "fill", "--accounts", "80000", shard.conninfo()]
    subprocess.run(fill, check=True, capture_output=True)
    shard.await_replay()
    most = most_memory_mib(shard, "n2")
    with shows_the_bug():
        assert most <= idle + 64 + 8 + out_of_order


@known_issue("a returning node takes in many times `redo_distance` of log, which a crash leaves to replay")
def test_a_returning_node_stays_within_redo_distance(new_shard):
    shard = new_shard().up(settings=[STEADY, "redo_distance=4MiB"])
    rows = "INSERT INTO notes SELECT repeat(md5(n::text), 200) FROM generate_series(1, %s) n"
    shard.sql("CREATE TABLE notes (note text)")
    shard.sql(rows, [6000])  # More than it will miss, so that it replays and copies no pages.
    shard.await_replay()
    shard.run("cluster", "stop", "n3")
    shard.sql(rows, [4000])
    goal, distances = position(shard.status()["saved_lsn"]), [0]
    shard.run("cluster", "start", "n3")

    def caught_up():
        node = shard.node("n3")
        flushed, replayed, redo = (
            position(node.get(f"{name}_lsn") or "0/0") for name in ("flushed", "replayed", "redo")
        )
        distances.append(flushed - redo)
        return replayed >= goal

    eventually("it has caught up", caught_up)
    with shows_the_bug():
        assert max(distances) <= 2 * 4 * MIB
