"""The past is shown as it was, or is refused: by tideline.as_of, `log` and `discarded`."""

import contextlib
import re

import psycopg
import pytest
from harness import STEADY, connect, eventually, position, sql
from unarchived_writes import crash, repository_away

from tests.torture.disk import Disk
from tests.torture.machines import SHIM


def with_window(new_shard, standbys):
    shard = new_shard("shard").up(standbys=standbys, settings=["history_window=1h", STEADY])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql("CREATE TABLE payments (id int PRIMARY KEY)")
    return shard


def pay(shard, key):
    """Gives a time after the payment."""
    shard.sql(f"INSERT INTO payments VALUES ({key})")
    return shard.sql("SELECT clock_timestamp()::text")[0][0]


def paid_at(shard, moment, node=None):
    with connect(shard.conninfo(node), autocommit=True) as session:
        session.execute("SELECT set_config('tideline.as_of', %s, false)", [moment])
        return [key for (key,) in session.execute("SELECT id FROM payments ORDER BY id")]


def test_times_that_a_rollback_gave_up_are_refused(new_shard):
    shard = with_window(new_shard, standbys=2)
    shard.run("backup", "create")
    kept = pay(shard, 1)
    pay(shard, 2)
    shard.run("restore-point", "before")
    given_up = pay(shard, 3)
    shard.await_archive()
    shard.run("rollback", "--to-name", "before", "--yes")
    shard.run("status", "--wait", "60s")
    later = pay(shard, 4)
    pay(shard, 5)
    assert paid_at(shard, later) == [1, 2, 4]
    pay(shard, 6)
    shard.await_replay()
    for node in ("n1", "n2", "n3"):
        assert [paid_at(shard, moment, node) for moment in (kept, later)] == [[1], [1, 2, 4]]
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="given up"):
            paid_at(shard, given_up, node)


def test_times_that_a_second_rollback_gave_up_are_refused_too(new_shard):
    shard = with_window(new_shard, standbys=2)
    shard.run("backup", "create")
    pay(shard, 1)
    given_up = []
    for key in (2, 3):
        shard.run("restore-point", f"before-{key}")
        given_up.append(pay(shard, key))
        shard.await_archive()
        shard.run("rollback", "--to-name", f"before-{key}", "--yes")
        shard.run("status", "--wait", "60s")
    pay(shard, 4)
    for moment in given_up:
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="given up"):
            paid_at(shard, moment)


def test_times_that_the_clock_passed_twice_are_refused_though_no_commit_shows_it(new_shard):
    shard = with_window(new_shard, standbys=0)
    shard.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(shard.dir / "n1", str(shard.dir / "repo"), SHIM)) as machine:
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        machine["clock_seconds"] = 600
        assert paid_at(shard, pay(shard, 1)) == [1]
        machine["clock_seconds"] = 300
        [(twice,)] = shard.sql("SELECT clock_timestamp()::text")
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            paid_at(shard, twice)
        machine["clock_seconds"] = 900
        assert paid_at(shard, pay(shard, 2)) == [1, 2]
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            paid_at(shard, twice)
        shard.run("cluster", "stop", "n1")


def test_the_last_commits_that_a_rollback_kept_can_be_read(new_shard):
    shard = new_shard().up(settings=["history_window=1h", "redo_time=1s", STEADY])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql("CREATE TABLE payments (id int); CREATE TABLE bulk (note text)")
    shard.run("backup", "create")
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("INSERT INTO payments VALUES (1)")
        [(target,)] = session.execute("SELECT pg_current_wal_lsn()::text")
    shard.sql("INSERT INTO bulk SELECT repeat(md5(n::text), 30) FROM generate_series(1, 20000) n")

    def is_deleted():
        shard.sql("INSERT INTO bulk SELECT repeat(md5(n::text), 30) FROM generate_series(1, 200) n")
        return all(int(file.stem, 16) > position(target) for file in shard.dir.glob("n?/log/*.log"))

    eventually("the nodes have deleted the target's log", is_deleted)
    shard.await_archive()
    shard.run("rollback", "--to-lsn", target, "--yes")
    shard.sql("INSERT INTO payments VALUES (2)")
    assert paid_at(shard, target) == [1]


