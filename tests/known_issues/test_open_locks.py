"""Open bugs of table locks and row locks."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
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
            sql(conninfo, "SET lock_timeout = '60s'; SELECT FROM accounts")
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
