"""A shard whose nodes are all in other folders may be a copy, whose original is down."""

import shutil
from pathlib import Path

from harness import Payments, eventually


def move(folder):
    shutil.copytree(folder, folder.with_suffix(".copy"))
    shutil.rmtree(folder)
    folder.with_suffix(".copy").rename(folder)


def doubted(shard):
    return "two histories" in " ".join(shard.status()["problems"])


def await_pulse(shard, repo=None):
    timeline = shard.status()["timeline"]
    eventually("a pulse", lambda: list((repo or shard.dir / "repo").glob(f"pulses/{timeline:016x}-*")))


def test_a_copy_cannot_expire_the_backups_of_an_original_that_is_down(new_shard):
    original, copy = new_shard().up(standbys=1), new_shard("copy")
    original.sql(Payments.TABLE)
    original.sql("INSERT INTO payments VALUES (1, 1)")
    original.run("backup", "create")
    original.down()
    shutil.copytree(original.dir, copy.dir, ignore=shutil.ignore_patterns("repo"))
    (copy.dir / "repo").symlink_to(original.dir / "repo")

    copy.run("cluster", "up")
    copy.sql("DELETE FROM payments")
    copy.run("backup", "create")
    eventually("the copy reports it", lambda: doubted(copy))
    copy.run("cluster", "stop", "n2")
    shutil.rmtree(copy.dir / "n2")
    copy.run("cluster", "start", "n2")
    copy.await_state("n2", "standby")
    for _ in range(2):  # One may have been under way.
        pulses = set(copy.dir.glob("repo/pulses/*"))
        eventually("another pulse", lambda pulses=pulses: set(copy.dir.glob("repo/pulses/*")) - pulses)
    assert "If it is a copy" in copy.refusal("backup", "expire", "--keep", 1)
    copy.down()
    assert "--timeline" in original.refusal("restore", "--dry-run")
    restored = new_shard("restored").up("--from-repo", original.dir / "repo", "--timeline", 1, standbys=0)
    assert restored.sql("SELECT id FROM payments") == [(1,)]


def test_a_shard_that_has_moved_is_claimed_once(lone_node):
    lone_node.run("backup", "create")
    lone_node.down()
    move(lone_node.dir / "n1")
    lone_node.run("cluster", "up")
    eventually("it is doubted", lambda: doubted(lone_node))
    lone_node.run("backup", "claim")
    lone_node.down()
    lone_node.run("cluster", "up")
    await_pulse(lone_node)
    lone_node.run("backup", "expire", "--keep", 1)


def test_nodes_that_move_one_by_one_need_no_claim(new_shard):
    shard = new_shard().up(standbys=1)
    shard.run("backup", "create")
    for name in ("n1", "n2"):
        home = (shard.dir / name / "home").read_bytes()
        shard.down()
        move(shard.dir / name)
        shard.run("cluster", "up")
        eventually(
            "it has settled", lambda name=name, home=home: (shard.dir / name / "home").read_bytes() != home
        )
    await_pulse(shard)
    shard.run("backup", "expire", "--keep", 1)
    assert "archive.conflict" not in "".join((shard.dir / f"{name}.log").read_text() for name in ("n1", "n2"))