@pytest.mark.parametrize("crashes", [False, True])
def test_times_that_a_successors_clock_passes_again_are_refused(new_shard, crashes):
    shard = with_window(new_shard, standbys=2)
    with contextlib.ExitStack() as stack:
        machines = []
        for name in ("n2", "n3"):
            shard.run("cluster", "stop", name)
            machine = Disk(shard.dir / name, str(shard.dir / "repo"), SHIM)
            machines.append(stack.enter_context(contextlib.closing(machine)))
            machine["clock_seconds"] = -600
            shard.run("cluster", "start", name, env=machine.environment)
            shard.await_state(name, "standby")
        moment = pay(shard, 1)
        if crashes:
            shard.kill("n1")
        else:
            shard.run("switchover", "--to", "n3")
        shard.primary(other_than="n1")
        pay(shard, 2)
        for machine in machines:
            machine["clock_seconds"] = 0
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="twice"):
            paid_at(shard, moment)
        assert paid_at(shard, pay(shard, 3)) == [1, 2, 3]
        shard.kill("n2", "n3")


def test_times_that_the_clock_passes_again_after_a_crash_are_refused(new_shard):
    shard = with_window(new_shard, standbys=0)
    moment = pay(shard, 1)
    shard.await_archive()
    eventually("a pulse", lambda: list(shard.dir.glob("repo/pulses/[!.]*")))
    shard.kill("n1")
    with contextlib.closing(Disk(shard.dir / "n1", str(shard.dir / "repo"), SHIM)) as machine:
        machine["clock_seconds"] = -600
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        pay(shard, 2)
        machine["clock_seconds"] = 300
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="twice"):
            paid_at(shard, moment)
        assert paid_at(shard, pay(shard, 3)) == [1, 2, 3]
        shard.run("cluster", "stop", "n1")


def test_so_they_are_once_a_repository_is_back_that_was_away_at_the_start(new_shard):
    def pulses():
        return set(shard.dir.glob("repo/pulses/[!.]*"))

    def is_refused():
        try:
            paid_at(shard, moment)
        except psycopg.errors.InvalidParameterValue as error:
            return "twice" in str(error)
        return False

    shard, names = with_window(new_shard, standbys=2), ("n1", "n2", "n3")
    moment = pay(shard, 1)
    for _ in range(2):  # The first may have been under way.
        known = pulses()
        eventually("another pulse", lambda known=known: pulses() - known)
    with contextlib.ExitStack() as stack:
        with repository_away(shard):
            crash(shard, *names)
            machines = [Disk(shard.dir / name, str(shard.dir / "repo"), SHIM) for name in names]
            for name, machine in zip(names, machines, strict=True):
                stack.callback(machine.close)
                machine["clock_seconds"] = -600
                shard.run("cluster", "start", name, env=machine.environment)
            shard.primary()
            pay(shard, 2)
            for machine in machines:
                machine["clock_seconds"] = 300
            assert paid_at(shard, pay(shard, 3)) == [1, 2, 3]
        eventually("the moment is refused", is_refused)
        assert paid_at(shard, pay(shard, 4)) == [1, 2, 3, 4]
        crash(shard, *names)


def test_the_past_lacks_later_commits_though_the_clock_goes_back_in_a_crash(new_shard):
    shard, shown = with_window(new_shard, standbys=0), None
    shard.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(shard.dir / "n1", str(shard.dir / "repo"), SHIM)) as machine:
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        pay(shard, 1)
        conninfo = shard.conninfo()
        with repository_away(shard):
            machine["clock_seconds"] = 600  # It stands for ten idle minutes.
            [(moment,)] = sql(conninfo, "SELECT clock_timestamp()::text")
            shard.kill("n1")
        machine["clock_seconds"] = 0
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        pay(shard, 2)
        machine["clock_seconds"] = 1200
        with contextlib.suppress(psycopg.errors.InvalidParameterValue):
            shown = paid_at(shard, moment)
        shard.run("cluster", "stop", "n1")
    assert shown in (None, [1])


