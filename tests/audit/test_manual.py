"""Sentences of the manual that the audit's record cannot show, one test for each."""

import secrets
import select
import shutil
import signal
import subprocess
import time

import psycopg
import pytest
from harness import PATIENCE_S, PROGRAM, STEADY, eventually, sql, tideline
from psycopg import errors


@pytest.fixture
def shard(steady_shard):
    return steady_shard


def ledger(shard):
    shard.sql("CREATE TABLE t (id bigserial PRIMARY KEY, memo text); INSERT INTO t (memo) VALUES ('first')")
    shard.await_replay()
    return shard


def states(shard):
    return [backup["state"] for backup in shard.json("backup", "list")]


def refusal_of_login(conninfo):
    def decided():  # A primary gives no verdict while its standbys stall.
        with pytest.raises(psycopg.OperationalError) as refusal:
            sql(conninfo, "SELECT 1")
        return "cannot check the login now" not in str(refusal.value) and str(refusal.value)

    return eventually("a verdict", decided)


def test_a_failover_skips_at_most_1023_values_of_a_sequence(shard):
    ledger(shard).kill("n1")
    shard.primary(other_than="n1")
    [(value,)] = shard.sql("INSERT INTO t (memo) VALUES ('second') RETURNING id")
    assert 0 <= value - 2 <= 1023


def test_a_new_role_may_do_nothing_and_a_reader_may_not_write(lone_node):
    ledger(lone_node).sql(
        "CREATE USER new PASSWORD 'p'; CREATE USER reader PASSWORD 'p' IN ROLE pg_read_all_data"
    )
    writes = [
        "INSERT INTO t VALUES (9)",
        "UPDATE t SET memo = ''",
        "DELETE FROM t",
        "TRUNCATE t",
        "DROP TABLE t",
        "CREATE TABLE u (n int)",
        "CREATE INDEX ON t (memo)",
        "ALTER TABLE t ADD COLUMN n int",
        "ALTER TABLE t OWNER TO reader",
        "SELECT nextval('t_id_seq')",
        "SELECT setval('t_id_seq', 1)",
        "SELECT * FROM t FOR UPDATE",
        "BEGIN; LOCK t",
        "CREATE USER other",
        "ALTER ROLE reader SUPERUSER",
        "ALTER ROLE tideline PASSWORD 'p'",
        "GRANT pg_write_all_data TO reader",
    ]
    reads = ["SELECT count(*) FROM t", "SELECT (SELECT max(memo) FROM t)", "COPY t TO STDOUT"]
    conninfo = lone_node.conninfo()
    for role, statements in (("new", writes + reads), ("reader", writes)):
        for statement in statements:
            with pytest.raises(errors.InsufficientPrivilege):
                sql(f"{conninfo} user={role} password=p", statement)
                pytest.fail(f"{role} may {statement}")


def test_access_that_was_taken_away_stays_away_on_every_node_after_a_failover(shard):
    ledger(shard).sql("CREATE USER a PASSWORD 'p'; CREATE USER b PASSWORD 'p'; CREATE USER c PASSWORD 'p'")
    shard.sql("GRANT SELECT ON t TO c")
    shard.await_replay()
    nodes = [shard.conninfo(name) for name in ("n1", "n2", "n3")]
    for node in nodes:
        assert all(sql(f"{node} user={role} password=p", "SELECT 1") for role in "ab")
        assert sql(f"{node} user=c password=p", "SELECT id FROM t")
    shard.sql("DROP ROLE a; ALTER ROLE b PASSWORD 'q'; REVOKE SELECT ON t FROM c")
    shard.kill("n1")
    shard.primary(other_than="n1")
    shard.run("cluster", "start", "n1")
    shard.run("status", "--wait", "90s")
    shard.await_replay()
    for node in nodes:
        for role in "ab":
            assert "password authentication failed" in refusal_of_login(f"{node} user={role} password=p")
        with pytest.raises(errors.InsufficientPrivilege):
            sql(f"{node} user=c password=p", "SELECT id FROM t")


@pytest.mark.parametrize(
    ("given", "taken", "node", "statement"),
    [
        ("ALTER ROLE a SUPERUSER", "ALTER ROLE a NOSUPERUSER", "n1", "DELETE FROM t"),
        ("GRANT pg_write_all_data TO a", "REVOKE pg_write_all_data FROM a", "n1", "DELETE FROM t"),
        ("GRANT pg_write_all_data TO a", "DROP ROLE a", "n1", "UPDATE t SET memo = ''"),
        ("GRANT SELECT ON t TO a", "REVOKE SELECT ON t FROM a", "n1", "SELECT (SELECT memo FROM t)"),
        ("GRANT pg_read_all_data TO a", "REVOKE pg_read_all_data FROM a", "n2", "SELECT * FROM t"),
        (
            "GRANT pg_read_all_data, pg_write_all_data TO a",
            "REVOKE pg_read_all_data FROM a",
            "n1",
            "UPDATE t SET memo = memo RETURNING memo",
        ),
    ],
)
def test_an_open_transaction_loses_access_that_is_taken_away(shard, given, taken, node, statement):
    ledger(shard).sql(f"CREATE USER a PASSWORD 'p'; {given}")
    shard.await_replay()
    with psycopg.connect(f"{shard.conninfo(node)} user=a password=p", autocommit=True) as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.execute(statement, prepare=True)
        shard.sql(taken)
        shard.await_replay()
        with pytest.raises((errors.InsufficientPrivilege, errors.InvalidAuthorizationSpecification)):
            session.execute(statement, prepare=True)


