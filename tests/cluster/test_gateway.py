"""Unchanged drivers behind `tideline gateway`, while the primary changes."""

import contextlib
import os
import random
import socket
import ssl
import struct
import subprocess
import threading
import urllib.error
from concurrent.futures import ThreadPoolExecutor

import harness
import psycopg
import pytest
from gateways import (
    KeylessPayers,
    await_port,
    crash,
    freeze,
    gateway_metrics,
    gateway_page,
    own_gateway,
    switch_over,
)
from harness import STEADY, eventually, running_release, sql, tideline
from messages import Wire, query
from paying import LEDGER
from postgres import postgres_program
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from bench.tools import free_ports


def up(new_shard, **options):
    shard = new_shard().up("--gateway", **options)
    return shard, shard.status()["gateway_conninfo"]


def session(conninfo, **options):
    return psycopg.connect(conninfo, autocommit=True, **options)


def one(connection, statement):
    return connection.execute(statement).fetchone()[0]


@pytest.mark.parametrize("fault", [crash, freeze, switch_over])
def test_payers_without_keys_pay_exactly_once(new_shard, fault):
    shard, conninfo = up(new_shard)
    with KeylessPayers(conninfo) as payers:
        for _ in range(2):
            thaw = fault(shard)
            payers.await_more()  # Even while the old primary is frozen.
            if thaw:
                thaw()
                shard.run("status", "--wait", "90s")
    payers.check()
    assert gateway_metrics(shard)["moves_total"] >= 2 * len(payers.threads)


