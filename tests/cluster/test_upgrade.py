"""Replacing the program's file, and a rolling upgrade from the last release. See scripts/released.sh."""

import fcntl
import json
import random
import shutil
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import harness
import psycopg
import pytest
from harness import STEADY, Payments, connect, eventually, position, running_release, sql

LAST_RELEASE = "0.6.0"
ACCOUNTS = f"""
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
INSERT INTO accounts SELECT n, 0 FROM generate_series(0, 19999) AS n;
{Payments.TABLE}
"""
RECEIPTS = """
CREATE TABLE receipts (id bigint PRIMARY KEY, body text) PARTITION BY RANGE (id);
CREATE TABLE first_receipts PARTITION OF receipts FOR VALUES FROM (0) TO (100);
CREATE TABLE later_receipts PARTITION OF receipts DEFAULT;
CREATE FUNCTION give_receipt() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN INSERT INTO receipts VALUES (NEW.id, repeat(md5(NEW.id::text), 150)); RETURN NULL; END';
CREATE TRIGGER receipt AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION give_receipt()
"""
WRONG_RECEIPTS = """
SELECT id FROM payments FULL JOIN receipts USING (id) WHERE body IS DISTINCT FROM repeat(md5(id::text), 150)
"""
MOVE = "UPDATE accounts SET balance = balance + %s WHERE id = %s"
AUDIT = "SELECT count(*), sum(balance), sum(balance * id) FROM accounts"


def transfer(connection, rng):
    """Account 0 is busy enough to get shortcuts among its versions."""
    amount = rng.randrange(100)
    connection.execute(MOVE, [amount, 0])
    connection.execute(MOVE, [-amount, rng.randrange(1, 20000)])
    connection.rollback() if rng.random() < 0.1 else connection.commit()


def audit(connection, _):
    connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    first = connection.execute(AUDIT).fetchone()
    assert first[:2] == (20000, 0)
    for _ in range(50):
        assert connection.execute(AUDIT).fetchone() == first
    connection.commit()


@contextmanager
def load(jobs):
    """Repeats each (step, conninfo), and gives a wait for some more steps of each."""
    stopping, done = threading.Event(), Counter()

    def repeat(index, step, conninfo):
        rng = random.Random(index)
        while not stopping.wait(0.02):
            with suppress(psycopg.OperationalError), connect(conninfo) as connection:
                while not stopping.is_set():
                    step(connection, rng)
                    done[index] += 1

    def await_more():
        before = done.copy()

        def advanced():
            assert not [run.result() for run in runs if run.done()]
            return all(done[index] >= before[index] + 10 for index in range(len(jobs)))

        eventually("more work from every client", advanced)

    with ThreadPoolExecutor(len(jobs)) as pool:
        runs = [pool.submit(repeat, index, *job) for index, job in enumerate(jobs)]
        try:
            yield await_more
        finally:
            stopping.set()
    for run in runs:
        run.result()


def await_new_level(shard):
    eventually("the level rises by itself", lambda: shard.status()["feature_level"] == "0.7")


def restart(shard, name):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name)
    shard.run("status", "--wait", "90s")


def test_either_version_leads_the_other_and_nothing_is_lost(new_shard):
    with running_release(LAST_RELEASE):
        shard = new_shard().up(settings=["redo_time=1s"])
        shard.sql(ACCOUNTS)
        shard.sql(RECEIPTS)
        shard.run("backup", "create", "--checkpoint-spread", "1ms")
    anywhere = shard.conninfo()
    jobs = [(transfer, anywhere)] * 3 + [(audit, shard.conninfo(name)) for name in ("n1", "n2", "n3")]

    with Payments(anywhere) as payments, load(jobs) as await_more:

        def settle():
            shard.run("status", "--wait", "90s")
            await_more()
            payments.await_more()
            shard.run("backup", "create", "--incremental", "--checkpoint-spread", "1ms")
            shard.run("compare")

        def upgrade(name):
            shard.run("cluster", "stop", name)
            shard.run("cluster", "start", name)
            settle()

        settle()
        upgrade("n2")
        shard.run("switchover", "--to", "n2")
        settle()
        for name in ("n3", "n2"):
            shard.run("switchover", "--to", name)
            settle()
        shard.kill("n2")
        shard.primary(other_than="n2")
        shard.run("cluster", "start", "n2")
        settle()
        upgrade("n1")
        assert shard.status()["feature_level"] == "0.6"
        upgrade("n3")
        await_new_level(shard)
        settle()
        shard.run("node", "finish-upgrade")  # Scripts that follow the manual of 0.6.0 may still say this.

    payments.check(anywhere)
    shard.await_archive()
    copy = new_shard("copy").up("--from-repo", shard.dir / "repo", standbys=0)
    assert copy.sql(AUDIT) == sql(anywhere, AUDIT)
    payments.check(copy.conninfo())
    assert copy.sql(WRONG_RECEIPTS) == sql(anywhere, WRONG_RECEIPTS) == []


