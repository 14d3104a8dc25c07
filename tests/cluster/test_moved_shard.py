"""A shard whose nodes are all in other folders may be a copy, whose original is down."""

import shutil

from harness import Payments, eventually


def move(folder):
    shutil.copytree(folder, folder.with_suffix(".copy"))
    shutil.rmtree(folder)
    folder.with_suffix(".copy").rename(folder)


def doubted(shard):
    return "two histories" in " ".join(shard.status()["problems"])


def await_pulse(shard):
    timeline = shard.status()["timeline"]
    eventually("a pulse", lambda: list(shard.dir.glob(f"repo/pulses/{timeline:016x}-*")))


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
