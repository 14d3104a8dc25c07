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
