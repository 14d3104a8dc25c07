"""Crashes that leave a saved write on the nodes alone."""

import contextlib

from harness import sql

TABLE = "CREATE TABLE payments (id bigserial PRIMARY KEY, memo text)"


def crash(shard, *names):
    shard.kill(*names)
    for name in names:
        shard.await_state(name, "down")
        shard.run("cluster", "stop", name)


@contextlib.contextmanager
def repository_away(shard):
    shard.await_archive()
    (shard.dir / "repo").rename(shard.dir / "away")
    yield
    (shard.dir / "away").rename(shard.dir / "repo")


def write_without_n3_and_crash(shard, statement):
    shard.sql(TABLE)
    shard.await_replay()
    crash(shard, "n3")
    shard.await_sync_set("n2")
    conninfo = shard.conninfo("n1")
    with repository_away(shard):
        answer = sql(conninfo, statement)
        crash(shard, "n2", "n1")
    return answer
