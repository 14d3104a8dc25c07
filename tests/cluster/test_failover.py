"""Elections on real processes. tests/shard checks the decisions themselves."""

import shutil
import signal

import psycopg
import pytest
from harness import Payments, eventually, position, sql


def reason(shard, name):
    return shard.node(name).get("reason") or ""


def sync_set(shard):
    return sorted(shard.status()["sync_set"])


def await_full_sync_set(shard):
    eventually("two sync standbys", lambda: len(sync_set(shard)) == 2)


def restart(shard, name, faults=""):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name, env={"TIDELINE_FAULTS": faults})


@pytest.fixture
def five(new_shard):
    shard = new_shard().up(standbys=4)
    shard.sql(Payments.TABLE)
    await_full_sync_set(shard)
    return shard


def test_primaries_die_in_turn_and_nothing_acknowledged_is_lost(five):
    with Payments(five.conninfo()) as payments:
        for number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL, signal.SIGSTOP):
            old = five.primary()
            five.signal(old, number)
            five.primary(other_than=old)
            five.run("cluster", "start", old) if number == signal.SIGKILL else five.signal(
                old, signal.SIGCONT
            )
            payments.await_more()
            five.await_state(old, "standby")
    payments.check(five.conninfo())
    five.run("compare")


def test_a_standby_keeps_its_sessions_through_a_failover(five):
    sessions = {name: psycopg.connect(five.conninfo(name), autocommit=True) for name in five.standbys()}
    five.kill("n1")
    successor = five.primary(other_than="n1")
    sessions[successor].execute("INSERT INTO payments VALUES (1, 5)")
    for session in sessions.values():
        with session:
            eventually("the row", lambda s=session: s.execute("SELECT id FROM payments").fetchall() == [(1,)])


def test_a_client_that_logs_in_during_an_election_is_served_by_the_winner(new_shard):
    shard = new_shard().up(settings=["failover_timeout=1min"])
    shard.sql(Payments.TABLE)
    restart(shard, "n2", "election.claimed=sleep:2000")
    shard.await_state("n2", "standby")
    eventually("n2 is trusted", lambda: shard.node("n2")["trusted"])
    only_n2 = shard.conninfo("n2") + " target_session_attrs=read-write"
    shard.kill("n1")
    eventually("n2 has lost its primary", lambda: not shard.node("n2")["following"])
    sql(only_n2, "INSERT INTO payments VALUES (1, 5)")


def test_lost_sync_standbys_are_replaced_without_a_failover(five):
    dead, frozen = sync_set(five)
    with Payments(five.conninfo()) as payments:
        five.kill(dead)
        five.signal(frozen, signal.SIGSTOP)
        eventually("a new sync set", lambda: not {dead, frozen} & set(sync_set(five)))
        payments.await_more()
        five.signal(frozen, signal.SIGCONT)
    assert not payments.in_doubt and five.status()["timeline"] == 1


def test_an_election_waits_for_a_node_that_may_hold_saved_writes(five, run_dir):
    needed, other = sync_set(five)
    five.sql("INSERT INTO payments VALUES (1, 5)")
    five.signal("n1", signal.SIGSTOP)
    five.kill(needed, "n1")
    eventually("it says for whom", lambda: f"log of {needed}" in reason(five, other))
    shutil.rmtree(run_dir)  # As a reboot does.
    five.run("cluster", "start", needed)
    eventually("a rebooted node is not enough", lambda: "log of n1" in reason(five, other))
    five.run("cluster", "start", "n1")
    five.primary()
    assert five.sql("SELECT id FROM payments") == [(1,)]


@pytest.mark.parametrize("returns", ["primary", "standby"])
def test_either_crashed_saver_will_do_if_its_machine_ran_on(memory_dir, five, returns):
    standby, _ = sync_set(five)
    five.sql("INSERT INTO payments VALUES (1, 5)")
    five.signal("n1", signal.SIGSTOP)
    five.kill(standby, "n1")
    five.run("cluster", "start", "n1" if returns == "primary" else standby)
    five.primary()
    assert five.sql("SELECT id FROM payments") == [(1,)]


