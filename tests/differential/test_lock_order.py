"""Locks that are added to those that a transaction holds, on both servers."""

import pytest
from peers import Peer, Statement
from test_waiting_statements import await_wait

TABLES = """
    DROP TABLE IF EXISTS entries, accounts;
    CREATE TABLE accounts (id int PRIMARY KEY, n int CONSTRAINT positive CHECK (n >= 0));
    CREATE TABLE entries (account int REFERENCES accounts);
    INSERT INTO accounts VALUES (1, 0), (2, 0)"""
UPDATE = "UPDATE accounts SET n = 1 WHERE id = 1"
LOCK = "SELECT * FROM accounts WHERE id = 1 FOR UPDATE"
SHARE_ROW = "LOCK accounts IN SHARE ROW EXCLUSIVE MODE"
EXCLUSIVE = "LOCK accounts IN EXCLUSIVE MODE"
ALTER = "ALTER TABLE accounts ADD note text"


def behind(conninfo, first, waiting, then):
    """The answers to `then`, by the holder of `first`, and to `waiting`, which came between them."""
    holder, waiter, watcher = Peer(conninfo), Peer(conninfo), Peer(conninfo)
    assert holder.run(TABLES).state == holder.run(f"BEGIN; {first}").state == "00000"
    statement = Statement(waiting)
    waiter.send(statement)
    await_wait(waiter, watcher)
    answers = holder.run(then), holder.run("COMMIT"), waiter.receive(statement)
    waiter.run("COMMIT")
    return *answers, watcher.run("SELECT * FROM accounts ORDER BY id")


def assert_alike(lone_node, postgres, cases):
    for case in cases:
        theirs = behind(postgres, *case)
        assert "40P01" not in [answer.state for answer in theirs], case
        assert behind(lone_node.conninfo(), *case) == theirs, case


def test_the_holder_of_a_table_passes_those_that_wait_for_it(lone_node, postgres):
    cases = [
        (UPDATE, f"BEGIN; {SHARE_ROW}", SHARE_ROW),
        ("LOCK accounts", f"BEGIN; {SHARE_ROW}", ALTER),
        ("LOCK accounts", "ALTER TABLE accounts VALIDATE CONSTRAINT positive", "TRUNCATE accounts CASCADE"),
        ("INSERT INTO entries VALUES (1)", f"BEGIN; {EXCLUSIVE}", EXCLUSIVE),
        (UPDATE, "CREATE INDEX ON accounts (n)", SHARE_ROW),
        (UPDATE, ALTER, EXCLUSIVE),
    ]
    assert_alike(lone_node, postgres, cases)


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "REPEATABLE READ"])
def test_a_row_is_locked_after_its_update(lone_node, postgres, isolation):
    upsert = "INSERT INTO accounts VALUES (1, 5) ON CONFLICT (id) DO"
    others = [
        "INSERT INTO entries VALUES (1)",
        "INSERT INTO accounts VALUES (1, 5)",
        f"{upsert} NOTHING",
        f"{upsert} UPDATE SET n = accounts.n + 5",
    ]
    endings = [
        "SELECT 1",
        "ROLLBACK",
        f"UPDATE accounts SET n = n + 1 WHERE id IN (SELECT id FROM ({LOCK}) a)",
    ]
    cases = [
        (f"{UPDATE}; {LOCK}", f"BEGIN ISOLATION LEVEL {isolation}; {other}", ending)
        for other in others
        for ending in endings
    ]
    assert_alike(lone_node, postgres, cases)


def test_a_statement_changes_the_own_rows_that_it_locks(lone_node, postgres):
    script = [
        TABLES,
        f"BEGIN; {UPDATE}; SAVEPOINT s",
        "UPDATE accounts a SET n = a.n + 1 FROM (SELECT * FROM accounts FOR UPDATE) b WHERE b.id = a.id",
        "SELECT * FROM accounts ORDER BY id; ROLLBACK TO s",
        "UPDATE accounts SET n = n + 2 WHERE (SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE) a) > 0",
        "SELECT * FROM accounts ORDER BY id; ROLLBACK TO s",
        f"WITH a AS ({LOCK}) INSERT INTO accounts SELECT * FROM a ON CONFLICT (id) DO UPDATE SET n = 7",
        f"SELECT * FROM accounts ORDER BY id; ROLLBACK TO s; {LOCK}; ROLLBACK TO s",
    ]
    answers = []
    for conninfo in (postgres, lone_node.conninfo()):
        holder, other = Peer(conninfo), Peer(conninfo)
        answers.append([holder.run(statement) for statement in script])
        assert other.run("SELECT FROM accounts FOR KEY SHARE NOWAIT").tag == b"SELECT 2"
        holder.run("ROLLBACK")
    assert {answer.state for answer in answers[0]} == {"00000"}
    assert answers[0] == answers[1]
