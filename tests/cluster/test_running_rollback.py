"""`tideline rollback` on a shard that runs. The simulation tries far more targets and faults."""

import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PROGRAM, STEADY, Payments, eventually

ACCOUNTS = "SELECT count(*), sum(id)::bigint, sum(length(holder))::bigint FROM accounts"
OPEN_ONE = "INSERT INTO accounts (holder) VALUES ('new') RETURNING id"
ROLL_BACK = ("rollback", "--to-name", "good", "--yes")


def make_a_mistake(shard):
    """Gives the accounts as they were before it."""
    shard.sql("CREATE TABLE accounts (id bigserial PRIMARY KEY, holder text)")
    shard.sql("INSERT INTO accounts (holder) SELECT repeat('x', 500) FROM generate_series(1, 30000)")
    shard.sql(Payments.TABLE)
    shard.run("backup", "create")
    shard.sql("UPDATE accounts SET holder = 'after the backup' WHERE id <= 10")
    shard.run("restore-point", "good")
    before = shard.sql(ACCOUNTS)
    shard.sql("DELETE FROM accounts WHERE id <= 300")
    return before


def roll_back(shard, *words):
    """It refuses while a node stalls."""
    done = shard.heard("rollback", *words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def check_every_node(shard, accounts):
    def all_follow():
        status = shard.status()
        serving = [node["state"] in ("primary", "standby") for node in status["nodes"]]
        return status["primary"] and all(serving)

    eventually("every node serves", all_follow)
    shard.await_replay()
    for node in shard.status()["nodes"]:
        assert shard.sql(ACCOUNTS, node=node["name"]) == accounts
    if shard.standbys():
        shard.run("compare")


@pytest.mark.parametrize("standbys", [0, 1, 2])
def test_a_running_shard_goes_back_and_forth(new_shard, standbys):
    shard = new_shard().up(standbys=standbys, settings=[STEADY])
    before = make_a_mistake(shard)
    shard.run("settings", "set", "backup_keep=7")
    [(given,)] = shard.sql(OPEN_ONE)
    after, conninfo = shard.sql(ACCOUNTS), shard.conninfo()
    assert "To undo" in roll_back(shard, "--to-name", "good", "--dry-run")
    assert "--yes" in shard.heard("rollback", "--to-name", "good").stderr
    assert shard.sql(ACCOUNTS) == after

    with Payments(conninfo) as load:
        said = roll_back(shard, "--to-name", "good", "--yes")
        load.await_more()
    check_every_node(shard, before)
    paid_since = set(shard.sql("SELECT id FROM payments"))
    for name in shard.standbys():
        rejoin = shard.node(name)["last_rejoin"]
        assert rejoin["method"] == "rewind"
        assert rejoin["bytes_copied"] < 8 << 20  # The table has twice that.
    assert shard.sql(OPEN_ONE)[0][0] > given
    assert re.search("delete +accounts", shard.run("discarded", shard.primary()).stdout)
    assert re.search(r"backup_keep +7", shard.run("settings", "show").stdout)
    shard.run("backup", "create", "--incremental")
    shard.run("backup", "verify", "--work-dir", shard.dir)

    roll_back(shard, "--timeline", re.findall(r"--timeline (\S+)", said)[0], "--yes")
    check_every_node(shard, after)
    paid_before = set(shard.sql("SELECT id FROM payments"))
    assert not paid_before & paid_since
    assert load.acknowledged <= {row[0] for row in paid_before | paid_since}


def test_the_shard_goes_on_if_the_leader_dies_once_writes_have_stopped(steady_shard):
    shard = steady_shard
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "rollback.before_record=crash"})
    shard.await_state("n3", "standby")
    make_a_mistake(shard)
    after = shard.sql(ACCOUNTS)
    shard.refusal(*ROLL_BACK, "n3")
    shard.await_state("n1", "primary")
    shard.sql("INSERT INTO payments VALUES (1, 1)")
    shard.run("cluster", "start", "n3")
    check_every_node(shard, after)
    assert not (shard.dir / "n3/rollback").exists()


