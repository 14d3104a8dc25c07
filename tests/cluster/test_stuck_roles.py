"""A shard that has what it needs gets a primary again, and a switchover that fails leaves the old one."""

import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import Payments, eventually, position

from tests.torture.links import Links, relayed_links

PAY = "INSERT INTO payments VALUES (1, 5)"


def restart(shard, name, *settings, faults=""):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name, *harness.set_flags(settings), env={"TIDELINE_FAULTS": faults})
    shard.await_state(name, "standby")


def log_of(shard, name):
    return (shard.dir / f"{name}.log").read_text()


def test_a_primary_that_is_cut_off_with_its_own_zone_turns_clients_away(new_shard):
    shard = new_shard().up(settings=["n1.zone=a", "n2.zone=a", "n3.zone=b"])
    shard.run("cluster", "stop", "etcd")
    shard.kill("n3")
    eventually("it turns clients away", lambda: "is cut off" in log_of(shard, "n1"), 30)


def test_a_primary_that_alone_lacks_etcd_gives_way_when_it_needs_it(new_shard):
    shard = new_shard().up(standbys=4)
    shard.sql(Payments.TABLE)
    links = Links()
    port = int(re.search(r'etcd_endpoints = \["https://.*:(\d+)"', (shard.dir / "shard.toml").read_text())[1])
    restart(shard, "n5", f"etcd_endpoints=https://{links.route('n5', 'etcd', ('127.0.0.1', port))}")
    shard.run("switchover", "--to", "n5")
    for name in ("n3", "n4"):
        shard.run("node", "bar", name)
    shard.await_sync_set("n1", "n2")
    for name in ("n3", "n4"):
        shard.run("node", "unbar", name)
    shard.sql(PAY)
    links.cut([("n5", "etcd")], loudly=True)
    shard.kill("n1", "n2")
    eventually("another leads", lambda: shard.status()["primary"] in ("n3", "n4"))
    assert shard.sql("SELECT * FROM payments", node=shard.primary()) == [(1, 5)]


def test_an_election_waits_for_a_partner_that_is_slow_to_get_ready(shard):
    shard.sql(Payments.TABLE)
    shard.run("pause")
    shard.await_sync_set("n2", "n3")
    shard.run("cluster", "stop", "n3")
    shard.await_sync_set("n2")
    shard.kill("n1")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "control.before_update=sleep:4000"})
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--to", "n2")
    shard.sql(PAY, node="n2")
    shard.kill("n3")


def write_unsaved_log(shard, pool, rows):
    """Leaves n1 dead, with log that no standby has."""
    shard.await_replay()
    shard.await_sync_set("n2", "n3")
    goal = position(shard.status()["saved_lsn"]) + rows * 400
    connection = harness.connect(shard.conninfo("n1"))
    connection.execute("SELECT 1")
    shard.run("cluster", "stop", "etcd")
    for name in ("n2", "n3"):
        shard.run("cluster", "stop", name)
    fill = f"INSERT INTO notes SELECT repeat('never', 100) FROM generate_series(1, {rows})"
    pool.submit(connection.execute, fill)
    shard.run("cluster", "start", "etcd")
    return goal


