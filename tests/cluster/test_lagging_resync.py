"""A standby that lags far catches up before its resync. Mounting takes root."""

import shutil

from harness import PROGRAM, STEADY, eventually, position


def test_a_resync_does_not_fill_the_disk_with_missed_log(mount, folder, new_shard, spawn):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=96m", "tmpfs")
    shard = new_shard().up(settings=[STEADY, f"n3.data_dir={disk}/data", "redo_time=1s"])
    shard.sql("CREATE TABLE hot AS SELECT '' AS note FROM generate_series(1, 3000)")
    shard.await_replay()
    shard.run("cluster", "stop", "n3")
    while shard.saved() < 110 << 20:
        shard.sql("UPDATE hot SET note = repeat(md5(random()::text), 30)")
    faults = "follow.before_stream=sleep:3000,resync.marked=sleep:6000"
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": faults})
    command = spawn("resync", PROGRAM, "resync", "n3", *shard.flags)

    def is_full():
        return shard.node("n3")["state"] == "resyncing" and shutil.disk_usage(disk).free < 12 << 20

    outcome = eventually("it ends", lambda: "full" if is_full() else command.poll() is not None)
    assert outcome != "full"
    assert command.returncode == 0
    assert shard.node("n3")["last_rejoin"]["method"] == "resync"


def test_a_resync_waits_until_the_log_that_crowds_its_disk_is_gone(mount, folder, new_shard, spawn):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=96m", "tmpfs")
    shard = new_shard().up(standbys=3, settings=[STEADY, f"n3.data_dir={disk}/data"])
    shard.sql("CREATE TABLE hot AS SELECT '' AS note FROM generate_series(1, 1000)")
    shard.await_replay()
    shard.run("cluster", "stop", "n4")
    while shutil.disk_usage(disk).free > 20 << 20:
        shard.sql("UPDATE hot SET note = repeat(md5(random()::text), 30)")
        eventually(
            "n3 has it",
            lambda: position(shard.node("n3")["replayed_lsn"] or "0/0") + (1 << 20) >= shard.saved(),
        )
    command = spawn("resync", PROGRAM, "resync", "n3", *shard.flags)

    def waits():
        return "waits for room" in (shard.node("n3")["reason"] or "")

    eventually("it waits or ends", lambda: waits() or command.poll() is not None)
    assert command.poll() is None
    shard.run("cluster", "start", "n4")
    eventually("it ends", lambda: command.poll() is not None)
    assert command.returncode == 0
    assert shard.node("n3")["last_rejoin"]["method"] == "resync"
