"""Crashes that leave a saved write on the nodes alone."""

import contextlib
import re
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