@pytest.mark.parametrize(
    ("unsaved", "statement", "state"),
    [
        (False, "INSERT INTO t VALUES (7)", "08007"),
        (False, "SELECT * FROM t", "08006"),
        (True, "SELECT * FROM t", "08006"),
        (True, "INSERT INTO t VALUES (7)", "08006"),
    ],
)
def test_an_answer_that_cannot_be_saved_or_confirmed_times_out(shard, unsaved, statement, state):
    conninfo = ledger(shard).conninfo("n1") + " options='-c statement_timeout=300'"
    with psycopg.connect(conninfo, autocommit=True) as payer, psycopg.connect(conninfo) as asker:
        shard.kill("n2", "n3")
        eventually("the standbys are gone", lambda: not shard.standbys())
        if unsaved:
            with pytest.raises(psycopg.OperationalError, match="outcome of the commit is unknown"):
                payer.execute("INSERT INTO t VALUES (7)")
        # Unlike psycopg's own calls, libpq's keep the SQLSTATE of an error that ends the connection.
        asker.pgconn.send_query(statement.encode())
        assert select.select([asker], [], [], PATIENCE_S)[0], "no answer came"
        assert asker.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) == state.encode()
        asker.close()


def test_a_switchover_rolls_back_a_transaction_that_stays_open(shard):
    session = psycopg.connect(ledger(shard).conninfo())
    session.execute("DELETE FROM t")
    shard.run("switchover", "--to", "n2")
    with pytest.raises(psycopg.OperationalError):
        session.commit()
    assert shard.sql("SELECT memo FROM t") == [("first",)]


def test_a_query_on_a_standby_outlives_a_drop_and_keeps_answering_when_cut_off(shard):
    with psycopg.connect(ledger(shard).conninfo("n2"), autocommit=True) as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        shard.sql("DROP TABLE t")
        shard.sql("CREATE TABLE u (n int); INSERT INTO u SELECT * FROM generate_series(1, 50000)")
        shard.await_replay()
        assert session.execute("SELECT memo FROM t").fetchall() == [("first",)]
        session.execute("COMMIT")
        shard.kill("etcd", "n3", "n1")
        eventually("n2 is alone", lambda: [n["state"] for n in shard.status()["nodes"]].count("down") == 2)
        assert session.execute("SELECT count(*) FROM u").fetchall() == [(50000,)]


def test_an_encrypted_repository_shows_no_data_and_needs_its_key(folder, new_shard):
    key, wrong = folder / "key", folder / "wrong"
    for file in (key, wrong):
        file.touch(0o600)
        file.write_text(secrets.token_hex(32))
    shard = ledger(new_shard().up(standbys=0, settings=[f"repo_key_file={key}", "repo_compression=0"]))
    shard.sql("INSERT INTO t (memo) VALUES ('confidential')")
    shard.run("restore-point", "confidential")
    shard.run("backup", "create")
    (folder / "checks.sql").write_text("SELECT memo FROM t;")
    shard.run("backup", "verify", "--sql", folder / "checks.sql", "--work-dir", folder)
    repo = shard.dir / "repo"
    assert list((repo / "reports").iterdir())
    for file in repo.rglob("*"):
        assert "confidential" not in file.name
        assert file.is_dir() or b"confidential" not in file.read_bytes(), file
    for flags in ([], ["--key-file", wrong]):
        assert (
            tideline("restore", "--repo", repo, "--into", folder / "copy", *flags, check=False).returncode
            == 1
        )
        assert not (folder / "copy").exists()


def test_a_target_that_is_unclear_or_out_of_reach_is_refused_before_anything_is_written(folder, lone_node):
    lsns = [
        ledger(lone_node).json("restore-point", "twice")["lsn"],
        lone_node.json("restore-point", "twice")["lsn"],
    ]
    lone_node.await_archive()
    restore = ["restore", "--into", folder / "copy"]
    refusal = lone_node.refusal(*restore, "--to-name", "twice")
    assert all(lsn in refusal for lsn in lsns)
    now, later = (time.strftime("%FT%T", time.gmtime(time.time() + ahead)) for ahead in (1, 3600))
    for target in (
        ["--to-name", "never"],
        ["--to-lsn", "9/0"],
        ["--to-time", f"{later}Z"],
        ["--to-time", now],
    ):
        assert lone_node.run(*restore, *target, check=False).returncode != 0
    assert not (folder / "copy").exists()
    soon = int(time.time()) + 2
    done = lone_node.run(*restore, "--to-time", time.strftime("%FT%TZ", time.gmtime(soon)), check=False)
    assert done.returncode != 0 or time.time() >= soon


