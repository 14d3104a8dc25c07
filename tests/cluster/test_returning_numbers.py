"""A lost node returns at an awkward moment, with numbers that lie beyond the sequences' leap."""

import re
import shutil
import signal
import tomllib

import harness
from harness import eventually, sql
from test_lost_numbers import BEYOND_A_LEAP, DRAW, NEXT, accept_the_loss
from test_recovery_with_lost_disks import restart_beside_an_empty_etcd
from unarchived_writes import TABLE, crash, repository_away, write_without_n3_and_crash

from tests.torture.links import Links


def go_on_with_n3_and_a_new_n2(shard):
    accept_the_loss(shard)
    shutil.rmtree(shard.dir / "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")
    shard.await_sync_set("n2")
    shard.await_state("n3", "primary")


def test_it_wins_an_election_before_it_has_followed_anyone(steady_shard):
    shard = steady_shard
    given = write_without_n3_and_crash(shard, *BEYOND_A_LEAP)
    go_on_with_n3_and_a_new_n2(shard)
    shard.run("pause")
    crash(shard, "n3")
    shard.run("cluster", "start", "n1")
    eventually("n1 has read its log", lambda: "paused" in shard.reason("n1"))
    done = shard.heard("failover", "--to", "n1")
    assert done.returncode == 0, done.stderr
    assert shard.sql(NEXT, node=shard.primary()) > given


def test_writes_have_stopped_for_a_rollback(steady_shard, spawn):
    shard = steady_shard
    given = write_without_n3_and_crash(shard, *BEYOND_A_LEAP)
    go_on_with_n3_and_a_new_n2(shard)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "rollback.before_record=sleep:6000"})
    shard.await_state("n2", "standby")
    rollback = spawn(
        "rollback", harness.PROGRAM, "rollback", "n2", "--to-name", "good", "--yes", *shard.flags
    )
    eventually(
        "the log is read", lambda: (shard.dir / "n2/given-numbers").exists() or rollback.poll() is not None
    )
    shard.run("cluster", "start", "n1")
    assert rollback.wait() == 0
    shard.await_state("n2", "primary")
    eventually("n1 follows", lambda: shard.node("n1").get("following") == "n2")
    shard.await_state("n1", "standby")
    assert shard.sql(NEXT, node="n2") > given


def test_it_recovers_etcd_and_only_its_record_shows_the_timeline_that_leapt(steady_shard):
    shard = steady_shard
    write_without_n3_and_crash(shard, NEXT)
    go_on_with_n3_and_a_new_n2(shard)
    conninfo = shard.conninfo("n3")
    given = sql(conninfo, DRAW)
    crash(shard, "n2", "n3")
    shutil.rmtree(shard.dir / "repo")
    shard.run("cluster", "start", "n1")
    eventually("a copy", lambda: '"primary":"n3"' in (shard.dir / "n1/shard.json").read_text())
    crash(shard, "n1")
    restart_beside_an_empty_etcd(shard, ["n1"])
    shard.run(
        "recover-etcd", "--without", "n2", "--without", "n3", "--without-repository", "--accept-data-loss"
    )
    assert shard.sql(NEXT, node=shard.primary()) > [max(given)]


def test_it_runs_on_without_etcd_and_hears_of_the_election_late(steady_shard, spawn):
    shard, links = steady_shard, Links()
    [endpoint] = tomllib.loads((shard.dir / "shard.toml").read_text())["etcd_endpoints"]
    relay = links.route("n2", "etcd", ("127.0.0.1", int(endpoint.rpartition(":")[2])))
    shard.run("cluster", "stop", "n2")
    never_answers = {"TIDELINE_FAULTS": "fence.promised=sleep:20000"}
    settings = harness.set_flags([f"etcd_endpoints=https://{relay}", "redo_time=1h"])
    shard.run("cluster", "start", "n2", *settings, env=never_answers)
    shard.await_state("n2", "standby")
    shard.sql(TABLE)
    shard.await_replay()
    crash(shard, "n3")
    shard.await_sync_set("n2")
    conninfo = shard.conninfo("n1")
    with repository_away(shard):
        *_, given = [sql(conninfo, step) for step in BEYOND_A_LEAP]
        links.cut([("n2", "etcd")], loudly=True)
        shard.signal("n2", signal.SIGSTOP)
        shard.kill("n1")
    slow_to_fence = {"TIDELINE_FAULTS": "election.claimed=sleep:3000"}
    shard.run("cluster", "start", "n3", "--set", "failover_timeout=3s", env=slow_to_fence)
    shard.await_state("n3", "catching_up")
    spawn("failover", harness.PROGRAM, "failover", "--accept-data-loss", *shard.flags)
    eventually("n3 has claimed", lambda: '"claimant":"n3"' in (shard.dir / "n3/shard.json").read_text())
    shard.signal("n2", signal.SIGCONT)
    # If it has written a page of that log, it asks etcd before it rewinds.
    eventually("n2 has tried", lambda: re.search(r"following n3|cannot follow n3 \(etcd", shard.reason("n2")))
    links.mend([("n2", "etcd")])
    shard.await_state("n2", "standby")
    eventually("it keeps no numbers", lambda: not (shard.dir / "n2/lost-numbers").exists())
    assert shard.sql(NEXT, node=shard.primary()) > given
