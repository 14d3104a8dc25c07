"""A REPEATABLE READ transaction that rewrites a table must not take its newest rows for its snapshot's."""

import pytest
from peers import Peer

KEYS = [("", "ADD PRIMARY KEY (id)"), ("PRIMARY KEY", "DROP CONSTRAINT accounts_pkey")]
TYPE = ("", "ALTER balance TYPE numeric")
PAYMENT = "UPDATE accounts SET balance = balance + 50"
OVERWRITE = "UPDATE accounts SET balance = 99"


def migrate(conninfo, change, meanwhile, then):
    """The state of `then`, which follows the change in its transaction, and the rows afterwards."""
    key, alteration = change
    migration, other = Peer(conninfo), Peer(conninfo)
    other.run(
        f"DROP TABLE IF EXISTS accounts; CREATE TABLE accounts (id int {key}, balance int);"
        " INSERT INTO accounts VALUES (1, 100)"
    )
    migration.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT balance FROM accounts")
    assert other.run(meanwhile).state == "00000"
    assert migration.run(f"SAVEPOINT s; ALTER TABLE accounts {alteration}").state == "00000"
    state = migration.run(then).state
    migration.run("COMMIT")
    return state, other.run("SELECT * FROM accounts ORDER BY id").rows


@pytest.mark.parametrize("change", KEYS, ids=["add", "drop"])
def test_a_change_of_the_primary_key_loses_no_update(lone_node, postgres, change):
    for case in [
        (PAYMENT, OVERWRITE),
        (PAYMENT, f"RELEASE s; {OVERWRITE}"),
        (PAYMENT, f"SAVEPOINT t; ROLLBACK TO t; {OVERWRITE}"),
        (PAYMENT, "DELETE FROM accounts"),
        (PAYMENT, "CREATE INDEX ON accounts (balance)"),
        (PAYMENT, "ROLLBACK TO s; SELECT * FROM accounts"),
        (PAYMENT, "TRUNCATE accounts; INSERT INTO accounts VALUES (2, 0)"),
        ("DELETE FROM accounts", OVERWRITE),
        ("UPDATE accounts SET balance = balance", OVERWRITE),
        ("SELECT FROM accounts FOR UPDATE", OVERWRITE),
    ]:
        assert migrate(lone_node.conninfo(), change, *case) == migrate(postgres, change, *case), case


def test_newer_rows_are_not_shown(lone_node):
    again = "ALTER TABLE accounts ALTER id TYPE text; SELECT * FROM accounts"
    for change in (*KEYS, TYPE):
        for meanwhile in (PAYMENT, "INSERT INTO accounts VALUES (2, 0)"):
            for read in ("SELECT * FROM accounts", "COPY accounts TO STDOUT", again):
                assert migrate(lone_node.conninfo(), change, meanwhile, read)[0] == "40001", (change, read)


def test_a_cascade_removes_no_child_that_is_newer_than_the_snapshot(lone_node, postgres):
    for conninfo in (postgres, lone_node.conninfo()):
        migration, other = Peer(conninfo), Peer(conninfo)
        other.run(
            "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);"
            " CREATE TABLE entries (id int, account int REFERENCES accounts ON DELETE CASCADE)"
        )
        migration.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM entries")
        assert other.run("INSERT INTO entries VALUES (1, 1)").state == "00000"
        assert migration.run("ALTER TABLE entries ADD PRIMARY KEY (id)").state == "00000"
        assert migration.run("DELETE FROM accounts").state == "40001"
