"""A copied shard, expiry and a wrong clock must not cost the shard its history."""

import os
import re
import shutil
import signal
import subprocess

from harness import PROGRAM, Payments, eventually, position

CLOCK_AHEAD = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int outcome = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && access(FLAG, F_OK) == 0) time->tv_sec += 30 * 86400;
  return outcome;
}
"""


def pay(shard, number):
    shard.sql("INSERT INTO payments VALUES (%s, 1)", [number])


def restored_ids(new_shard, repo, *words):
    copy = new_shard("restored").up("--from-repo", repo, *words, standbys=0)
    return [row[0] for row in copy.sql("SELECT id FROM payments ORDER BY id")]


def test_a_copy_of_the_shard_cannot_take_over_its_repository(new_shard, lone_node, folder, run_dir):
    original, copy = lone_node, new_shard("copy")
    repo = original.dir / "repo"
    original.sql(Payments.TABLE)
    pay(original, 1)
    original.run("backup", "create")
    original.down()
    shutil.copytree(original.dir, copy.dir, ignore=shutil.ignore_patterns("repo"))
    marks = str(shutil.copytree(run_dir, folder / "marks"))
    elsewhere = os.environ | {"TIDELINE_RUN_DIR": marks, "TIDELINE_MARK_DIR": marks}
    original.run("cluster", "up")
    pay(original, 2)
    original.down()

    copy.run("cluster", "up", env=elsewhere)
    copy.down()
    copy.run("cluster", "up", env=elsewhere)  # With the archive in sight, it would not lead.
    (copy.dir / "repo").symlink_to(repo)
    pay(copy, 91)
    eventually("the copy reports it", lambda: "two histories" in " ".join(copy.status()["problems"]))
    assert "two histories" in copy.refusal("backup", "create")
    assert "two histories" in copy.refusal("backup", "expire", "--keep", 1)
    copy.down()

    original.run("cluster", "up")
    pay(original, 3)
    original.await_archive()
    assert "two histories" in " ".join(original.status()["problems"])
    assert "--timeline" in original.refusal("restore", "--dry-run")
    original.run("backup", "claim")
    assert "two histories" not in " ".join(original.status()["problems"])
    assert restored_ids(new_shard, repo) == [1, 2, 3]


def test_expiry_spares_the_log_of_a_stopped_replica(shard):
    shard.sql(Payments.TABLE)
    stopped = shard.standbys()[0]
    shard.run("cluster", "stop", stopped)
    needed = position(shard.status()["saved_lsn"])
    pay(shard, 1)
    shard.run("backup", "create")
    assert position(shard.json("backup", "expire", "--keep", 1)["log_kept_from_lsn"]) <= needed


def test_expiry_spares_a_running_restore(lone_node, spawn, folder):
    shard = lone_node
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    shard.run("restore-point", "early")
    pay(shard, 1)
    shard.run("backup", "create")
    command = [PROGRAM, "restore", "--to-name", "early", "--into", folder / "copy", *shard.flags]
    restore = spawn("restore", *command, env={"TIDELINE_FAULTS": "restore.begun=sleep:2000"})
    eventually("it has begun", (folder / "copy/control").exists)
    restore.send_signal(signal.SIGSTOP)
    shard.run("backup", "expire", "--keep", 1)
    restore.send_signal(signal.SIGCONT)
    assert restore.wait() == 0


def test_backups_by_hand_do_not_shorten_the_window(new_shard):
    settings = ["backup_at=00:00", "backup_interval=1h", "backup_keep=3"]
    shard = new_shard().up(standbys=0, settings=settings)

    def expiries():
        return (shard.dir / "n1.log").read_text().count("backup.expired")

    eventually("the first turn is over", expiries)
    shard.sql(Payments.TABLE)
    shard.run("restore-point", "early")
    for number in range(3):
        pay(shard, number)
        shard.run("backup", "create")
    before = expiries()
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "up")
    eventually("the new primary has expired", lambda: expiries() > before)
    shard.run("restore", "--dry-run", "--to-name", "early")


def test_backups_go_on_and_a_doubtful_time_is_refused_after_a_clock_step(new_shard, folder):
    flag, library = folder / "ahead", folder / "clock.so"
    compile_it = ["c++", "-shared", "-fPIC", f'-DFLAG="{flag}"', "-o", library, "-xc++", "-"]
    subprocess.run(compile_it, input=CLOCK_AHEAD, text=True, check=True)
    shard = new_shard().up(standbys=0, settings=["backup_at=00:00", "backup_interval=1s", "backup_keep=0"])
    shard.run("cluster", "stop", "n1")
    preloaded = {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    shard.run("cluster", "start", "n1", env=preloaded)
    shard.primary()
    shard.sql(Payments.TABLE)

    def await_backups(more):
        goal = len(shard.json("backup", "list")) + more
        eventually("backups are taken", lambda: len(shard.json("backup", "list")) >= goal)

    def time():
        return shard.sql("SELECT clock_timestamp()")[0][0].isoformat()

    before = time()
    flag.touch()
    pay(shard, 1)
    await_backups(2)
    flag.unlink()
    pay(shard, 2)
    await_backups(4)
    after = time()
    pay(shard, 3)
    shard.await_archive()
    assert "clock was stepped" in shard.refusal("restore", "--dry-run", "--to-time", before)
    advice = re.search(
        r"after it, use --to-lsn (\w+/\w+)", shard.refusal("restore", "--dry-run", "--to-time", after)
    )
    assert restored_ids(new_shard, shard.dir / "repo", "--to-lsn", advice[1]) == [1, 2]