def test_machines_with_their_own_etcd_upgrade_one_by_one_through_crashes(request):
    """Only such a shard gives notices, which each release must take from the other."""
    with running_release(LAST_RELEASE):
        shard = request.getfixturevalue("machines")
    shard.sql(Payments.TABLE)

    with Payments(shard.conninfo()) as payments:
        for name in ("n2", "n1", "n3"):
            if shard.primary() != name:
                shard.run("switchover", "--to", name)
                shard.run("status", "--wait", "90s")
            shard.processes[name, "serve"].kill()
            shard.processes[name, "serve"].wait()
            shard.primary(other_than=name)
            payments.await_more()
            shard.start(name, "serve")
            shard.run("status", "--wait", "90s")
            shard.run("switchover", "--to", name)
            shard.run("status", "--wait", "90s")
            payments.await_more()
    await_new_level(shard)
    payments.check(shard.conninfo())
    shard.run("compare")


def test_the_way_back_stays_open_until_every_member_runs_this_release(new_shard):
    with running_release(LAST_RELEASE):
        shard = new_shard().up(settings=[STEADY])
    shard.sql(Payments.TABLE)
    for name in ("n2", "n3"):
        restart(shard, name)
    shard.run("switchover", "--to", "n2")
    shard.run("cluster", "stop", "n1")
    shard.await_sync_set("n3")
    assert shard.status()["feature_level"] == "0.6"
    assert "and answers; waiting for n1\n" in shard.run("status").stdout
    with running_release(LAST_RELEASE):
        shard.run("cluster", "start", "n1")
        shard.run("status", "--wait", "90s")
        shard.run("node", "finish-upgrade")

    restart(shard, "n1")
    await_new_level(shard)
    assert "Upgrade" not in shard.run("status").stdout
    shard.run("cluster", "stop", "n1")
    shutil.rmtree(shard.dir / "n1")  # So only the record can keep it out.
    with running_release(LAST_RELEASE):
        assert "upgrade this program" in shard.run("status", check=False).stdout
        shard.run("cluster", "start", "n1", check=False)
    eventually("it says why it stays out", lambda: "upgrade this program" in shard.reason("n1"))
    with pytest.raises(psycopg.OperationalError):
        shard.sql("SELECT 1", node="n1")


def test_the_last_old_node_learns_of_its_removal_before_the_level_rises(new_shard):
    with running_release(LAST_RELEASE):
        shard = new_shard().up(settings=[STEADY])
    for name in ("n2", "n1"):
        restart(shard, name)
    if shard.primary() == "n3":
        shard.run("switchover", "--to", "n2")
        shard.run("status", "--wait", "90s")
    removed = shard.conninfo("n3")
    assert sql(removed, "SELECT 1") == [(1,)]

    # With `--dir`, the command would stop its process too.
    harness.Shard("--config", shard.dir / "n2.toml").run("node", "remove", "n3")
    await_new_level(shard)

    def refuses():
        with suppress(psycopg.OperationalError):
            return not sql(removed, "SELECT 1")
        return True

    eventually("the removed node refuses clients", refuses)


def test_the_first_new_primary_finishes_an_upgrade_from_0_4_0(sample):
    """Until then the last release holds features back, and would again whenever it leads."""
    schema = "CREATE TABLE payments (id int); CREATE ROLE migrator"
    shard = sample("0.4.0", schema, standbys=2, settings=[STEADY]).install()
    with running_release(LAST_RELEASE):
        shard.run("cluster", "up")
        keep = ("backup", "keep", shard.json("backup", "create")["id"])
        assert "finish-upgrade" in shard.refusal(*keep)
    old, new = shard.primary(), shard.standbys()[0]
    restart(shard, new)
    for name in (new, old):
        shard.run("switchover", "--to", name)
        shard.run("status", "--wait", "90s")
    with running_release(LAST_RELEASE):
        shard.run(*keep)
    shard.sql("GRANT ALL ON payments TO migrator")
    assert shard.sql("SELECT has_table_privilege('migrator', 'payments', 'TRIGGER')") == [(True,)]


