"""Crashes that leave a saved write on the nodes alone."""

import contextlib
import os
import re
import shutil
from pathlib import Path

from harness import eventually, sql

TABLE = "CREATE TABLE payments (id bigserial PRIMARY KEY, memo text)"


def crash(shard, *names):
    shard.kill(*names)
    for name in names:
        shard.await_state(name, "down")
        shard.run("cluster", "stop", name)


@contextlib.contextmanager
def repository_away(shard, copy_of_n1=None):
    """The copy is made once it is away, or the archive could get log of clean-up that the copy lacks."""
    shard.await_archive()
    (shard.dir / "repo").rename(shard.dir / "away")
    if copy_of_n1:
        shard.snapshot("n1", copy_of_n1)
    yield
    (shard.dir / "away").rename(shard.dir / "repo")


def take_snapshots(lone_node):
    for name in ("n1", "etcd"):
        lone_node.snapshot(name, f"{name}.older")


def go_back_without_the_repository(lone_node):
    """To take_snapshots(), and accepts the loss. Nothing then knows the later timelines' numbers."""
    crash(lone_node, "n1")
    lone_node.kill("etcd")
    lone_node.run("cluster", "stop", "etcd")
    for name in ("n1", "etcd"):
        shutil.rmtree(lone_node.dir / name)
        (lone_node.dir / f"{name}.older").rename(lone_node.dir / name)
    for mark in Path(os.environ["TIDELINE_MARK_DIR"]).iterdir():
        mark.unlink()
    (lone_node.dir / "repo").rename(lone_node.dir / "away")
    (lone_node.dir / "repo").touch()  # A node that has not seen its archive would otherwise begin a new one.
    lone_node.run("cluster", "start", "etcd")
    lone_node.run("cluster", "start", "n1", check=False)
    accept = ("failover", "--accept-data-loss", "--without-repository")
    eventually("the loss is accepted", lambda: lone_node.run(*accept, check=False).returncode == 0)
    lone_node.primary()


def write_without_n3_and_crash(shard, *statements):
    """Gives the answer to the last statement."""
    shard.sql(TABLE)
    shard.await_replay()
    crash(shard, "n3")
    shard.await_sync_set("n2")
    conninfo = shard.conninfo("n1")
    with repository_away(shard):
        *_, answer = [sql(conninfo, statement) for statement in statements]
        crash(shard, "n2", "n1")
    return answer


def notices_damage_without_its_marks(lone_node):
    """Damage that only replay finds comes after the wait for the marks, which an operator's word ends."""

    def has_decided():
        reason = lone_node.reason("n1")
        if advice := re.search("`touch (.*?)`", reason):
            Path(advice[1]).touch()
        return "damaged" in reason or lone_node.status()["primary"]

    lone_node.run("cluster", "start", "n1")
    eventually("a decision", has_decided)
    return not lone_node.status()["primary"]
