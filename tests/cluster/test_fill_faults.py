"""A standby takes the large values of its gap as records, and a fault strikes in the middle."""

import threading
from contextlib import contextmanager, suppress

import psycopg
import pytest
from harness import STEADY, eventually, sql

DEEDS = 3000
SEAL = "UPDATE deeds SET seal = md5(id || '{0}'), body = repeat(md5(id || '{0}'), 220) WHERE id % {1} = 0"
BOOKS = "SELECT count(*) FROM deeds WHERE body = repeat(seal, 220)"


@contextmanager
def reading(conninfo):
    """From the node's first answer on."""
    answers, done = [], threading.Event()

    def read():
        while not done.wait(0.05):
            with suppress(psycopg.OperationalError, psycopg.errors.SerializationFailure):
                answers.extend(sql(conninfo, BOOKS.replace("WHERE", "WHERE id % 100 = 0 AND")))

    reader = threading.Thread(target=read)
    reader.start()
    try:
        yield
        eventually("it has answered", lambda: answers)
    finally:
        done.set()
        reader.join()
    assert set(answers) == {(DEEDS // 100,)}


@pytest.mark.parametrize("fault", ["crash", "sources lost", "second failover"])
def test_it_ends_whole_without_a_resync(new_shard, fault):
    shard = new_shard().up(standbys=3, settings=[STEADY])
    shard.sql("CREATE TABLE deeds (id int PRIMARY KEY, seal text, body text)")
    shard.sql(f"INSERT INTO deeds SELECT n FROM generate_series(1, {DEEDS}) n")
    shard.sql(SEAL.format("first", 1))
    shard.await_replay()
    conninfo = shard.conninfo("n4")
    shard.kill("n4")
    shard.sql(SEAL.format("missed", 1))
    shard.await_only_one_behind("n4")

    with reading(conninfo):
        faults = "leap.by_size=fail,gap.batch=sleep:50,gap.before_whole=fail"
        shard.run("cluster", "start", "n4", env={"TIDELINE_FAULTS": faults})
        shard.await_state("n4", "standby")
        assert shard.node("n4")["last_rejoin"]["whole_seconds"] is None
        lost = {"crash": [], "sources lost": ["n2", "n3"], "second failover": ["n1"]}[fault]
        if lost:
            shard.kill(*lost)
        for name in lost:
            shard.run("cluster", "start", name)
        eventually("it has copied all", lambda: not lost or shard.node("n4").get("absent_bytes") == 8192)
        shard.kill("n4")
        shard.run("cluster", "start", "n4")
        shard.run("status", "--wait", "60s")
        shard.sql(SEAL.format("later", 7))

    assert shard.node("n4")["last_rejoin"]["method"] != "resync"
    shard.run("compare")
    shard.run("switchover", "--to", "n4")
    assert shard.sql(BOOKS) == [(DEEDS,)]