def test_a_rollback_does_not_make_a_copy_the_original(new_shard, folder):
    original, copy = new_shard("original").up("--repo", folder / "repo"), new_shard("copy")
    original.sql(Payments.TABLE)
    original.run("restore-point", "empty")
    original.sql("INSERT INTO payments SELECT n, 1 FROM generate_series(1, 1000) n")
    taken = original.json("backup", "create")["id"]
    original.await_archive()
    original.down()
    copy_of(original, copy)
    copy.run("cluster", "up")
    eventually("the conflict", lambda: doubted(copy))
    primary, timeline = copy.primary(), copy.status()["timeline"]
    copy.await_archive()
    for name in (*copy.standbys(), primary):
        copy.run("cluster", "stop", name)
    shutil.rmtree(copy.dir / "n1")
    copy.run("restore", "--to-name", "empty", "--timeline", timeline, "--into", copy.dir / "n1")
    copy.run("rollback", "n1", "--yes")
    earlier = set(folder.glob("repo/pulses/*"))
    copy.run("cluster", "start", "n1")
    eventually("n1 pulses alone", lambda: set(folder.glob("repo/pulses/*")) - earlier)
    for name in ("n2", "n3"):
        copy.run("cluster", "start", name)
    for name in ("n2", "n3"):
        copy.await_state(name, "standby")
    eventually("the conflict stands", lambda: doubted(copy))
    assert "two histories" in copy.refusal("backup", "expire", "--keep", 1)
    assert taken in copy.run("backup", "list").stdout


def copy_of(original, copy):
    shutil.copytree(original.dir, copy.dir, symlinks=True)
    for file in copy.dir.glob("*.toml"):
        file.write_text(file.read_text().replace(str(original.dir), str(copy.dir)))


def roll_back_alone(shard, repo):
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes")
    shard.run("cluster", "start", "n1")
    shard.primary()
    await_pulse(shard, repo)


def test_a_rollback_of_a_single_node_is_doubted_only_in_a_copy(new_shard, folder):
    original, copy = new_shard("original").up("--repo", folder / "repo", standbys=0), new_shard("copy")
    original.run("restore-point", "good")
    original.run("backup", "create")
    await_pulse(original, folder / "repo")
    original.run("cluster", "stop", "n1")
    roll_back_alone(original, folder / "repo")
    original.run("backup", "expire", "--keep", 1)

    original.down()
    copy_of(original, copy)
    copy.run("cluster", "start", "etcd")
    copy.await_etcd()
    roll_back_alone(copy, folder / "repo")
    assert "If it is a copy" in copy.refusal("backup", "expire", "--keep", 1)


def test_a_copy_of_a_folder_that_never_noted_its_home_is_doubted(lone_node):
    lone_node.run("backup", "create")
    for is_copied in (False, True):
        lone_node.down()
        (lone_node.dir / "n1/home").unlink()  # As 0.3.0 leaves it.
        if is_copied:
            move(lone_node.dir / "n1")
        lone_node.run("cluster", "up")
        await_pulse(lone_node)
        expiry = lone_node.run("backup", "expire", "--keep", 1, check=False)
        assert ("If it is a copy" in expiry.stderr) == is_copied


def put_in_place(snapshot, folder):
    """As on a copy of the whole disk, the folder keeps its inode and its time of birth."""
    for entry in folder.iterdir():
        (shutil.rmtree if entry.is_dir() else Path.unlink)(entry)
    shutil.copytree(snapshot, folder, dirs_exist_ok=True)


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
    assert "has a grace until" in lone_node.run("backup", "expire", "--keep", 1).stdout
    lone_node.run("restore", "--backup", backup.name, "--timeline", 1, "--into", folder / "original")

    lone_node.run("settings", "set", "backup_grace_intervals=0")
    assert lone_node.json("backup", "expire", "--keep", 1, "--grace", "1h")["removed"] == []
    lone_node.run("backup", "expire", "--keep", 1)
    assert not list(backup.glob("pages/*"))


