"""Nodes on small file systems of their own. Mounting those takes root."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import connect, eventually, require_tool

MIB = 1 << 20
TABLE = "CREATE TABLE hot (id int PRIMARY KEY, note text); INSERT INTO hot SELECT generate_series(1, 1000)"
CHURN = "UPDATE hot SET note = repeat(md5(random()::text), 30)"


def in_memory(mib):
    return "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs"


def fill(disk, leaving_mib):
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - leaving_mib * MIB))


def takes(shard, statement):
    try:
        shard.sql(statement)
    except psycopg.errors.DiskFull:
        return False
    return True


def test_a_log_on_its_own_disk_has_a_reserve(mount, folder, new_shard):
    disk = mount(folder / "data/log", *in_memory(128))
    shard = new_shard().up(standbys=0, settings=[f"n1.data_dir={folder}/data"])
    shard.sql(TABLE)
    fill(disk, leaving_mib=4)
    eventually("it says so", lambda: shard.node("n1")["refusing_writes"], patience_s=30)
    assert not takes(shard, CHURN)
    (disk / "other").unlink()
    eventually("writes resume", lambda: takes(shard, CHURN))


def test_the_room_of_a_barred_standby_admits_no_write(mount, folder, new_shard):
    disk = mount(folder / "disk", *in_memory(256))
    shard = new_shard().up(settings=[f"n3.data_dir={disk}/data"])
    shard.sql(TABLE)
    shard.run("node", "bar", "n2")
    fill(disk, leaving_mib=26)
    eventually("the primary refuses writes", lambda: shard.node("n1")["refusing_writes"], patience_s=30)
    shard.run("node", "unbar", "n2")
    eventually("writes resume", lambda: takes(shard, CHURN))


def test_a_standby_with_a_full_disk_is_not_given_the_role(mount, folder, new_shard):
    disk = mount(folder / "disk", *in_memory(256))
    shard = new_shard().up(settings=[f"n2.data_dir={disk}/data"])
    shard.sql(TABLE)
    fill(disk, leaving_mib=26)
    shard.run("node", "bar", "n3")  # So that it shows when the primary has heard of that.
    eventually("the primary refuses writes", lambda: shard.node("n1")["refusing_writes"])
    shard.run("node", "unbar", "n3")
    shard.run("switchover")
    assert shard.primary() == "n3"


def test_deletions_are_admitted_a_little_longer(mount, folder, new_shard):
    disk = mount(folder / "disk", *in_memory(512))
    shard = new_shard().up(standbys=0, settings=[f"n1.data_dir={disk}/data"])
    shard.sql(TABLE)
    fill(disk, leaving_mib=58)
    eventually("writes are refused", lambda: shard.node("n1")["refusing_writes"])
    batch = "DELETE FROM hot WHERE id IN (SELECT id FROM hot LIMIT 10 FOR UPDATE SKIP LOCKED)"
    for statement in (
        "DELETE FROM hot WHERE id = 1",
        batch,
        "DELETE FROM hot WHERE id < 500",
        "TRUNCATE hot",
    ):
        shard.sql(statement)


def test_pages_do_not_outgrow_a_paused_standbys_disk(mount, folder, new_shard):
    disk = mount(folder / "disk", *in_memory(128))
    shard = new_shard().up(standbys=1, settings=[f"n2.data_dir={disk}/data"])
    shard.sql("CREATE TABLE blobs (blob bytea)")
    shard.await_replay()
    file, log = shard.dir / "n1/pages/000000.pages", shard.dir / "n1.log"
    zeros = "INSERT INTO blobs SELECT decode(repeat('00', 9000), 'hex') FROM generate_series(1, 15000)"
    with connect(shard.conninfo(), autocommit=True) as session, ThreadPoolExecutor() as pool:
        shard.signal("n2", signal.SIGSTOP)
        try:
            inserted = pool.submit(session.execute, f"BEGIN; {zeros}; ROLLBACK")
            eventually(
                "the pages outgrow that disk, or writes are refused",
                lambda: (
                    inserted.done() or file.stat().st_size > 200 * MIB or "space.short" in log.read_text()
                ),
            )
        finally:
            shard.signal("n2", signal.SIGCONT)
        inserted.exception()
    assert file.stat().st_size < 128 * MIB
    shard.primary()
    eventually("writes resume", lambda: takes(shard, "INSERT INTO blobs VALUES ('a')"))
    shard.await_replay()


def test_temporary_files_leave_the_reserve(mount, folder, new_shard):
    disk = mount(folder / "disk", *in_memory(256))
    shard = new_shard().up(standbys=0, settings=[f"n1.data_dir={disk}/data", "query_memory=64MiB"])
    shard.sql(TABLE)
    fill(disk, leaving_mib=100)
    sort = "SELECT repeat(md5(id::text), 30) FROM generate_series(1, 4000) id ORDER BY 1"
    with connect(shard.conninfo()) as session:
        least = 100 * MIB
        with pytest.raises(psycopg.errors.DiskFull):
            for cursor in range(100):
                session.execute(f"DECLARE c{cursor} CURSOR FOR {sort}; FETCH 1 FROM c{cursor}")
                least = min(least, shutil.disk_usage(disk).free)
    assert least > 256 * MIB // 8


def test_a_node_stays_up_on_a_full_btrfs_disk(mount, folder, new_shard):
    image = folder / "image"
    with image.open("w") as file:
        file.truncate(400 * MIB)
    subprocess.run([require_tool("mkfs.btrfs"), "-q", image], check=True, capture_output=True)
    disk = mount(folder / "disk", "-o", "loop", image)
    shard = new_shard().up(standbys=0, settings=[f"n1.data_dir={disk}/data"])
    shard.sql(TABLE)
    shard.await_archive()
    shard.kill("n1")
    for turn in range(5):  # It finds more room after each commit of its own.
        for size in ("1M", "4k"):
            words = ["dd", "if=/dev/zero", f"of={disk}/other-{turn}-{size}", f"bs={size}", "conv=fsync"]
            subprocess.run(words, capture_output=True)
        subprocess.run(["sync", "--file-system", disk], check=True)
    shard.run("cluster", "start", "n1")
    shard.primary()
    assert shard.sql("SELECT count(*) FROM hot") == [(1000,)]
