"""Online schema changes across a failover, a rewind and a restore."""

import threading

import psycopg
import pytest
from harness import connect, eventually, position

ROWS = 20_000
LEDGER = f"""
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE entries (id int PRIMARY KEY, account int, amount int, memo text);
INSERT INTO accounts SELECT generate_series(0, 99);
INSERT INTO entries SELECT n, n % 100, n, 'memo' FROM generate_series(1, {ROWS}) n
"""
BY_INDEX = "SELECT amount, id FROM entries WHERE amount > 0 ORDER BY amount, id"
BY_SCAN = "SELECT amount, id FROM entries WHERE amount + 0 > 0 ORDER BY amount + 0, id"
VALIDITY = """
SELECT (SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_amount'::regclass),
       (SELECT convalidated FROM pg_constraint WHERE conname = 'owned')
"""


@pytest.fixture
def shard(steady_shard):
    return steady_shard


class Corrections(threading.Thread):
    """Changes indexed values through the primary, whichever it is."""

    def __init__(self, conninfo):
        super().__init__(daemon=True)
        self.conninfo, self.done, self.errors, self.stopping = conninfo, 0, [], threading.Event()

    def run(self):
        while not self.stopping.wait(0.01):
            try:
                with connect(self.conninfo, autocommit=True) as connection:
                    while not self.stopping.wait(0.001):
                        change = "UPDATE entries SET amount = amount + 7, account = %s WHERE id = %s"
                        connection.execute(change, [self.done % 100, 1 + self.done * 7919 % ROWS])
                        self.done += 1
            except psycopg.OperationalError:
                continue
            except psycopg.Error as error:
                self.errors.append(error)

    def await_more(self, count=50):
        goal = self.done + count
        eventually("more corrections", lambda: self.done >= goal)


def check(conninfo, valid):
    with connect(conninfo) as connection:
        connection.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(VALIDITY).fetchall() == [(valid, valid)]
        connection.execute("SET enable_seqscan = off")
        rows = connection.execute(BY_INDEX).fetchall()
        assert len(rows) == ROWS and rows == connection.execute(BY_SCAN).fetchall()


def check_writes(shard):
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        shard.sql("DELETE FROM accounts WHERE id = 1")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        shard.sql("INSERT INTO entries VALUES (0, 100, 1)")
    shard.sql("UPDATE entries SET amount = amount + 1")  # It would fail on an entry that a valid index lacks.


def finish(shard):
    shard.sql("REINDEX INDEX CONCURRENTLY by_amount")
    shard.sql("ALTER TABLE entries VALIDATE CONSTRAINT owned")


def test_a_build_that_loses_its_primary_is_never_used_and_can_be_finished(new_shard, shard):
    shard.sql(LEDGER)
    shard.run("backup", "create")
    old = shard.standbys()[0]
    shard.run("cluster", "stop", old)
    shard.run("cluster", "start", old, env={"TIDELINE_FAULTS": "index.before_batch=sleep:600000@20"})
    shard.await_state(old, "standby")
    shard.run("switchover", "--to", old)
    corrections = Corrections(shard.conninfo())
    corrections.start()
    shard.sql("ALTER TABLE entries ADD CONSTRAINT owned FOREIGN KEY (account) REFERENCES accounts NOT VALID")
    shard.sql("ALTER TABLE entries DROP COLUMN memo")

    builder = connect(shard.conninfo(), autocommit=True)
    builder.pgconn.send_query(b"CREATE INDEX CONCURRENTLY by_amount ON entries (amount)")
    eventually("the index is listed", lambda: shard.sql("SELECT to_regclass('by_amount')") != [(None,)])
    corrections.await_more(300)
    shard.run("restore-point", "half built")
    # Log that only the old primary has, so that it must be rewound.
    others = shard.standbys()
    writer = connect(shard.conninfo(), autocommit=True)
    shard.kill(*others)
    before = position(shard.node(old)["flushed_lsn"])
    writer.pgconn.send_query(b"UPDATE entries SET amount = amount + 1")
    eventually("unsaved log", lambda: position(shard.node(old)["flushed_lsn"]) > before + 10 * ROWS)
    shard.kill(old)
    builder.close()
    writer.close()
    for name in others:
        shard.run("cluster", "start", name)
        shard.await_state(name, "catching_up")
    shard.run("failover", "--accept-data-loss")  # Restarted standbys cannot prove that nothing is lost.
    shard.primary(other_than=old)
    corrections.await_more()
    check(shard.conninfo(), valid=False)

    finish(shard)
    assert shard.json("rewind", old, "--dry-run")["diverged"]
    shard.run("cluster", "start", old)
    shard.await_state(old, "standby")
    corrections.await_more()
    corrections.stopping.set()
    corrections.join()
    assert corrections.errors == []
    shard.await_replay()
    for name in (old, *others):
        check(shard.conninfo(name), valid=True)
    shard.run("compare")
    shard.run("switchover", "--to", old)
    check_writes(shard)
    shard.await_archive()
    shard.down()

    for number, target in enumerate([("--to-name", "half built"), ()]):
        copy = new_shard(f"copy{number}").up("--from-repo", shard.dir / "repo", *target, standbys=0)
        check(copy.conninfo(), valid=not target)
        check_writes(copy)
        if target:
            finish(copy)
        check(copy.conninfo(), valid=True)
        copy.down()
