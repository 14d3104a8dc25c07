"""Open bugs of rows and transactions."""

import psycopg
from harness import sql
from known_issues import known_issue, shows_the_bug


@known_issue("at REPEATABLE READ, inserting a key that was removed since the snapshot gives 40001")
def test_a_key_that_was_removed_since_the_snapshot_can_be_inserted(lone_node):
    sql(lone_node.conninfo(), "CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)")
    with psycopg.connect(lone_node.conninfo(), autocommit=True) as old:
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert old.execute("SELECT id FROM holds").fetchall() == [(1,)]
        sql(lone_node.conninfo(), "DELETE FROM holds")
        try:
            outcome = old.execute("INSERT INTO holds VALUES (1)").statusmessage
        except psycopg.errors.SerializationFailure as error:
            outcome = error.sqlstate
        with shows_the_bug():
            assert outcome == "INSERT 0 1"


@known_issue(
    "FOR UPDATE of over 262,144 rows that the transaction has updated holds up children of other rows"
)
def test_many_rows_locked_after_their_update_leave_other_parents_free(lone_node):
    sql(
        lone_node.conninfo(),
        "CREATE TABLE parents (id int PRIMARY KEY, n int); CREATE TABLE children (id int REFERENCES parents);"
        " INSERT INTO parents SELECT generate_series(0, 270000)",
    )
    with psycopg.connect(lone_node.conninfo()) as bulk, psycopg.connect(lone_node.conninfo()) as other:
        bulk.execute("UPDATE parents SET n = 1 WHERE id > 0")
        bulk.execute("SELECT count(*) FROM (SELECT FROM parents WHERE id > 0 FOR UPDATE) locked")
        other.execute("SET lock_timeout = '100ms'")
        try:
            outcome = other.execute("INSERT INTO children VALUES (0)").statusmessage
        except psycopg.errors.LockNotAvailable as error:
            outcome = error.sqlstate
        with shows_the_bug():
            assert outcome == "INSERT 0 1"
