"""Replication slots, through the clients of PostgreSQL's logical replication."""

import contextlib
import json
import re
import shutil
import signal
import subprocess
import threading
import tomllib

import psycopg
import psycopg2
import pytest
from consumers import (
    OPTIONS,
    Follower,
    inserted_ids,
    messages_in,
    next_message,
    read_transaction,
    replication,
)
from harness import (
    STEADY,
    Payments,
    connect,
    eventually,
    position,
    require_tool,
    sql,
)
from postgres import postgres_program

PUBLISHED = (
    f"{Payments.TABLE}; CREATE PUBLICATION feed FOR TABLE payments; CREATE TABLE receipts (body bytea)"
)
PAID = "SELECT * FROM payments ORDER BY id"
FILL = "INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 500)"


def create_slot(shard, name="s", node=None):
    shard.sql("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name], node=node)


def of_slot(shard, column, name="s"):
    rows = shard.sql(f"SELECT {column} FROM pg_replication_slots WHERE slot_name = %s", [name])
    return rows[0][0] if rows else None


def pay(shard, number):
    shard.sql("INSERT INTO payments VALUES (%s, 1)", [number])


def refusal(action):
    with pytest.raises((psycopg.Error, psycopg2.Error)) as caught:
        action()
    return caught.value.diag.sqlstate


def first_transaction(conninfo, slot="s", start=0):
    with replication(conninfo) as cursor:
        cursor.start_replication(slot, start_lsn=start, options=OPTIONS)
        return read_transaction(cursor)[0]


def test_three_clients_follow_payments_through_failovers(steady_shard, postgres, spawn, folder):
    shard, received = steady_shard, folder / "received"
    primary = shard.conninfo()
    shard.sql(PUBLISHED)
    sql(postgres, Payments.TABLE)
    sql(postgres, "ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'")
    sql(postgres, "SELECT pg_reload_conf()")
    tool = [postgres_program("pg_recvlogical"), "--dbname", shard.conninfo("n3"), "--slot", "tool"]
    subprocess.run([*tool, "--create-slot", "--plugin", "pgoutput"], check=True)
    spawn("tool", *tool, "--start", "--file", received, *(f"--option={k}={v}" for k, v in OPTIONS.items()))
    create_slot(shard, "driver")

    with Follower(primary, "driver") as driver:
        with Payments(primary) as payments:
            # PostgreSQL runs as another user, who may not read the shard's files.
            login = psycopg.conninfo.conninfo_to_dict(primary)
            with open(login.pop("passfile")) as passwords:
                login["password"] = passwords.readline().strip().split(":")[-1]
            source = psycopg.conninfo.make_conninfo(**login)
            sql(postgres, f"CREATE SUBSCRIPTION copy CONNECTION '{source}' PUBLICATION feed")
            eventually("the first copy", lambda: sql(postgres, PAID))
            # PostgreSQL cannot lose the last answer of its copy: see test_open_first_copies.py.
            states = "SELECT srsubstate FROM pg_subscription_rel"
            eventually("the table is ready", lambda: sql(postgres, states) == [("r",)])
            shard.kill("n1")
            shard.primary(other_than="n1")
            payments.await_more()
            shard.run("cluster", "start", "n1")
            shard.await_state("n1", "standby")
            shard.run("switchover", "--to", "n1")
            payments.await_more()
        payments.check(primary)
        paid = shard.sql(PAID)
        ids = [row[0] for row in paid]
        eventually("the driver has all", lambda: len(driver.ids) >= len(ids))
        assert driver.ids == ids
    eventually("the subscriber has all", lambda: sql(postgres, PAID) == paid)

    def seen_by_tool():  # It names no position when it connects again, so commits may come twice.
        return list(dict.fromkeys(inserted_ids(messages_in(received.read_bytes()))))

    eventually("the tool has all", lambda: received.exists() and seen_by_tool() == ids)


def test_an_absent_consumer_holds_the_archive_and_no_disk(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY, "redo_time=200ms"])
    shard.sql(PUBLISHED)
    with connect(shard.conninfo()) as older:
        older.execute("INSERT INTO payments VALUES (1, 1)")
        create_slot(shard)
    paid_at = shard.saved()
    shard.run("switchover", "--to", "n2")

    def gone_from_disks():
        shard.sql(FILL)
        starts = [node.get("log", {}).get("start_lsn", "0/0") for node in shard.status()["nodes"]]
        return min(map(position, starts)) > paid_at

    def expire():
        done = shard.run("backup", "expire", "--keep", 1, "--grace", "0s", check=False)
        return done.returncode == 0 and done.stdout

    eventually("both have deleted that log", gone_from_disks)
    shard.run("backup", "create")
    assert "replication slot needs the log" in eventually("an expiry", expire)
    pay(shard, 2)
    shard.await_state("n1", "standby")
    with replication(shard.conninfo("n1")) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        assert [read_transaction(cursor)[0] for _ in range(2)] == [[1], [2]]
    with replication(shard.conninfo()) as cursor:
        cursor.execute("DROP_REPLICATION_SLOT s WAIT")
    eventually("the archive is let go", lambda: "slot" not in (expire() or "slot"))