def test_a_primary_that_returns_on_an_empty_disk_does_not_lead(five):
    five.sql("INSERT INTO payments VALUES (1, 5)")
    folder = five.node("n1")["data_dir"]
    five.kill("n1", "n2", "n3", "n4", "n5")
    five.run("cluster", "down")
    shutil.rmtree(folder)
    five.run("cluster", "up")
    for name in ("n1", five.primary()):
        assert five.sql("SELECT id FROM payments", node=name) == [(1,)]


def test_a_single_node_refuses_to_start_anew_on_an_empty_disk(new_shard):
    shard = new_shard().up(standbys=0)
    shard.sql(Payments.TABLE)
    folder = shard.node("n1")["data_dir"]
    shard.run("cluster", "stop", "n1")
    shutil.move(folder, f"{folder}.aside")
    shard.run("cluster", "start", "n1")
    eventually("it waits", lambda: "log of n1" in reason(shard, "n1"))
    shard.run("cluster", "stop", "n1")
    shutil.rmtree(folder)
    shutil.move(f"{folder}.aside", folder)
    shard.run("cluster", "up")
    assert shard.sql("SELECT count(*) FROM payments") == [(0,)]


def test_two_nodes_resume_whichever_was_lost(new_shard):
    shard = new_shard().up(standbys=1)
    shard.sql(Payments.TABLE)
    with Payments(shard.conninfo()) as payments:
        for name in ("n1", "n2", "n1"):
            shard.kill(name)
            shard.run("cluster", "up")
            payments.await_more()
    payments.check(shard.conninfo())


@pytest.mark.parametrize(
    "point",
    [
        "election.claimed",
        "election.fenced",
        "promotion.timeline_started",
        "promotion.before_record",
        "promotion.recorded",
        "promotion.writable",
    ],
)
def test_a_crash_at_any_step_of_a_promotion_loses_nothing(five, point):
    restart(five, "n5", f"{point}=crash")
    five.await_state("n5", "standby")
    with Payments(five.conninfo()) as payments:
        five.run("switchover", "--to", "n5", check=False)
        five.await_state("n5", "down")
        payments.await_more()
        five.run("cluster", "up")
    payments.check(five.conninfo())
    five.run("compare")


def test_a_sync_set_swap_with_an_unknown_outcome_is_settled(new_shard):
    shard = new_shard()
    shard.up(standbys=3).sql(Payments.TABLE)
    restart(shard, "n4", "sync_set.before_swap=fail@1,sync_set.after_swap=fail")
    shard.await_state("n4", "standby")
    shard.run("switchover", "--to", "n4")
    with Payments(shard.conninfo()) as payments:
        await_full_sync_set(shard)
        for lost in sync_set(shard):
            shard.kill(lost)
            eventually("it is replaced", lambda name=lost: name not in sync_set(shard))
        payments.await_more()
    payments.check(shard.conninfo())


def test_a_deposed_primary_answers_no_read(five):
    five.sql("INSERT INTO payments VALUES (1, 5)")
    with psycopg.connect(five.conninfo("n1"), autocommit=True) as stale:
        five.signal("n1", signal.SIGSTOP)
        sql(five.conninfo(five.primary(other_than="n1")), "UPDATE payments SET amount = 6")
        stale.pgconn.send_query(b"SELECT amount FROM payments")
        five.signal("n1", signal.SIGCONT)
        assert stale.pgconn.get_result().status != psycopg.pq.ExecStatus.TUPLES_OK
        stale.close()


def test_a_write_is_saved_in_another_zone(new_shard):
    zones = [f"n{number}.zone={zone}" for number, zone in enumerate("aabbc", start=1)]
    shard = new_shard().up(standbys=4, settings=zones)
    await_full_sync_set(shard)
    assert "n2" not in sync_set(shard)


def test_a_restored_folder_seeds_a_shard_whose_other_members_clone(new_shard, shard):
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.await_archive()
    restored = new_shard("restored").up("--from-repo", shard.status()["repo"])
    assert restored.node("n2")["last_rejoin"]["method"] == "resync"
    await_full_sync_set(restored)
    restored.kill("n1")
    restored.primary(other_than="n1")
    assert restored.sql("SELECT id FROM payments") == [(1,)]