def test_a_node_finishes_the_backup_of_a_killed_command_and_expiry_keeps_the_last(lone_node):
    ledger(lone_node).sql("INSERT INTO t (memo) SELECT repeat('x', 900) FROM generate_series(1, 10000)")
    command = subprocess.Popen([PROGRAM, "backup", "create", "--max-rate", "4MB/s", *lone_node.flags])
    eventually("the backup has begun", lambda: states(lone_node))
    command.send_signal(signal.SIGKILL)
    command.wait()
    eventually("the backup is complete", lambda: states(lone_node) == ["complete"])
    lone_node.run("backup", "expire", "--keep", 0, check=False)
    assert states(lone_node) == ["complete"]


def test_a_scheduled_backup_is_taken_once_whatever_failovers_happen(new_shard):
    far_away = time.strftime("%H:%M", time.gmtime(time.time() + 12 * 3600))
    shard = new_shard().up(settings=[STEADY, f"backup_at={far_away}"])
    eventually("the missed turn is taken", lambda: states(shard) == ["complete"])
    for node in ("n2", "n3", "n1"):
        shard.run("switchover", "--to", node)
        shard.sql(f"CREATE TABLE on_{node} (n int)")
        shard.await_archive()
    assert states(shard) == ["complete"]


def test_accepting_a_loss_keeps_what_was_archived(new_shard):
    shard = ledger(new_shard().up(standbys=3, settings=[STEADY]))
    shard.kill("n4")
    shard.sql("INSERT INTO t (memo) VALUES ('archived')")
    shard.await_archive()
    shard.kill("n1", "n2", "n3")
    shard.run("cluster", "start", "n4")
    shard.await_state("n4", "catching_up")
    for name in ("n2", "n3"):
        shutil.rmtree(shard.dir / name)
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")
    shard.run("failover", "--accept-data-loss", "--yes")
    shard.primary()
    assert shard.sql("SELECT memo FROM t ORDER BY id") == [("first",), ("archived",)]


def lose_every_copy_of_a_saved_write(new_shard):
    shard = ledger(new_shard().up(standbys=4, settings=[STEADY]))
    shard.kill("n4", "n5")
    eventually("n2 and n3 save the writes", lambda: shard.status()["sync_set"] == ["n2", "n3"])
    (shard.dir / "repo").rename(shard.dir / "away")
    shard.sql("INSERT INTO t VALUES (4242, 'only on the lost nodes')")
    shard.kill("n1", "n2", "n3")
    (shard.dir / "away").rename(shard.dir / "repo")
    for name in ("n4", "n5"):
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")
    return shard


def test_no_command_gives_up_a_saved_write_unless_the_loss_is_accepted(new_shard):
    shard = lose_every_copy_of_a_saved_write(new_shard)
    for name in ("n1", "n2", "n3"):
        shard.refusal("node", "remove", name)
        shard.refusal("node", "replace", name)
    shard.run("cluster", "stop", "etcd")
    shutil.rmtree(shard.dir / "etcd")
    shard.run("cluster", "start", "etcd")
    shard.await_etcd()
    recover = ["recover-etcd", "--without", "n1", "--without", "n2", "--without", "n3"]
    refused = shard.heard(*recover)
    assert refused.returncode == 1 and "--accept-data-loss" in refused.stderr
    accepted = shard.heard(*recover, "--accept-data-loss")
    assert accepted.returncode == 0, accepted.stderr
    shard.primary()
    assert shard.sql("SELECT memo FROM t") == [("first",)]


def test_an_old_primary_lists_the_commits_that_an_accepted_loss_abandoned(new_shard):
    shard = lose_every_copy_of_a_saved_write(new_shard)
    shard.refusal("failover")
    shard.run("failover", "--accept-data-loss", "--yes")
    shard.primary()
    shard.run("cluster", "up")
    shard.await_replay()
    for node in shard.status()["nodes"]:
        assert sql(node["conninfo"], "SELECT memo FROM t") == [("first",)]
    assert "4242" in shard.run("discarded", "n1").stdout
    shard.run("compare")


@pytest.mark.parametrize(
    ("limit", "repeats"), [("standby_hold_time=500ms", 200), ("standby_hold_log=4MiB", 20000)]
)
def test_a_query_that_holds_clean_up_back_too_long_fails_and_is_never_wrong(new_shard, limit, repeats):
    shard = ledger(new_shard().up(settings=[STEADY, limit]))
    with psycopg.connect(shard.conninfo("n2"), autocommit=True) as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t")

        def churn_and_read():
            shard.sql(f"UPDATE t SET memo = repeat(md5(memo), {repeats})")
            assert session.execute("SELECT memo FROM t").fetchall() == [("first",)]

        with pytest.raises(errors.SerializationFailure):
            eventually("the snapshot is too old", churn_and_read)


def test_a_node_refuses_a_secret_that_others_can_read(lone_node):
    lone_node.run("cluster", "stop", "n1")
    (lone_node.dir / "secrets/peer_secret").chmod(0o644)
    done = tideline("serve", "--config", lone_node.dir / "n1.toml", check=False, timeout=PATIENCE_S)
    assert done.returncode == 1
    assert "peer_secret" in done.stderr