@pytest.mark.parametrize("node", ["n1", "n2"])
def test_an_exported_snapshot_ends_where_the_stream_begins(new_shard, node):
    shard = new_shard().up(standbys=1, settings=[STEADY])
    shard.sql(PUBLISHED)
    conninfo = shard.conninfo(node)

    def copy(snapshot):
        with connect(conninfo) as reader:
            reader.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            reader.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
            return [row[0] for row in reader.execute(PAID)]

    with Payments(shard.conninfo()) as payments, replication(conninfo) as cursor:
        cursor.execute("CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL pgoutput")
        snapshot = cursor.fetchone()[2]
        payments.await_more()
        ids = copy(snapshot)
        cursor.start_replication("s", options=OPTIONS)
        ids += read_transaction(cursor)[0]
        assert ids == list(range(1, len(ids) + 1))
        assert refusal(lambda: copy(snapshot)) == "42704"
    eventually("the temporary slot goes", lambda: of_slot(shard, "slot_name") is None)


def test_a_slot_has_one_reader_and_keeps_what_was_confirmed(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    create_slot(shard, node="n3")
    for number in (1, 2, 3):
        pay(shard, number)
    with replication(shard.conninfo("n2")) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        first, second = (read_transaction(cursor)[1] for _ in range(2))
        cursor.send_feedback(flush_lsn=first, force=True)
        assert refusal(lambda: first_transaction(shard.conninfo("n3"))) == "55006"
        assert refusal(lambda: shard.sql("SELECT pg_drop_replication_slot('s')")) == "55006"
        eventually("that is stored", lambda: position(of_slot(shard, "confirmed_flush_lsn")) == first)
        assert "is read on n2" in shard.heard("status").stdout
        shard.kill("n2")

    assert once_free(shard.conninfo("n3")) == [2]
    eventually("the slot is free", lambda: not of_slot(shard, "active"))
    moved = shard.sql(f"SELECT * FROM pg_replication_slot_advance('s', '0/{second:X}')")
    assert moved == [("s", f"0/{second:X}")]
    assert first_transaction(shard.conninfo()) == [3]


def once_free(conninfo):
    def attempt():
        try:
            return first_transaction(conninfo)
        except psycopg2.errors.ObjectInUse:
            return None

    return eventually("the slot can be read", attempt)


def test_a_confirmation_counts_though_the_consumer_hangs_up_on_a_full_connection(lone_node):
    lone_node.sql(f"{PUBLISHED}; ALTER PUBLICATION feed ADD TABLE receipts")
    create_slot(lone_node)
    pay(lone_node, 1)
    lone_node.sql("INSERT INTO receipts VALUES (repeat('x', 8000000)::bytea)")
    with replication(lone_node.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        paid_at = read_transaction(cursor)[1]
        for _ in ("Begin", "Relation"):  # These leave with the large row, which the socket cannot hold.
            eventually("a message", lambda: next_message(cursor))
        cursor.send_feedback(flush_lsn=paid_at, force=True)
    eventually("the slot is free", lambda: not of_slot(lone_node, "active"))
    assert position(of_slot(lone_node, "confirmed_flush_lsn")) == paid_at


def test_a_confirmation_counts_though_the_consumer_leaves_during_an_election(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    create_slot(shard)
    for number in (1, 2):
        pay(shard, number)
    shard.run("pause")
    with replication(shard.conninfo("n3")) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        paid_at = read_transaction(cursor)[1]
        shard.kill("n1")
        cursor.send_feedback(flush_lsn=paid_at, force=True)
    shard.await_state("n1", "down")
    shard.run("resume")
    assert once_free(shard.conninfo(shard.primary(other_than="n1"))) == [2]


def test_an_idle_consumer_writes_nothing_and_its_progress_is_not_listed(lone_node):
    shard = lone_node
    shard.sql(PUBLISHED)
    create_slot(shard)
    pay(shard, 1)
    with replication(shard.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        paid_at = read_transaction(cursor)[1]

        def at_the_end():  # Never, if storing that made more log.
            next_message(cursor)
            cursor.send_feedback(flush_lsn=cursor.wal_end, force=True)
            return of_slot(shard, "confirmed_flush_lsn = pg_current_wal_lsn()")

        eventually("the slot is at the log's end", at_the_end)
    shard.await_archive()
    assert max(position(commit["lsn"]) for commit in shard.json("log")) == paid_at


def test_expiry_spares_a_slot_from_its_creation_on(new_shard):
    shard = new_shard().up(standbys=0, settings=["archive_interval=30s"])
    shard.sql(PUBLISHED)
    create_slot(shard)
    pay(shard, 1)
    for _ in range(3):
        shard.sql(FILL)
        shard.run("backup", "create")
    shard.run("backup", "expire", "--keep", 1, "--grace", "0s")
    assert "insert payments" in shard.run("log").stdout


def test_expiry_spares_an_open_transaction_for_a_later_slot(new_shard):
    shard = new_shard().up(standbys=0)
    shard.sql(PUBLISHED)
    expire = ("backup", "expire", "--keep", 1, "--grace", "0s")
    with connect(shard.conninfo()) as older:
        older.execute("INSERT INTO payments SELECT n, 1 FROM generate_series(1, 5000) n")
        for _ in range(2):
            shard.sql(FILL)
            shard.run("backup", "create")
        eventually("a pulse covers it", lambda: "replication slot" in shard.run(*expire, "--dry-run").stdout)
        shard.run(*expire)
        create_slot(shard)
    with replication(shard.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        assert read_transaction(cursor)[0] == list(range(1, 5001))


def kill_ahead_of_the_standbys(shard):
    """Leaves n1 in need of a rewind."""

    def overflow_the_cache(connection):
        with contextlib.suppress(psycopg.OperationalError), connection:
            connection.execute(FILL.replace("500", "40000"))

    connection, goal = connect(shard.conninfo("n1")), shard.saved() + 35_000_000
    for name in ("n2", "n3"):
        shard.signal(name, signal.SIGSTOP)
    threading.Thread(target=overflow_the_cache, args=[connection], daemon=True).start()
    eventually("n1 is far ahead", lambda: position(shard.node("n1")["flushed_lsn"] or "0/0") > goal)
    shard.kill("n1")
    for name in ("n2", "n3"):
        shard.signal(name, signal.SIGCONT)


def stored_in_etcd(shard):
    [url], keys = (
        tomllib.loads((shard.dir / "shard.toml").read_text())["etcd_endpoints"],
        shard.dir / "secrets",
    )
    flags = [
        f"--endpoints={url}",
        f"--cacert={keys}/etcd-ca.crt",
        f"--cert={keys}/etcd.crt",
        f"--key={keys}/etcd.key",
    ]
    words = ["get", "--prefix", "/tideline/shards/", "--print-value-only"]
    return json.loads(
        subprocess.check_output(
            [require_tool("etcdctl"), *flags, "--dial-timeout=60s", "--command-timeout=60s", *words]
        )
    )


def test_slots_outlive_a_primary_that_let_no_client_in_and_lost_its_disk(new_shard):
    shard = new_shard().up(settings=[STEADY, "cache_size=16MiB"])
    shard.sql(PUBLISHED)
    create_slot(shard)
    kill_ahead_of_the_standbys(shard)
    second = shard.primary(other_than="n1")
    [third] = {"n2", "n3"} - {second}
    pay(shard, 1)
    eventually("the log rests, so that both have all of it", lambda: shard.saved() == shard.saved())
    shard.kill(second)
    shard.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "rewind.planned=fail"})
    eventually("the third leads alone", lambda: "once a standby has caught up" in shard.reason(third))
    for name in (third, "n1"):
        shard.run("cluster", "stop", name)
    shutil.rmtree(shard.dir / third)
    for name in ("n1", "n2", "n3"):
        shard.run("cluster", "start", name)
    shard.primary()
    assert stored_in_etcd(shard)["record"]["breaks"][-1]["kind"] == "abandonment"
    assert of_slot(shard, "invalidation_reason") is None
    assert first_transaction(shard.conninfo()) == [1]


def test_a_standby_gets_no_slot_from_a_primary_whose_history_it_has_not_taken(new_shard):
    """That primary may have abandoned positions that the standby would name to a consumer."""
    shard = new_shard().up(settings=[STEADY])
    shard.sql(PUBLISHED)
    create_slot(shard)
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2", env={"TIDELINE_FAULTS": "follow.before_stream=sleep:600000@2"})
    shard.await_state("n2", "standby")
    for leader in ("n3", "n1"):
        shard.await_state(leader, "standby")
        shard.run("switchover", "--to", leader)

    def answer():  # No primary has this slot.
        with pytest.raises(psycopg.Error) as caught:
            shard.sql("SELECT pg_drop_replication_slot('other')", node="n2")
        return re.search("does not exist|does not follow", str(caught.value))

    found = eventually("an answer", answer)
    shard.kill("n2")
    assert found[0] == "does not follow"


def test_rights_and_refusals(lone_node):
    shard = lone_node
    conninfo = shard.conninfo()
    user = psycopg.conninfo.make_conninfo(conninfo, user="feeder", password="secret")
    shard.sql(f"{PUBLISHED}; CREATE USER feeder PASSWORD 'secret'")
    create_slot(shard)
    with pytest.raises(psycopg2.OperationalError, match="permission denied"):
        first_transaction(user)
    assert refusal(lambda: sql(user, "SELECT pg_drop_replication_slot('s')")) == "42501"
    shard.sql("ALTER ROLE feeder REPLICATION")

    start = "(proto_version '1', publication_names 'feed')"
    with replication(user) as cursor:
        for command, state in {
            "CREATE_REPLICATION_SLOT s LOGICAL pgoutput": "42710",
            'CREATE_REPLICATION_SLOT "S" LOGICAL pgoutput': "42602",
            "CREATE_REPLICATION_SLOT t LOGICAL wal2json": "0A000",
            "CREATE_REPLICATION_SLOT t LOGICAL pgoutput (SNAPSHOT 'use')": "25P01",
            "DROP_REPLICATION_SLOT t": "42704",
            f"START_REPLICATION SLOT t LOGICAL 0/0 {start}": "42704",
            f"START_REPLICATION SLOT s LOGICAL 9/0 {start}": "55000",
            "SELECT pg_replication_slot_advance('s', '0/1')": "55000",
            "SELECT * FROM payments": "42501",
        }.items():
            assert refusal(lambda text=command: cursor.execute(text)) == state, command
        cursor.start_replication("s", options=OPTIONS | {"publication_names": "feed,fed"})
        [warning] = cursor.connection.notices
        assert '"fed" does not exist' in warning
        cursor.send_feedback(flush_lsn=9 << 32, force=True)  # More than it can have.
        shard.sql("ALTER ROLE feeder NOREPLICATION")
        with pytest.raises(psycopg2.Error, match="permission denied"):
            read_transaction(cursor)
    pay(shard, 1)
    assert first_transaction(conninfo) == [1]


def test_a_silent_consumer_loses_its_connection(lone_node):
    lone_node.sql(PUBLISHED)
    create_slot(lone_node)
    with replication(lone_node.conninfo(), options="-c wal_sender_timeout=200ms") as cursor:
        cursor.start_replication("s", options=OPTIONS)
        eventually("the slot is free", lambda: not of_slot(lone_node, "active"))


def test_a_slot_that_falls_too_far_behind_is_lost_aloud(new_shard):
    shard = new_shard().up(standbys=0, settings=["slot_log_limit=1MiB"])
    shard.sql(PUBLISHED)
    create_slot(shard)
    pay(shard, 1)
    with replication(shard.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        read_transaction(cursor)  # And never confirms it.
        with pytest.raises(psycopg2.Error, match="slot_log_limit"):
            eventually("the stream ends", lambda: shard.sql(FILL) or next_message(cursor))
    assert of_slot(shard, "wal_status") == "lost"


def assert_lost_and_replaceable(shard):
    assert refusal(lambda: first_transaction(shard.conninfo())) == "55000"
    assert of_slot(shard, "invalidation_reason") == "history_changed"
    assert "Replication slot s is lost" in shard.heard("status").stdout
    shard.sql("SELECT pg_drop_replication_slot('s')")
    create_slot(shard)
    pay(shard, 7)
    assert first_transaction(shard.conninfo()) == [7]


def test_slots_are_lost_by_a_restore_and_by_a_rollback(lone_node, new_shard):
    shard = lone_node
    shard.sql(PUBLISHED)
    create_slot(shard)
    shard.run("restore-point", "good")
    pay(shard, 1)
    shard.await_archive()
    assert_lost_and_replaceable(new_shard("copy").up("--from-repo", shard.dir / "repo", standbys=0))

    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")
    shard.run("restore", "--to-name", "good", "--into", shard.dir / "n1")
    shard.run("rollback", "n1", "--yes", "--accept-data-loss")
    shard.run("cluster", "start", "n1")
    shard.primary()
    assert_lost_and_replaceable(shard)


def test_a_rollback_of_a_running_shard_ends_a_stream_for_good(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    create_slot(shard)
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    pay(shard, 1)
    with replication(shard.conninfo("n2")) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        assert read_transaction(cursor)[0] == [1]
        shard.run("rollback", "n3", "--to-name", "good", "--yes")
        shard.primary(other_than="n1")
        pay(shard, 2)
        with pytest.raises(psycopg2.Error):
            read_transaction(cursor)
    assert_lost_and_replaceable(shard)


def test_slots_are_lost_with_an_accepted_loss_of_data(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    create_slot(shard)
    shard.await_replay()
    shard.kill("n3")
    shard.await_sync_set("n2")
    shard.kill("n2", "n1")
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    shard.primary()
    assert_lost_and_replaceable(shard)


def test_slots_outlive_etcd(steady_shard):
    shard = steady_shard
    shard.sql(PUBLISHED)
    create_slot(shard)
    pay(shard, 1)
    shard.run("cluster", "stop", "etcd")
    assert first_transaction(shard.conninfo("n2")) == [1]
    eventually("the slot is free", lambda: not of_slot(shard, "active"))
    shutil.rmtree(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd")
    shard.await_etcd()
    shard.run("recover-etcd")
    shard.run("status", "--wait", "90s")
    assert first_transaction(shard.conninfo()) == [1]


def test_a_commit_comes_again_if_a_crash_loses_its_confirmation(lone_node):
    lone_node.sql(PUBLISHED)
    create_slot(lone_node)
    pay(lone_node, 1)
    paid_at = lone_node.saved()
    with replication(lone_node.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        read_transaction(cursor)
        lone_node.signal("n1", signal.SIGSTOP)
        cursor.send_feedback(flush_lsn=paid_at, force=True)
        lone_node.kill("n1")
    lone_node.run("cluster", "up")
    pay(lone_node, 2)
    assert first_transaction(lone_node.conninfo()) == [1]