def test_a_single_node_goes_on_after_its_copy_has_expired_the_log_between_them(lone_node, folder, run_dir):
    lone_node.sql(Payments.TABLE)
    lone_node.run("backup", "create")
    lone_node.down()
    parts = (lone_node.dir / "n1", lone_node.dir / "etcd", run_dir)
    for part in parts:
        shutil.copytree(part, folder / "original" / part.name)
    lone_node.run("cluster", "up")
    for number in range(4):
        lone_node.sql(f"INSERT INTO payments VALUES ({number}, 1)")
        lone_node.run("backup", "create")
    lone_node.run("backup", "expire", "--keep", 1, "--grace", "0s")
    lone_node.down()

    for part in parts:
        put_in_place(folder / "original" / part.name, part)
    for name in ("etcd", "n1"):
        lone_node.run("cluster", "start", name)
    lone_node.await_etcd()
    lone_node.await_state("n1", "catching_up")
    assert "--without-repository" in lone_node.refusal("failover", "--accept-data-loss")
    lone_node.run("failover", "--accept-data-loss", "--without-repository")
    assert lone_node.sql("SELECT id FROM payments") == []
    await_pulse(lone_node)
    lone_node.run("backup", "claim")
    lone_node.run("backup", "create")


def test_a_repository_with_room_for_only_small_objects_gives_no_grace(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=64m", "tmpfs")
    node = new_shard().up("--repo", disk / "repo", standbys=0)
    old = node.json("backup", "create")["id"]
    node.down()
    node.run("cluster", "up")
    node.run("backup", "create")
    assert node.json("backup", "expire", "--keep", 1)["removed"] == []

    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 4 * 2**20))
    assert [each["id"] for each in node.json("backup", "expire", "--keep", 1)["removed"]] == [old]


def test_a_single_node_that_cannot_read_its_home_is_doubted(lone_node):
    lone_node.run("backup", "create")
    lone_node.down()
    (lone_node.dir / "n1/home").write_text("damaged")
    lone_node.run("cluster", "up")
    await_pulse(lone_node)
    assert "If it is a copy" in lone_node.refusal("backup", "expire", "--keep", 1)


def force_a_failover_of_an_older_disk(shard, run_dir):
    """Gives the backup that the disk knows nothing of."""
    shard.sql(Payments.TABLE)
    shard.await_archive()
    tally, counts = shard.dir / "n1/repository-tally", set()
    eventually("it has stored a count", lambda: counts.add(tally.read_bytes()) or len(counts) > 1)
    shard.snapshot("n1", "copy")
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    own = shard.json("backup", "create")
    shard.down()

    # The original leaves no pulse. Its copy has booted, and lacks the payment.
    put_in_place(shard.dir / "copy", shard.dir / "n1")
    for file in run_dir.iterdir():
        file.unlink()
    shard.run("cluster", "start", "etcd")
    shard.run("cluster", "start", "n1")
    shard.await_etcd()
    shard.await_state("n1", "catching_up")
    shard.run("failover", "--accept-data-loss", "--without-repository")
    eventually("it pulses", lambda: list(shard.dir.glob(f"repo/pulses/{shard.status()['timeline']:016x}-*")))
    return own


def test_a_forced_failover_of_a_copy_claims_nothing(lone_node, new_shard, run_dir):
    shard = lone_node
    own = force_a_failover_of_an_older_disk(shard, run_dir)
    has_claimed = bool(list(shard.dir.glob("repo/log/claim-*")))
    shard.run("backup", "create", check=False)
    shard.run("backup", "expire", "--keep", 1, "--grace", "0s", check=False)
    assert not has_claimed
    shard.down()

    # Nothing of the original's is lost.
    words = ("--from-repo", shard.dir / "repo", "--timeline", 1, "--backup", own["id"])
    assert new_shard("original").up(*words, standbys=0).sql("SELECT id FROM payments") == [(1,)]


def test_a_shard_that_only_looks_like_such_a_copy_archives_once_it_is_claimed(lone_node, new_shard, run_dir):
    force_a_failover_of_an_older_disk(lone_node, run_dir)
    lone_node.sql("INSERT INTO payments VALUES (2, 1)")
    eventually("status says what to do", lambda: "backup claim" in str(lone_node.status()["problems"]))
    lone_node.run("backup", "claim")
    lone_node.await_archive()
    restored = new_shard("restored").up("--from-repo", lone_node.dir / "repo", standbys=0)
    assert restored.sql("SELECT id FROM payments") == [(2,)]
