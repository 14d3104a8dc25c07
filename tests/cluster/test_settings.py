"""Settings that govern the shard belong to the shard, and not to one node's file."""

import shutil
import subprocess

import pytest
from harness import PROGRAM, STEADY, eventually

SCHEDULE = ["backup_at=00:00", "backup_interval=1s", "backup_full_every=1"]


def complete(shard):
    return {backup["id"] for backup in shard.json("backup", "list") if backup["state"] == "complete"}


def setting(shard, key):
    def from_all():
        report = shard.json("settings", "show")
        return not report["silent"] and report

    return eventually("every node tells its settings", from_all)["settings"][key]


def restart(shard, node, *settings):
    shard.run("cluster", "stop", node)
    shard.run("cluster", "start", node, *(f"--set={each}" for each in settings))
    shard.await_state(node, "standby")


def test_one_old_file_expires_nothing(new_shard):
    shard = new_shard().up(settings=[*SCHEDULE, "backup_keep=100", STEADY])
    eventually("the files have agreed", lambda: setting(shard, "backup_keep")["shard"] == "100")
    restart(shard, "n2", "backup_keep=1")
    eventually("there are backups", lambda: len(complete(shard)) >= 3)
    before = complete(shard)
    shard.run("switchover", "--to", "n2")
    log = shard.dir / "n2.log"
    eventually("n2 has expired", lambda: "backup.expired" in log.read_text())
    assert complete(shard) >= before
    eventually("status names the file", lambda: "The file of n2" in " ".join(shard.status()["problems"]))


def test_new_machines_under_the_old_names_do_not_lower_the_retention(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    eventually("the files have agreed", lambda: setting(shard, "backup_keep")["shard"] == "7")
    for node in ("n2", "n1"):
        shard.run("cluster", "stop", node)
        shutil.rmtree(shard.dir / node)
        shard.run("cluster", "start", node, "--set=backup_keep=2")
        shard.await_state(node, "standby")
        shard.await_sync_set(node)
        shard.run("switchover", "--to", node)
    shard.await_state("n2", "standby")
    shard.run("settings", "set", "max_connections=77")  # The primary reads every file first.
    assert setting(shard, "backup_keep")["shard"] == "7"
    restart(shard, "n2", "backup_keep=3")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1", "--set=backup_keep=3")
    eventually("an edit counts", lambda: setting(shard, "backup_keep")["shard"] == "3")


def test_a_schedule_needs_no_restart_and_outlives_the_shard(shard, new_shard):
    shard.run("settings", "set", *SCHEDULE, "backup_keep=1")
    first = eventually("a backup is taken", lambda: complete(shard))
    eventually("it expires", lambda: not first & complete(shard))
    shard.run("settings", "set", "backup_interval=12h", "backup_keep=14")
    shard.await_archive()
    shard.down()

    rebuilt = new_shard("rebuilt").up("--from-repo", shard.dir / "repo")
    eventually("the new shard takes a backup", lambda: complete(rebuilt))
    expected = dict.fromkeys(["n1", "n2", "n3"], "14")
    eventually("every node has the schedule", lambda: setting(rebuilt, "backup_keep")["running"] == expected)


def test_other_settings_wait_for_a_restart(shard):
    assert "restart n1, n2, n3" in shard.run("settings", "set", "max_connections=77").stdout
    restart(shard, "n2")
    connections = setting(shard, "max_connections")
    assert (connections["running"]["n2"], connections["needs_restart"]) == ("77", ["n1", "n3"])
    assert "only in the nodes' files" in shard.refusal("settings", "set", "repo=/elsewhere")
    assert "did you mean backup_keep" in shard.refusal("settings", "set", "backup_kep=3")


def test_a_later_edit_wins_on_its_node_where_the_files_differed(new_shard):
    shard = new_shard().up(settings=[STEADY, "n3.max_connections=55"])
    shard.run("settings", "set", "max_connections=77")
    restart(shard, "n2", "max_connections=99")
    restart(shard, "n3")
    connections = setting(shard, "max_connections")
    assert (connections["running"]["n2"], connections["running"]["n3"]) == ("99", "77")
    assert (connections["needs_restart"], connections["keeps_its_own"]) == (["n1"], ["n2"])


@pytest.mark.parametrize("key", ["cache_size", "log_buffer"])
def test_a_size_that_the_primary_has_no_memory_for_is_refused(shard, key):
    assert "of memory, but has" in shard.refusal("settings", "set", f"{key}=100TiB")
    assert setting(shard, key)["shard"] is None


def test_a_node_with_too_little_memory_for_the_shards_cache_keeps_its_own(new_shard):
    shard = new_shard().up(settings=[STEADY])
    own = setting(shard, "cache_size")["file"]["n2"]
    shard.run("settings", "set", "cache_size=2GiB")
    shard.run("cluster", "stop", "n2")
    start = [PROGRAM, "cluster", "start", "n2", "--dir", shard.dir]
    subprocess.run(["prlimit", f"--data={2 << 30}", *start], check=True)
    shard.await_state("n2", "standby")
    cache = setting(shard, "cache_size")
    assert cache["running"]["n2"] == own
    assert (cache["needs_restart"], cache["keeps_its_own"]) == (["n1", "n3"], ["n2"])


def test_the_primary_has_the_shards_settings_after_a_rollback(shard):
    shard.run("settings", "set", "max_connections=77")
    shard.run("backup", "create")
    for node in (*shard.standbys(), shard.primary()):
        shard.run("cluster", "stop", node)
    shard.run("restore", "--reuse", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    shard.run("cluster", "up")
    assert setting(shard, "max_connections")["running"]["n1"] == "77"