@pytest.mark.parametrize(
    "leads", ["a standby that restarted", "one that heard only the clock that is behind"]
)
def test_so_it_does_on_other_machines_while_the_repository_stays_away(new_shard, leads):
    shard, names = with_window(new_shard, standbys=2), ("n1", "n2", "n3")
    pay(shard, 1)
    with contextlib.ExitStack() as stack, repository_away(shard):
        [(moment,)] = shard.sql("SELECT clock_timestamp()::text")
        crash(shard, *names)
        machines = [Disk(shard.dir / name, str(shard.dir / "repo"), SHIM) for name in names]
        for name, machine in zip(names, machines, strict=True):
            stack.callback(machine.close)
            machine["clock_seconds"] = -600
            shard.run("cluster", "start", name, env=machine.environment)
        first = shard.primary()
        pay(shard, 2)
        if leads != "a standby that restarted":
            shard.kill(first)
            shard.primary(other_than=first)
        for machine in machines:
            machine["clock_seconds"] = 300
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="twice"):
            paid_at(shard, moment)
        assert paid_at(shard, pay(shard, 3)) == [1, 2, 3]
        shard.down()


def test_no_time_is_refused_after_a_clean_restart_or_a_failover(new_shard):
    shard = with_window(new_shard, standbys=2)
    shard.down()
    shard.run("cluster", "up")
    assert paid_at(shard, pay(shard, 1)) == [1]
    old = shard.primary()
    shard.await_replay()
    shard.kill(old)
    shard.primary(other_than=old)
    assert paid_at(shard, pay(shard, 2)) == [1, 2]


def test_log_finds_the_commits_of_a_tables_partitions(lone_node):
    lone_node.sql("""CREATE TABLE notes (body text); CREATE SCHEMA old;
        CREATE TABLE payments (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE first PARTITION OF payments FOR VALUES IN (1);
        CREATE TABLE rest PARTITION OF payments DEFAULT PARTITION BY LIST (id);
        CREATE TABLE old.second PARTITION OF rest DEFAULT""")
    for statement in ("payments VALUES (1)", "payments VALUES (2)", "notes VALUES ('')"):
        lone_node.sql(f"INSERT INTO {statement}")
    lone_node.await_archive()
    inserts = [commit["lsn"] for commit in lone_node.json("log")[-3:]]

    def certainty():
        lone_node.await_archive()
        listed = {commit["lsn"]: commit["certain"] for commit in lone_node.json("log", "--table", "payments")}
        return [listed.get(commit) for commit in inserts]

    assert certainty() == [True, True, None]
    lone_node.sql("ALTER TABLE payments DETACH PARTITION first")
    assert certainty() == [False, True, None]
    lone_node.sql("DROP TABLE first")
    assert certainty() == [False, True, None]
    lone_node.sql("DROP TABLE payments")
    assert certainty()[1:] == [False, None]


def test_log_does_not_claim_to_have_searched_what_expired_after_a_kept_backup(lone_node):
    lone_node.sql("CREATE TABLE payments (id int)")
    lone_node.run("backup", "keep", lone_node.json("backup", "create")["id"])
    pay(lone_node, 0)
    lone_node.await_archive()  # So the commit is in no chunk that the kept backup needs.
    lone_node.sql("INSERT INTO payments SELECT generate_series(1, 2000)")
    lone_node.await_archive()
    [commit] = lone_node.json("log", "--min-rows", 1000)

    def expired():
        pay(lone_node, 0)
        lone_node.run("backup", "create")
        lone_node.run("backup", "expire", "--keep", 1)
        return not lone_node.json("log", "--min-rows", 1000)

    eventually("the commit's log expires", expired)
    notes = lone_node.run("log", "--min-rows", 1000).stderr
    assert "has expired" in notes
    reach = re.search(r"reaches from (\w+/\w+)", notes)
    assert reach and position(reach[1]) >= position(commit["lsn"])


def test_discarded_gives_the_keys_of_a_table_that_was_rewritten_or_emptied(new_shard):
    shard = new_shard("shard").up(settings=[STEADY])
    shard.sql(
        "CREATE TABLE payments (id int PRIMARY KEY); INSERT INTO payments SELECT generate_series(1, 99)"
    )
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    changes = ("VACUUM FULL payments", "ALTER TABLE payments ALTER id TYPE text", "TRUNCATE payments")
    for key, change in enumerate(changes, 701):
        shard.sql(change)
        pay(shard, key)
    shard.await_archive()
    shard.run("rollback", "--to-name", "before", "--yes")
    shard.run("status", "--wait", "60s")
    commits = shard.json("discarded", shard.primary())["transactions"]
    writes = {(each["action"], each["table"], each["key"]) for commit in commits for each in commit["writes"]}
    assert writes >= {("insert", "payments", f"({key})") for key in (701, 702, 703)}
