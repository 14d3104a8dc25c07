"""Open bugs of table locks, DDL and views."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import connect, eventually, sql
from known_issues import known_issue, shows_the_bug


def outcome(session, statement):
    try:
        session.execute(statement)
    except psycopg.errors.DeadlockDetected:
        session.execute("ROLLBACK")
        return "40P01"
    session.execute("COMMIT")
    return "done"


def pay_beside(conninfo, lock):
    sql(conninfo, "CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0)")
    sql(conninfo, "CREATE TABLE history (id int)")

    def await_waiters(count):
        waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        eventually(f"{count} wait", lambda: sql(conninfo, waiters) == [(count,)])

    with (
        ThreadPoolExecutor() as pool,
        connect(conninfo) as job,
        connect(conninfo) as payment,
        connect(conninfo) as audit,
    ):
        audit.execute("SELECT FROM history")
        job.execute("UPDATE accounts SET n = 1")
        locking = pool.submit(outcome, job, lock)
        await_waiters(1)
        try:  # It passes once the LOCK has given way.
            sql(conninfo, "SET lock_timeout = '2s'; SELECT FROM accounts")
        except psycopg.errors.LockNotAvailable:
            pass
        paying = pool.submit(outcome, payment, "UPDATE accounts SET n = n + 5")
        await_waiters(2)
        audit.commit()
        return locking.result(), paying.result()


@known_issue("a LOCK that gives way lets in a writer that waits for its rows, and then deadlocks with it")
def test_giving_way_makes_no_deadlock(lone_node):
    outcomes = pay_beside(lone_node.conninfo(), "LOCK accounts, history")
    with shows_the_bug():
        assert outcomes == ("done", "done")


def ask_for_more(conninfo, first, waiting, then):
    sql(conninfo, "CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0)")
    sql(conninfo, "CREATE TABLE entries (account int REFERENCES accounts)")
    waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    with ThreadPoolExecutor() as pool, connect(conninfo) as other, connect(conninfo) as holder:
        holder.execute(first)
        queued = pool.submit(outcome, other, waiting)
        eventually("the second waits", lambda: sql(conninfo, waiters) == [(1,)])
        return outcome(holder, then), queued.result()


SHARE_ROW = "LOCK accounts IN SHARE ROW EXCLUSIVE MODE"
EXCLUSIVE = "LOCK accounts IN EXCLUSIVE MODE"
CASES = [
    ("UPDATE accounts SET n = 1", SHARE_ROW, SHARE_ROW),
    ("LOCK accounts", SHARE_ROW, "ALTER TABLE accounts ADD note text"),
    ("INSERT INTO entries VALUES (1)", EXCLUSIVE, EXCLUSIVE),
]


@known_issue("a waiting LOCK keeps its table's second lock, and so deadlocks with the table's holder")
@pytest.mark.parametrize("case", CASES)
def test_a_holder_passes_a_waiting_lock(lone_node, case):
    outcomes = ask_for_more(lone_node.conninfo(), *case)
    with shows_the_bug():
        assert outcomes == ("done", "done")


def sqlstate_of(session, statement):
    try:
        session.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return "done"


def ddl_under_an_old_snapshot(shard, literal):
    shard.sql(f"CREATE VIEW v AS SELECT ({literal})::text")
    with connect(shard.conninfo(), autocommit=True) as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        shard.sql("CREATE TABLE unrelated ()")
        return sqlstate_of(session, "CREATE TABLE another ()")


@known_issue("a view's regtype[] takes any large number for a type that it needs")
def test_a_regtype_array_holds_any_number(lone_node):
    with connect(lone_node.conninfo(), autocommit=True) as session:
        created = sqlstate_of(session, "CREATE VIEW v AS SELECT '{99999999}'::regtype[]::text")
    with shows_the_bug():
        assert created == "done"


@known_issue("a view's regtype[] with a number that is no type's fails later DDL at REPEATABLE READ")
def test_a_regtype_array_spoils_no_later_ddl(lone_node):
    created = ddl_under_an_old_snapshot(lone_node, "'{16385}'::regtype[]")
    with shows_the_bug():
        assert created == "done"


MIB = 1 << 20
TABLES = """CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 1000);
    CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts);
    INSERT INTO entries SELECT id, id FROM accounts; CREATE TABLE loose (id int PRIMARY KEY)"""


@pytest.fixture
def full(mount, folder, new_shard):
    disk = mount(folder / "disk", "-t", "tmpfs", "-o", "size=512m", "tmpfs")
    shard = new_shard().up(standbys=0, settings=[f"n1.data_dir={disk}/data"])
    shard.sql(TABLES)
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - 58 * MIB))
    eventually("writes are refused", lambda: shard.node("n1")["refusing_writes"])
    return shard


def takes(shard, statement):
    try:
        shard.sql(statement)
    except psycopg.errors.DiskFull:
        return False
    return True


@known_issue("a nearly full disk refuses a deletion that first writes something else")
@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE entries",
        "DELETE FROM entries WHERE id IN (SELECT id FROM entries LIMIT 10 FOR UPDATE SKIP LOCKED)",
    ],
)
def test_a_deletion_is_admitted(full, statement):
    taken = takes(full, statement)
    with shows_the_bug():
        assert taken
