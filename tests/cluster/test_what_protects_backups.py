"""Nothing is deleted, or passed over, because what protects it could not be read."""

import signal

from harness import STEADY, Payments, eventually, position
from test_second_repository import COUNT, SMALL_LOG, await_second, complete, pay, restored


def turn_a_bit(file):
    contents = bytearray(file.read_bytes())
    contents[len(contents) // 2] ^= 1
    file.write_bytes(contents)


def take_backups(shard, count):
    shard.sql(Payments.TABLE)
    for each in range(count):
        pay(shard, each)
        shard.run("backup", "create")
    return complete(shard)


def test_a_restored_shard_has_its_data_wherever_its_first_folder_is(lone_node, new_shard, folder):
    take_backups(lone_node, 1)
    copy = restored(new_shard, "copy", lone_node.dir / "repo", "--set", f"n1.data_dir={folder / 'disk'}")
    assert copy.sql(COUNT) == [(1,)]


def test_expiry_by_hand_stops_at_damaged_settings(lone_node, folder):
    lone_node.run("settings", "set", "backup_keep_monthly=84")
    taken = take_backups(lone_node, 2)
    lone_node.run("cluster", "stop", "n1")
    turn_a_bit(max((lone_node.dir / "repo/settings").iterdir()))
    assert "settings/" in lone_node.refusal("backup", "expire", "--keep", 1)
    assert "settings/" in lone_node.run("backup", "verify", "--work-dir", folder, check=False).stderr
    lone_node.run("cluster", "start", "n1")
    expiry = ("backup", "expire", "--keep", 1, "--grace", "0s")
    eventually("they are mended", lambda: lone_node.run(*expiry, check=False).returncode == 0)
    assert complete(lone_node) == taken


def test_expiry_by_hand_heeds_an_edit_that_has_not_reached_every_file(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    taken = take_backups(shard, 2)
    eventually("the files have agreed", lambda: shard.json("settings", "show")["version"])
    with (shard.dir / "n2.toml").open("a") as file:
        file.write("backup_keep_monthly = 84\n")
    shard.signal("n2", signal.SIGHUP)
    eventually("n2 has read it", lambda: "backup_keep_monthly" in str(shard.status()["problems"]))
    shard.run("backup", "expire", "--keep", 1)
    assert complete(shard) == taken


def test_a_node_keeps_log_whose_only_other_copy_is_damaged(new_shard, folder):
    shard = new_shard().up(standbys=0, settings=[f"second_repo={folder / 'far'}", *SMALL_LOG])
    take_backups(shard, 1)
    shard.sql("CREATE TABLE receipts (body bytea)")
    shard.await_archive()
    await_second(shard)
    (shard.dir / "repo").rename(folder / "unmounted")
    start = shard.saved()
    pay(shard, 1)

    def new_chunks():
        return [each for each in folder.glob("far/log/*/*/*") if int(each.name[17:33], 16) > start]

    eventually("the second has it", new_chunks)
    shard.run("cluster", "stop", "n1")  # So it forgets, if it has read that chunk already.
    turn_a_bit(min(new_chunks()))
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "primary")

    def pulses():
        return max((int(each.name.split("-")[2], 16) for each in folder.glob("far/pulses/*")), default=0)

    until = pulses() + 9

    def has_had_time():
        shard.sql("INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 300)")
        return pulses() > until and shard.saved() > start + 40 * 2**20

    eventually("the node has looked at the second several times", has_had_time)
    log = eventually("the node answers", lambda: shard.node("n1").get("log"))
    assert position(log["start_lsn"]) <= start
    (folder / "unmounted").rename(shard.dir / "repo")
    shard.await_archive()
    assert restored(new_shard, "copy", shard.dir / "repo").sql(COUNT) == [(2,)]