def test_no_command_asks_a_node_of_an_earlier_release(lone_node):
    host, port = lone_node.node("n1")["admin_address"].split(":")
    lone_node.run("cluster", "stop", "n1")
    asked = set()

    class OldNode(BaseHTTPRequestHandler):
        def do_POST(self):
            asked.add(self.path)
            self.rfile.read(int(self.headers["Content-Length"]))
            body = json.dumps({"result": {"name": "n1", "state": "primary", "version": "0.5.0"}}) + "\n"
            self.send_response(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body.encode())

    with ThreadingHTTPServer((host, int(port)), OldNode) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            shard = harness.Shard("--config", lone_node.dir / "n1.toml")
            for command in ("restore-point good", "failover --accept-data-loss", "node bar n1"):
                assert "it runs 0.5.0; upgrade every node to 0.6.0 first" in shard.refusal(*command.split())
        finally:
            server.shutdown()
    assert asked == {"/v1/status"}


def test_the_old_version_reads_the_schema_that_the_new_one_writes(new_shard):
    with running_release(LAST_RELEASE):
        shard = new_shard().up()
        shard.sql(
            "CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b int); INSERT INTO t VALUES (1, 2, 3)"
        )
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2")
    shard.run("status", "--wait", "90s")
    shard.run("switchover", "--to", "n2")
    shard.sql(
        """ALTER TABLE t RENAME a TO c; ALTER TABLE t DROP CONSTRAINT t_a_not_null, ALTER b TYPE text;
           CREATE TABLE u (id serial PRIMARY KEY CHECK (id > 0)); GRANT ALL ON u TO PUBLIC;
           INSERT INTO t VALUES (4); UPDATE t SET c = c WHERE id = 1; SELECT FROM t FOR UPDATE"""
    )
    shard.await_replay()
    with connect(shard.conninfo("n3"), autocommit=True) as old:
        assert old.execute("SELECT id, c, b FROM t").fetchall() == [(1, 2, "3"), (4, None, None)]
        for newer in (
            "ALTER TABLE t DROP c",
            "CREATE SCHEMA s",
            "ALTER TABLE u RENAME id TO n",
            "CREATE INDEX CONCURRENTLY ON t (b)",
        ):
            shard.sql(newer)
        shard.await_replay()
        assert old.execute("SELECT * FROM t").fetchall() == [(1, "3"), (4, None)]
        assert old.execute("SELECT id FROM t WHERE b = '3'").fetchall() == [(1,)]

        shard.sql("CREATE VIEW v AS SELECT b FROM t WHERE id = 1")
        for change in ("t RENAME b TO d", "t ADD b text", "t RENAME TO w"):
            shard.sql(f"ALTER TABLE {change}")
            shard.await_replay()
            assert old.execute("SELECT * FROM v").fetchall() == [("3",)], change


@pytest.mark.parametrize("installed_anew", [True, False])
def test_nodes_and_commands_outlive_their_programs_file(folder, new_shard, monkeypatch, installed_anew):
    built, installed = harness.PROGRAM, Path(shutil.copy(harness.PROGRAM, folder))
    with monkeypatch.context() as earlier:
        earlier.setattr(harness, "PROGRAM", installed)
        shard = new_shard().up()
    shard.sql(Payments.TABLE)
    stopped, successor = shard.standbys()

    with Payments(shard.conninfo()) as payments:
        shard.run("cluster", "stop", stopped)
        # The lock holds the command back, as a long restore would, until its file has gone.
        with (shard.dir / "cluster.lock").open() as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            starting = subprocess.Popen([installed, "cluster", "up", "--dir", shard.dir])
            if installed_anew:
                Path(shutil.copy(built, folder / "unpacked")).rename(installed)
            else:
                installed.unlink()
        assert starting.wait(harness.PATIENCE_S) == 0
        shard.run("switchover", "--to", successor)
        payments.await_more()
        shard.run("backup", "create", "--from", stopped)
    shard.run("compare")
    payments.check(shard.conninfo())


def test_either_version_deletes_archived_log_under_the_other(new_shard):
    with running_release(LAST_RELEASE):
        shard = new_shard().up(standbys=1, settings=[STEADY, "redo_time=200ms"])
        shard.sql("CREATE TABLE receipts (body bytea)")
    shard.run("cluster", "stop", "n2")
    shard.run("cluster", "start", "n2")
    shard.await_state("n2", "standby")

    def deletes_log_under(primary):
        assert shard.primary() == primary
        saved = shard.saved()

        def deleted():
            shard.sql("INSERT INTO receipts SELECT gen_random_bytes(1000) FROM generate_series(1, 200)")
            starts = [node.get("log", {}).get("start_lsn", "0/0") for node in shard.status()["nodes"]]
            return min(map(position, starts)) > saved

        eventually("both have deleted log", deleted)

    deletes_log_under("n1")
    shard.run("switchover", "--to", "n2")
    deletes_log_under("n2")