def test_a_recorded_rollback_ends_without_its_command_and_reaches_a_node_that_was_away(steady_shard, spawn):
    shard = steady_shard
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "rollback.pages_back=sleep:600000"})
    shard.await_sync_set("n2", "n3")
    shard.run("cluster", "stop", "n2")
    before = make_a_mistake(shard)
    shard.await_state("n3", "standby")
    timeline = shard.status()["timeline"]
    command = spawn("rollback", PROGRAM, *ROLL_BACK, *shard.flags)
    eventually("it is recorded", lambda: shard.status()["timeline"] > timeline)
    command.kill()
    shard.kill("n1", "n3")
    for name in ("n1", "n3"):
        shard.await_state(name, "down")
    shard.run("cluster", "up")
    check_every_node(shard, before)


@pytest.mark.parametrize("step", ["pages_back", "applied"])
def test_a_forced_failover_does_not_bring_the_mistake_back(steady_shard, step):
    shard = steady_shard
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": f"rollback.{step}=crash"})
    make_a_mistake(shard)
    shard.await_state("n3", "standby")
    shard.await_replay()
    assert "The rollback is recorded" in shard.heard(*ROLL_BACK, "n3").stderr
    for name in ("n1", "n2"):
        eventually("it waits for n3", lambda name=name: "waiting for n3" in shard.reason(name))
        eventually("it serves no more", lambda name=name: shard.node(name)["state"] != "standby")
    refusal = shard.heard("failover", "--accept-data-loss", "--yes", "--without", "n3")
    assert refusal.returncode == 1 and "`tideline rollback" in refusal.stderr, refusal


def test_numbers_are_passed_that_an_earlier_rollback_had_no_sequence_for(lone_node):
    shard = lone_node
    make_a_mistake(shard)
    shard.run("restore-point", "later")
    shard.sql("DROP TABLE accounts")
    said = roll_back(shard, "--to-name", "good", "--yes")
    [(given,)] = shard.sql("SELECT max(nextval('accounts_id_seq')) FROM generate_series(1, 50000)")
    roll_back(shard, "--timeline", re.findall(r"--timeline (\S+)", said)[0], "--yes")
    roll_back(shard, "--to-name", "later", "--yes")
    assert shard.sql(OPEN_ONE)[0][0] > given


def test_a_leader_that_stalls_does_not_wait_for_a_stop_that_has_ended(new_shard):
    shard = new_shard().up(standbys=1)
    before = make_a_mistake(shard)
    after = shard.sql(ACCOUNTS)
    primary, [leader] = shard.primary(), shard.standbys()
    shard.run("cluster", "stop", leader)
    shard.run("cluster", "start", leader, env={"TIDELINE_FAULTS": "rollback.staged=sleep:3000"})
    shard.await_state(leader, "standby")
    with ThreadPoolExecutor() as pool:
        command = pool.submit(shard.heard, *ROLL_BACK)
        eventually("writes stop", lambda: command.done() or "is rolling" in shard.reason(primary))
        shard.signal(leader, signal.SIGSTOP)
        try:
            eventually("it gives up", lambda: "is rolling" not in shard.reason(primary))
        finally:
            shard.signal(leader, signal.SIGCONT)
        assert not re.search("did not record|stopped while waiting", command.result().stderr)
    # A stall after the decision has begun fails the command, which must then have changed nothing.
    check_every_node(shard, before if command.result().returncode == 0 else after)


def test_it_is_refused_while_a_member_may_run_unheard(steady_shard):
    make_a_mistake(steady_shard)
    steady_shard.signal("n3", signal.SIGSTOP)
    try:
        assert "--without n3" in steady_shard.refusal(*ROLL_BACK)
    finally:
        steady_shard.signal("n3", signal.SIGCONT)


def test_it_does_not_reach_past_a_restored_folder(lone_node):
    shard = lone_node
    make_a_mistake(shard)
    shard.run("cluster", "stop", "n1")
    shard.run("restore", "--reuse", "--accept-data-loss", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    shard.run("cluster", "up")
    assert "restored folder" in shard.refusal(*ROLL_BACK)
    shard.run("backup", "create")
    shard.run("restore-point", "later")
    roll_back(shard, "--to-name", "later", "--yes")