@pytest.mark.parametrize("mode", ["simple", "prepared"])
def test_pgbench_sees_no_error_in_any_fault(new_shard, folder, mode):
    shard, conninfo = up(new_shard)
    sql(conninfo, LEDGER + "; CREATE TABLE ending (now bool)")
    # Each client numbers its own payments, and fails on purpose once it is to end.
    (folder / "pay.sql").write_text(
        "INSERT INTO paid (payer, number) VALUES (:client_id, :number);\n\\set number :number + 1\n"
        "SELECT 1 / (1 - count(*)) FROM ending;\n"
    )
    flags = [
        "-n",
        "-M",
        mode,
        "-c",
        "8",
        "-T",
        "600",
        "--max-tries",
        "1",
        "-D",
        "number=0",
        "-f",
        folder / "pay.sql",
    ]
    with subprocess.Popen(
        [postgres_program("pgbench"), *flags, conninfo],
        stderr=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as bench:
        try:
            for fault in (crash, switch_over, freeze):
                ((before,),) = sql(conninfo, "SELECT coalesce(max(serial), 0) FROM paid")
                since = f"SELECT count(DISTINCT payer) FROM paid WHERE serial > {before}"
                eventually(
                    "all pay", lambda since=since: bench.poll() is not None or sql(conninfo, since) == [(8,)]
                )
                thaw = fault(shard)
            thaw()
        finally:
            sql(conninfo, "INSERT INTO ending VALUES (true)")
        errors = bench.communicate()[1]
    assert errors.count("division by zero") == errors.count("aborted in") == 8, errors
    counts = sql(
        conninfo, "SELECT count(*), count(DISTINCT number), max(number) + 1 FROM paid GROUP BY payer"
    )
    assert [len(set(row)) for row in counts] == [1] * 8, counts


def test_a_session_keeps_its_state_and_only_its_rights(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sql(
        conninfo,
        "CREATE ROLE clerk LOGIN PASSWORD 'dummy'; ALTER ROLE clerk SET lock_timeout = '3s';"
        "CREATE SEQUENCE numbers; CREATE TABLE kept (a int); CREATE TABLE changed (a int);"
        "CREATE TABLE secret (a int);"
        "GRANT ALL ON numbers, kept, changed TO clerk",
    )
    with session(conninfo, user="clerk", password="dummy", options="-c TimeZone=Asia/Tokyo") as clerk:
        clerk.execute("SET TimeZone = 'Europe/Paris'; SET app.till = '7'; SELECT nextval('numbers')")
        clerk.execute("BEGIN; SET app.till = 'undone'; PREPARE double (int) AS SELECT 2 * $1; ROLLBACK")
        clerk.execute("BEGIN; SET app.tried = 'undone'; ROLLBACK")
        clerk.execute("PREPARE gone AS SELECT 1; DEALLOCATE gone; PREPARE all_of AS TABLE changed")
        clerk.execute("INSERT INTO kept VALUES (%s)", [1], prepare=True)
        sql(conninfo, "ALTER ROLE clerk SET lock_timeout = '9s'; ALTER TABLE changed ADD b int")
        for fault in (crash, switch_over):
            fault(shard)
            clerk.execute("INSERT INTO kept VALUES (%s)", [2], prepare=True)
            assert one(clerk, "SELECT (current_user, currval('numbers'), lastval())::text") == "(clerk,1,1)"
            assert [one(clerk, f"SHOW {name}") for name in ("TimeZone", "app.till", "lock_timeout")] == [
                "Europe/Paris",
                "7",
                "3s",
            ]
            assert one(clerk, "SELECT current_setting('app.tried', true)") == ""
        assert one(clerk, "EXECUTE double (21)") == 42
        for statement, state in (
            ("EXECUTE gone", "26000"),
            ("EXECUTE all_of", "0A000"),
            ("TABLE secret", "42501"),
        ):
            with pytest.raises(psycopg.Error) as raised:
                clerk.execute(statement)
            assert raised.value.sqlstate == state
        clerk.execute("RESET TimeZone")
        assert clerk.info.parameter_status("TimeZone") == "Asia/Tokyo"


def test_a_chosen_role_moves_unless_it_has_been_taken_away(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sql(conninfo, "CREATE ROLE teller; CREATE USER clerk PASSWORD 'dummy' IN ROLE teller")
    with session(conninfo, user="clerk", password="dummy") as clerk:
        clerk.execute("SET ROLE teller")
        switch_over(shard)
        assert one(clerk, "SELECT (current_user, session_user)::text") == "(teller,clerk)"
        sql(conninfo, "REVOKE teller FROM clerk")
        switch_over(shard)
        with pytest.raises(psycopg.OperationalError, match="cannot resume: permission denied"):
            clerk.execute("SELECT 1")


def test_a_session_keeps_its_role_and_its_policies(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sql(
        conninfo,
        "CREATE ROLE tenant; CREATE TABLE t (who text); INSERT INTO t VALUES ('tenant'), ('other');"
        "GRANT SELECT ON t TO tenant; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"
        "CREATE POLICY own ON t USING (who = current_user);"
        "CREATE USER app PASSWORD 'dummy' BYPASSRLS IN ROLE tenant",
    )
    seen = "SELECT string_agg(who, ',' ORDER BY who) FROM t"
    with session(conninfo, user="app", password="dummy") as app:
        app.execute(f"PREPARE seen AS {seen}; SET ROLE tenant")
        for fault in (crash, switch_over):
            fault(shard)
            assert one(app, "EXECUTE seen") == one(app, seen) == "tenant"
        app.execute("RESET ROLE")
        assert one(app, "EXECUTE seen") == "other,tenant"


def test_an_open_transaction_gets_a_certain_40001(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sql(conninfo, "CREATE TABLE t (a int)")
    with session(conninfo) as commits, session(conninfo) as goes_on:
        for each in (commits, goes_on):
            each.execute("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT s")
        crash(shard)
        for each, statement in (
            (commits, "COMMIT"),
            (goes_on, "SELECT 1"),
            (goes_on, "ROLLBACK TO s"),
            (goes_on, "COMMIT"),
        ):
            with pytest.raises(psycopg.errors.SerializationFailure):
                each.execute(statement)
        assert one(commits, "SELECT count(*) FROM t") == one(goes_on, "SELECT count(*) FROM t") == 0


TIES = {
    "CREATE TEMP TABLE mine (a int)": "temporary tables",
    "SELECT pg_advisory_lock(1)": "advisory lock",
    "LISTEN news": "notifications",
    "DECLARE held CURSOR WITH HOLD FOR SELECT 1": "WITH HOLD",
    "SELECT pg_create_logical_replication_slot('brief', 'pgoutput', true)": "temporary replication slot",
}


def test_what_cannot_move_is_closed_and_told_why(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sessions = {why: session(conninfo) for why in TIES.values()}
    for statement, why in TIES.items():
        sessions[why].execute(statement)
    heard = []
    sessions["notifications"].add_notify_handler(heard.append)
    sql(conninfo, "NOTIFY news")
    eventually("the notification has come", lambda: sessions["notifications"].execute("SELECT 1") and heard)
    with session(conninfo) as untied:
        untied.execute("SELECT pg_advisory_lock(2); LISTEN other")
        untied.execute("DISCARD ALL")
        crash(shard)
        assert one(untied, "SELECT 1") == 1
    for why, connection in sessions.items():
        with connection, pytest.raises(psycopg.OperationalError, match=f"cannot move, because it .*{why}"):
            connection.execute("SELECT 1")


def test_a_killed_session_stays_dead_and_a_cancel_finds_a_moved_one(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sleeping = "SELECT pid FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)' AND state = 'active'"
    with session(conninfo) as sleeper:
        switch_over(shard)

        def sleep_until(interrupt):
            thread = threading.Thread(
                target=lambda: interrupt(eventually("it sleeps", lambda: sql(conninfo, sleeping))[0][0])
            )
            thread.start()
            with pytest.raises(psycopg.OperationalError) as raised:
                sleeper.execute("SELECT pg_sleep(600)")
            thread.join()
            return raised.value

        assert sleep_until(lambda _: sleeper.cancel()).sqlstate == "57014"
        assert "cannot resume: it was ended" in str(
            sleep_until(lambda pid: shard.run("sessions", "kill", pid))
        )
    assert not sql(conninfo, sleeping)


def test_a_killed_session_does_not_move_before_its_killer_has_finished(new_shard):
    shard, conninfo = up(new_shard, standbys=0, settings=[STEADY])
    sql(conninfo, "CREATE TABLE t (a int)")
    with session(shard.conninfo()) as killer:
        # On one core, a thread that is woken often overtakes its waker.
        core = {random.choice(sorted(os.sched_getaffinity(0)))}
        for thread in os.listdir(f"/proc/{shard.pid('n1')}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), core)
        for _ in range(100):
            with Wire(conninfo) as victim:
                with killer.transaction():
                    killer.execute("LOCK t")
                    victim.send(query("TABLE t"))
                    waits = f"SELECT FROM pg_locks WHERE NOT granted AND pid = {victim.pid}"
                    eventually("it waits", lambda waits=waits: killer.execute(waits).rowcount)
                    killer.execute(f"SELECT pg_terminate_backend({victim.pid})")
                assert [kind for kind, _ in victim.read()] == ["E"]


def test_a_session_can_be_killed_after_a_switchover_that_failed(new_shard, monkeypatch):
    monkeypatch.setenv("TIDELINE_FAULTS", "switchover.drained=fail")
    shard, conninfo = up(new_shard, standbys=1, settings=[STEADY])
    with session(conninfo, application_name="resting") as resting:
        assert "handing over" in shard.refusal("switchover")
        ((pid,),) = shard.sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'resting'")
        shard.run("sessions", "kill", pid)
        with pytest.raises(psycopg.OperationalError):
            resting.execute("SELECT 1")


def test_a_killed_reader_stays_dead_though_its_node_cannot_say_so(new_shard):
    shard, _ = up(new_shard, settings=[STEADY])
    eventually("the gateway hears all", lambda: gateway_metrics(shard)["nodes_heard"] == 3)
    with Wire(shard.status()["gateway_read_conninfo"]) as wire:
        # Nobody takes these rows, so the node soon stands in the middle of a frame.
        wire.ask(query("SELECT repeat('x', 1000000) FROM generate_series(1, 100000)"), until="D")
        found = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT repeat%'"
        nodes = [shard.primary(), *shard.standbys()]
        ((node, pid),) = [(node, pid) for node in nodes for (pid,) in shard.sql(found, node=node)]
        shard.run("sessions", "kill", pid, "--node", node)
        assert wire.read()[-1][0] == "E"


def test_no_session_resumes_across_a_rollback(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sql(conninfo, "CREATE TABLE t (a int)")
    shard.run("backup", "create")
    shard.run("cluster", "stop", "gateway")
    shard.run("cluster", "start", "gateway", "--set", "primary_wait=5min")
    # The first one's page goes back to a time when it had the same ticket.
    with session(conninfo) as early, session(shard.status()["gateway_read_conninfo"]) as reader:
        shard.run("restore-point", "before")
        early.execute("INSERT INTO t VALUES (1)")
        assert one(reader, "TABLE t") == 1
        shard.await_archive()
        shard.run("rollback", "--to-name", "before", "--yes")
        with pytest.raises(psycopg.OperationalError, match="rolled back or has accepted a loss"):
            early.execute("INSERT INTO t VALUES (2)")
        shard.run("status", "--wait", "90s")
        with pytest.raises(psycopg.OperationalError, match="rolled back or has accepted a loss"):
            reader.execute("TABLE t")
    assert sql(conninfo, "TABLE t") == []


def test_the_read_port_spreads_sessions_and_shows_their_writes(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    eventually("the gateway hears all", lambda: gateway_metrics(shard)["nodes_heard"] == 3)
    sql(conninfo, "CREATE TABLE t (a int); INSERT INTO t VALUES (0)")

    def spread():
        readers = [
            session(shard.status()["gateway_read_conninfo"], application_name="reader") for _ in range(2)
        ]
        count = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'reader'"
        if all(shard.sql(count, node=name) == [(1,)] for name in shard.standbys()):
            return readers
        for reader in readers:
            reader.close()

    readers = eventually("each standby has a reader", spread)
    with session(conninfo) as writer:
        for number in range(1, 500):
            writer.execute("UPDATE t SET a = %s", [number])
            assert one(readers[number % 2], "TABLE t") == number
        shard.kill(shard.standbys()[0])
        writer.execute("UPDATE t SET a = 500")
    for reader in readers:
        with reader:
            assert (one(reader, "TABLE t"), one(reader, "SELECT pg_is_in_recovery()")) == (500, True)


def test_a_reader_moves_with_its_state_unless_it_is_killed_or_its_password_changes(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    eventually("the gateway hears all", lambda: gateway_metrics(shard)["nodes_heard"] == 3)
    sql(conninfo, "CREATE USER clerk PASSWORD 'dummy'")
    shard.await_replay()
    for_reads = make_conninfo(shard.status()["gateway_read_conninfo"], user="clerk", password="dummy")

    def place_of(name):
        found = f"SELECT pid, state FROM pg_stat_activity WHERE application_name = '{name}'"
        return next(((node, *row) for node in shard.standbys() for row in shard.sql(found, node=node)), None)

    def restart_node_of(name):
        node = place_of(name)[0]
        shard.kill(node)
        shard.run("cluster", "start", node)
        shard.run("status", "--wait", "90s")

    def kill_sleeper():
        eventually("it sleeps", lambda: place_of("sleeper")[2] == "active")
        node, pid, _ = place_of("sleeper")
        shard.sql(f"SELECT pg_terminate_backend({pid})", node=node)

    with session(for_reads, application_name="sleeper") as sleeper, ThreadPoolExecutor() as pool:
        killing = pool.submit(kill_sleeper)
        with pytest.raises(psycopg.OperationalError, match="due to administrator command"):
            sleeper.execute("SELECT pg_sleep(600)")
        killing.result()
    with session(for_reads, application_name="reader") as reader:
        reader.execute(
            "SET app.till = '7'; PREPARE who AS SELECT current_user || current_setting('app.till')"
        )
        reader.execute("BEGIN; SELECT 1")
        restart_node_of("reader")
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("COMMIT")
        assert one(reader, "EXECUTE who") == "clerk7"
        sql(conninfo, "ALTER USER clerk PASSWORD 'other'")
        shard.await_replay()
        restart_node_of("reader")
        with pytest.raises(psycopg.OperationalError, match="its role has changed"):
            reader.execute("SELECT 1")


def test_readers_leave_room_for_sessions_that_resume(new_shard):
    shard, conninfo = up(new_shard, standbys=1, settings=[STEADY, "max_connections=4"])
    sql(conninfo, "CREATE USER clerk PASSWORD 'dummy'")
    shard.await_replay()
    clerk = {"user": "clerk", "password": "dummy"}
    with contextlib.ExitStack() as sessions:
        writer = sessions.enter_context(session(conninfo, **clerk))
        for _ in range(4):
            sessions.enter_context(session(shard.conninfo(*shard.standbys()), **clerk))
        switch_over(shard)
        assert one(writer, "SELECT 1") == 1


def test_a_restart_lets_transactions_end(lone_node, spawn, folder):
    direct = lone_node.conninfo()
    process, conninfo = own_gateway(spawn, folder, direct, conninfo_to_dict(direct)["port"])
    sql(conninfo, "CREATE TABLE t (a int)")
    with session(conninfo) as busy, session(conninfo) as idle:
        busy.execute("BEGIN; INSERT INTO t VALUES (1)")
        process.terminate()
        with pytest.raises(psycopg.OperationalError, match="the gateway is shutting down"):
            eventually("the idle one is closed", lambda: not idle.execute("SELECT 1"))
        successor = spawn("successor", *process.args)
        await_port(int(conninfo_to_dict(conninfo)["port"]))
        assert sql(conninfo, "TABLE t") == []
        busy.execute("COMMIT")
        assert process.wait() == 0
    assert sql(conninfo, "TABLE t") == [(1,)] and successor.poll() is None


def test_a_huge_request_takes_turns_with_other_sessions(new_shard):
    shard, conninfo = up(new_shard, standbys=0)
    with session(conninfo) as sender:
        for _ in range(3):
            with pytest.raises(psycopg.errors.ProgramLimitExceeded):
                sender.execute("SELECT length(%s)", ["x" * 70_000_000])
    assert "worker.held" not in (shard.dir / "gateway.log").read_text()


def test_limits_refuse_clearly_and_harm_nobody_else(lone_node, spawn, folder):
    direct, admin = lone_node.conninfo(), free_ports(1)
    settings = ["max_connections=2", "memory=4MiB", "primary_wait=5s", f"admin_listen=127.0.0.1:{admin}"]
    _, conninfo = own_gateway(spawn, folder, direct, conninfo_to_dict(direct)["port"], settings)
    with session(conninfo) as first, session(conninfo) as second:
        with pytest.raises(psycopg.OperationalError, match="the gateway's limit is 2"):
            session(conninfo)
        with pytest.raises(psycopg.OperationalError, match="out of memory for large messages"):
            second.execute("SELECT repeat('x', 8000000)")
        assert len(one(first, "SELECT repeat('x', 3000000)")) == 3000000
        assert gateway_page(admin, "/health/primary") == "primary\n"
        with pytest.raises(urllib.error.HTTPError, match="40[13]"):
            gateway_page(admin, "/metrics")
        lone_node.kill("n1")
        with pytest.raises(psycopg.OperationalError, match="found no primary"):
            first.execute("SELECT 1")
    with pytest.raises(urllib.error.HTTPError, match="503"):
        gateway_page(admin, "/health/primary")


@pytest.mark.parametrize(
    ("setting", "words"),
    [
        ("lisen=127.0.0.1:1", "no such setting"),
        ("memory=lots", "memory"),
        ("primary_wait=1h", "from 1s to 5min"),
        ("tls_ca_file=ca.crt", "give all of"),
        ("nodes=", "needs the settings listen and nodes"),
    ],
)
def test_a_bad_setting_is_named(folder, setting, words):
    port = free_ports(2)
    (folder / "gateway.toml").write_text(f'listen = "127.0.0.1:{port}"\nnodes = ["127.0.0.1:{port + 1}"]\n')
    done = tideline("gateway", "--dir", folder, "--set", setting, check=False)
    assert done.returncode == 1 and words in done.stderr


def certified_gateway(machines, spawn):
    port = free_ports(3)
    machines.run("certificates", "gateway", "app", "--listen", f"127.0.0.1:{port}")
    home = machines.kit / "gateways/app"
    spawn("gateway", harness.PROGRAM, "gateway", "--config", home / "gateway.toml")
    await_port(port)
    return home, make_conninfo(machines.conninfo("n1"), port=port)


def test_tls_binds_the_login_and_the_certificate_opens_nothing_else(machines, spawn):
    home, conninfo = certified_gateway(machines, spawn)
    assert sorted(os.listdir(home / "secrets")) == ["ca.crt", "gateway_token", "tls.crt", "tls.key"]
    assert sql(make_conninfo(conninfo, sslmode="disable"), "SELECT 1") == [(1,)]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        session(conninfo, password="wrong")
    with KeylessPayers(make_conninfo(conninfo, channel_binding="require")) as payers:
        switch_over(machines)
        payers.await_more()
    payers.check()

    def is_answered(port, secrets, opening, request):
        trust = ssl.create_default_context(cafile=home / "secrets/ca.crt")
        if secrets:
            trust.load_cert_chain(secrets / "tls.crt", secrets / "tls.key")
        with socket.create_connection(("127.0.0.1", port)) as plain:
            if opening:
                plain.sendall(opening)
                assert plain.recv(1) == b"S"
            try:
                with trust.wrap_socket(plain, server_hostname="127.0.0.1") as stream:
                    stream.sendall(request)
                    return bool(stream.recv(1))
            except OSError:
                return False

    operator, node = machines.kit / "secrets", machines.port("n1")
    watch = (struct.pack(">II", 8, 1234 << 16 | 7700), struct.pack("<I", 2) + b"\x08\x03")
    assert [is_answered(node, each, *watch) for each in (home / "secrets", operator, None)] == [
        True,
        False,
        False,
    ]
    with_a_pass = (struct.pack(">II", 8, 1234 << 16 | 7701), watch[1])
    assert not is_answered(node, home / "secrets", *with_a_pass)
    health = (b"", b"GET /health HTTP/1.0\r\n\r\n")
    assert [is_answered(node + 3, each, *health) for each in (home / "secrets", operator)] == [False, True]


def give_certificates(kit):
    """Makes a gateway's folder, and gives the settings with which a local shard trusts it."""
    node = f"n1=127.0.0.1:{free_ports(5)}"
    tideline("init", "--out", kit, "--shard", "unused", "--repo", kit.with_name("unused"), "--node", node)
    tideline(
        "certificates",
        "gateway",
        "app",
        "--listen",
        f"127.0.0.1:{free_ports(3)}",
        "--config",
        kit / "shard.toml",
    )
    files = {"ca": "ca.crt", "cert": "tls.crt", "key": "tls.key"}
    return [f"tls_{key}_file={kit}/nodes/n1/secrets/{name}" for key, name in files.items()]


def test_a_relay_to_the_last_release_keeps_tls_and_channel_binding(new_shard, folder, spawn):
    settings = give_certificates(folder / "kit")
    with running_release("0.6.0"):
        shard = new_shard().up(standbys=1, settings=[STEADY, *settings])
    (standby,) = shard.standbys()
    shard.run("cluster", "stop", standby)
    shard.run("cluster", "start", standby)
    shard.run("status", "--wait", "90s")
    port, known = free_ports(1), conninfo_to_dict(shard.conninfo(standby))
    flags = harness.set_flags([f"listen=127.0.0.1:{port}", f"nodes=127.0.0.1:{known['port']}"])
    spawn("gateway", harness.PROGRAM, "gateway", "--dir", folder / "kit/gateways/app", *flags)
    await_port(port)
    for options in ({"channel_binding": "require"}, {"sslmode": "disable"}):
        conninfo = make_conninfo(shard.conninfo(standby), port=port, **options)
        assert sql(conninfo, "SELECT pg_is_in_recovery()") == [(False,)]


def test_a_primary_of_the_last_release_is_only_relayed_to(new_shard):
    with running_release("0.6.0"):
        shard = new_shard().up(settings=[STEADY])

    def upgrade(name):
        shard.run("cluster", "stop", name)
        shard.run("cluster", "start", name)
        shard.run("status", "--wait", "90s")

    old = shard.primary()
    for name in shard.standbys():
        upgrade(name)
    shard.run("cluster", "start", "gateway")
    conninfo = shard.status()["gateway_conninfo"]
    with session(conninfo) as relayed:
        relayed.execute("CREATE TABLE t (a int)")
        assert gateway_metrics(shard)["relayed_total"] == 1
        switch_over(shard)
        with pytest.raises(psycopg.OperationalError):
            relayed.execute("SELECT 1")
    with KeylessPayers(conninfo) as payers:  # One member would not know their pages.
        shard.run("switchover", "--to", next(name for name in shard.standbys() if name != old))
        payers.await_more()
        upgrade(old)
        eventually("the upgrade is complete", lambda: shard.status()["feature_level"] == "0.7")
        switch_over(shard)
        payers.await_more()
        crash(shard)
        payers.await_more()
    payers.check()


def test_a_session_without_receipts_is_in_doubt_only_if_it_may_have_committed(new_shard):
    with running_release("0.6.0"):
        shard = new_shard().up(standbys=3, settings=[STEADY])
    for name in (upgraded := shard.standbys()):
        shard.run("cluster", "stop", name)
        shard.run("cluster", "start", name)
        shard.run("status", "--wait", "90s")
    shard.run("switchover", "--to", upgraded[0])
    shard.run("status", "--wait", "90s")
    shard.run("cluster", "start", "gateway")
    conninfo = shard.status()["gateway_conninfo"]
    sql(conninfo, "CREATE TABLE t (a int)")
    waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    with contextlib.ExitStack() as stack:
        idle, writer, reader, obstacle = (stack.enter_context(session(conninfo)) for _ in range(4))
        pool = stack.enter_context(ThreadPoolExecutor())
        for each in (idle, writer):
            each.execute("INSERT INTO t VALUES (1)")
        obstacle.execute("BEGIN; LOCK t")
        writing = pool.submit(writer.execute, "INSERT INTO t VALUES (2)")
        reading = pool.submit(one, reader, "SELECT sum(a) FROM t")
        eventually("both wait", lambda: sql(conninfo, waiting) == [(2,)])
        shard.run("pause")
        shard.kill(upgraded[0])
        shard.run("failover", "--to", upgraded[1], "--yes")
        assert "its commits had no receipts" in str(writing.exception())
        assert reading.result() == one(idle, "SELECT sum(a) FROM t") == 2
        obstacle.execute("ROLLBACK")


def test_the_read_port_misses_no_write_that_was_relayed(new_shard):
    with running_release("0.6.0"):
        shard = new_shard().up(settings=[STEADY])
    old, (successor, slow) = shard.primary(), shard.standbys()
    for name, faults in ((successor, {}), (slow, {"TIDELINE_FAULTS": "replay.batch=sleep:700"})):
        shard.run("cluster", "stop", name)
        shard.run("cluster", "start", name, env=faults)
        shard.run("status", "--wait", "90s")
    shard.run("cluster", "start", "gateway")
    conninfo, for_reads = (shard.status()[key] for key in ("gateway_conninfo", "gateway_read_conninfo"))

    def read(connection):
        try:
            return connection.execute("SELECT count(*) FROM t").fetchone()[0]
        except psycopg.OperationalError:
            return None

    sql(conninfo, "CREATE TABLE t (a int)")
    shard.await_replay()
    sql(conninfo, "INSERT INTO t VALUES (1)")
    shard.run("switchover", "--to", successor)
    with session(for_reads) as reader:
        assert read(reader) in (1, None)
    shard.run("status", "--wait", "90s")
    with session(for_reads) as reader:
        shard.run("switchover", "--to", old)
        sql(conninfo, "INSERT INTO t VALUES (2)")
        assert read(reader) is None
    assert sql(for_reads, "SELECT count(*) FROM t") == [(2,)]


def test_the_read_port_uses_no_standby_until_a_relayed_primary_has_a_successor(new_shard):
    with running_release("0.6.0"):
        shard = new_shard().up()
        shard.run("pause")
    old, successor = shard.primary(), shard.standbys()[0]
    shard.run("cluster", "stop", successor)
    shard.run("cluster", "start", successor)
    shard.run("status", "--wait", "90s")
    shard.run("cluster", "start", "gateway")
    conninfo, for_reads = (shard.status()[key] for key in ("gateway_conninfo", "gateway_read_conninfo"))
    sql(conninfo, "CREATE TABLE t (a int); INSERT INTO t VALUES (1)")
    shard.kill(old)
    eventually("the gateway misses it", lambda: "refused" in (shard.dir / "gateway.log").read_text())
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(for_reads, connect_timeout=2)
    shard.run("failover", "--to", successor, "--yes")
    assert sql(for_reads, "TABLE t") == [(1,)]


def test_an_answer_that_is_never_confirmed_in_time_is_not_asked_for_ever(new_shard):
    shard, conninfo = up(new_shard, settings=[STEADY])
    sql(conninfo, "CREATE TABLE t (a int)")
    # The second sleeps under a lock that the log's flusher needs, so it must be well below a heartbeat.
    slow = "stream.before_echo=sleep:300,stream.before_ack=sleep:40"
    for standby in shard.standbys():
        shard.run("cluster", "stop", standby)
        shard.run("cluster", "start", standby, env={"TIDELINE_FAULTS": slow})
        shard.run("status", "--wait", "90s")
    with Wire(make_conninfo(conninfo, options="-c statement_timeout=10")) as wire:
        *_, outcome, ready = wire.ask(query("TABLE t"))
    # A stall of the machine may let one of its runs time out early, or be confirmed.
    assert outcome[1] in ("40001", "57014", "SELECT 0") and ready == ("Z", "I")