def test_damage_in_log_that_was_never_saved_stops_no_election(new_shard):
    shard = new_shard().up(settings=["failover_timeout=3s"])
    shard.sql(f"{Payments.TABLE}; {PAY}; CREATE TABLE notes (note text)")
    with ThreadPoolExecutor() as pool:
        goal = write_unsaved_log(shard, pool, 2000)
        eventually("n1 has flushed it", lambda: position(shard.node("n1")["flushed_lsn"]) > goal)
        shard.kill("n1")
    shard.await_state("n1", "down")
    segment = next(
        file for file in sorted((shard.dir / "n1/log").glob("*.log")) if b"never" * 100 in file.read_bytes()
    )
    with segment.open("r+b") as file:
        os.pwrite(file.fileno(), b"\xa5" * 512, (file.read().index(b"never" * 100) // 512 + 20) * 512)
    for name in ("n1", "n2", "n3"):
        shard.run("cluster", "start", name)
    assert shard.sql("SELECT * FROM payments", node=shard.primary()) == [(1, 5)]


def test_a_switchover_to_a_node_that_stalls_ends_soon_and_for_good(shard):
    shard.sql(Payments.TABLE)
    restart(shard, "n2", faults="election.before_claim=sleep:8000@1")
    assert "n1 stays the primary" in shard.refusal("switchover", "--to", "n2")
    shard.sql(PAY, node="n1")
    eventually("n2 follows again", lambda: shard.node("n2")["following"] == "n1")
    assert shard.status()["timeline"] == 1
    shard.run("switchover", "--to", "n2")


def has_unsaved_log(status):
    return position(status["nodes"][0]["flushed_lsn"]) > position(status["saved_lsn"])


def test_a_switchover_waits_for_a_slow_commit(new_shard):
    shard = new_shard().up(standbys=1, settings=["failover_timeout=30s"])
    shard.sql(Payments.TABLE)
    restart(shard, "n2", faults="log.sync=sleep:3000")
    shard.sql("INSERT INTO payments VALUES (0, 5)")  # n2 is counted, and has just answered.
    with harness.connect(shard.conninfo("n1")) as connection, ThreadPoolExecutor() as pool:
        connection.execute(PAY)
        commit = pool.submit(connection.commit)
        eventually("the commit is logged", lambda: has_unsaved_log(shard.status()))
        shard.run("switchover", "--to", "n2")
        commit.result()
        connection.close()


def test_a_last_node_that_has_diverged_says_to_restore(new_shard):
    shard = new_shard().up(settings=["failover_timeout=3s", "cache_size=16MiB"])
    shard.sql(f"{Payments.TABLE}; CREATE TABLE notes (note text)")
    shard.run("backup", "create")
    with ThreadPoolExecutor() as pool:
        goal = write_unsaved_log(shard, pool, 100_000)
        eventually("pages have left the cache", lambda: position(shard.node("n1")["flushed_lsn"]) > goal)
        shard.signal("n1", signal.SIGKILL)
    for name in ("n2", "n3"):
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")
    shard.await_etcd()
    shard.run("failover", "--accept-data-loss")
    shard.sql(PAY, node=shard.primary())
    shard.await_archive()
    shard.kill("n2", "n3")
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "catching_up")
    assert "restore" in shard.refusal("failover", "--accept-data-loss")


def test_an_election_ends_although_every_disk_is_slow(shard):
    shard.sql(Payments.TABLE)
    for name in ("n2", "n3"):
        restart(shard, name, faults="log.sync=sleep:1500")
    eventually("both are trusted", lambda: all(shard.node(name)["trusted"] for name in ("n2", "n3")))
    shard.await_sync_set("n2", "n3")
    shard.sql(PAY)
    shard.kill("n1")
    assert shard.sql("SELECT * FROM payments", node=shard.primary(other_than="n1")) == [(1, 5)]


def test_a_standbys_query_outlives_a_failover_that_it_is_slow_to_follow(new_shard):
    shard = new_shard().up(standbys=3, settings=["failover_timeout=5s"])
    shard.sql(f"{Payments.TABLE}; {PAY}")
    shard.run("node", "bar", "n4")
    restart(shard, "n4", faults="follow.before_stream=sleep:4000@2")
    with harness.connect(shard.conninfo("n4"), autocommit=True) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM payments")
        shard.run("switchover", "--to", "n2")

        def churn():
            shard.sql("UPDATE payments SET amount = amount + 1", node="n2")
            return shard.node("n4")["following"] == "n2"

        eventually("n4 follows", churn)
        shard.await_replay()
        assert reader.execute("SELECT * FROM payments").fetchall() == [(1, 5)]


def test_an_election_in_doubt_waits_for_far_members(new_shard):
    shard = new_shard().up(standbys=4)
    shard.sql(Payments.TABLE)
    regions = {"n2": 0, "n3": 0, "n4": 0.04, "n5": -0.04}  # The delay between two is the difference.
    ports = {name: int(shard.node(name)["peer_address"].split(":")[1]) for name in regions}
    with relayed_links() as links:
        for name in regions:
            routes = []
            for other in regions.keys() - {name}:
                routes.append(f"{other}={links.route(name, other, ('127.0.0.1', ports[other]))}")
                links.delay((name, other), abs(regions[name] - regions[other]) / 2)
            restart(shard, name, f"peer_routes={','.join(routes)}")
        shard.run("cluster", "stop", "etcd")
        shard.kill("n1")
        time.sleep(6)  # The fault.
        shard.run("cluster", "start", "etcd")
        shard.sql(PAY, node=shard.primary(other_than="n1"))


def test_a_successor_that_falls_silent_after_its_claim_holds_up_no_later_switchover(new_shard):
    shard = new_shard().up()
    restart(shard, "n2", faults="log.before_timeline_record=sleep:600000")
    with ThreadPoolExecutor() as pool:
        pool.submit(shard.run, "switchover", "--to", "n2", check=False)
        try:
            eventually("its claim", lambda: "election.claimed" in log_of(shard, "n2"))
            shard.signal("n2", signal.SIGSTOP)
            eventually("n1 steps down", lambda: "primary -> " in log_of(shard, "n1"))
            if shard.primary() != "n1":
                shard.await_state("n1", "standby")
                shard.run("switchover", "--to", "n1")
            again = ("switchover", "--to", "n1")
            eventually("it hears the next", lambda: "is already the primary" in shard.refusal(*again), 20)
        finally:
            shard.kill("n2")