def test_the_last_node_left_takes_writes_only_once_the_others_are_removed(shard):
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    shard.await_replay()
    shard.kill("n3")
    eventually("n3 is out of the sync set", lambda: "n3" not in sync_set(shard))
    shard.sql("INSERT INTO payments VALUES (2, 5)")
    shard.await_archive()
    saved = position(shard.status()["saved_lsn"])
    shard.signal("n2", signal.SIGSTOP)
    shard.kill("n1", "n2")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")

    shard.run("failover", "--accept-data-loss")
    assert position(shard.node("n3")["flushed_lsn"]) > saved  # The archive had what n3 lacked.
    with pytest.raises(psycopg.OperationalError):
        shard.sql("SELECT 1", node="n3")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    assert shard.primary() == "n3"
    assert shard.sql("SELECT id FROM payments ORDER BY id") == [(1,), (2,)]


def test_a_full_log_refuses_writes_keeps_reads_and_resumes_unaided(new_shard):
    shard = new_shard().up(settings=["log_limit=64MiB"])
    shard.sql("CREATE TABLE receipts (body bytea)")
    fill = "INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 1000)"
    shard.kill("n3")
    with pytest.raises(psycopg.errors.DiskFull):
        for _ in range(200):
            shard.sql(fill)
    eventually("the holder is named", lambda: "n3" in shard.run("status").stdout)
    assert shard.sql("SELECT count(*) FROM receipts")[0][0] > 0
    shard.run("cluster", "start", "n3")

    def admitted():
        try:
            return shard.sql(fill) is None
        except psycopg.errors.DiskFull:
            return False

    eventually("writes resume", admitted)


def test_a_primary_that_is_cut_off_from_everyone_turns_clients_away_until_that_ends(shard):
    shard.sql(Payments.TABLE)
    conninfo = shard.conninfo("n1")

    def refused():
        try:
            psycopg.connect(conninfo, connect_timeout=2).close()
        except psycopg.OperationalError as error:
            return "catching_up" in str(error)

    await_full_sync_set(shard)
    shard.run("cluster", "stop", "etcd")
    shard.kill("n3")
    shard.signal("n2", signal.SIGSTOP)
    eventually("it turns clients away", refused)
    shard.signal("n2", signal.SIGCONT)
    eventually("it lets them in", lambda: not refused())
    sql(conninfo, "INSERT INTO payments VALUES (1, 5)")  # Still without etcd.


def test_a_primary_whose_disk_hangs_gives_way(new_shard):
    shard = new_shard().up(settings=["failover_timeout=300ms"])
    shard.sql(Payments.TABLE)
    restart(shard, "n3", "log.sync=sleep:600000@200")
    shard.await_state("n3", "standby")
    shard.run("switchover", "--to", "n3")
    with Payments(shard.conninfo()) as payments:
        shard.primary(other_than="n3")
        shard.kill("n3")
        payments.await_more()
    payments.check(shard.conninfo())


def test_the_winner_fetches_the_log_that_it_lacks(five):
    lagging = min(set(five.standbys()) - set(sync_set(five)))
    five.run("pause")
    five.run("cluster", "stop", lagging)
    five.sql("INSERT INTO payments VALUES (1, 5)")
    five.kill("n1")
    five.run("cluster", "start", lagging)
    five.await_state(lagging, "catching_up")
    assert five.json("failover", "--to", lagging)["primary"] == lagging
    assert five.sql("SELECT id FROM payments") == [(1,)]


def test_a_primary_can_restart_while_its_only_standby_is_in_mid_resync(new_shard):
    shard = new_shard().up(standbys=1)
    shard.sql(Payments.TABLE)
    shard.sql("INSERT INTO payments VALUES (1, 5)")
    restart(shard, "n2", "resync.marked=crash")
    shard.await_state("n2", "standby")
    shard.run("resync", "n2", check=False)
    shard.await_state("n2", "down")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "up")
    assert shard.sql("SELECT id FROM payments", node="n2") == [(1,)]
