"""Open bugs of rows and transactions."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import connect, eventually, sql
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


@known_issue("a write that waited for a row gives its label the name from before the wait")
def test_a_write_that_waited_sees_a_renamed_label(lone_node):
    conninfo = lone_node.conninfo()
    sql(conninfo, "CREATE TYPE state AS ENUM ('held'); CREATE TABLE payments (state state, note text)")
    sql(conninfo, "INSERT INTO payments VALUES ('held')")
    waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
    with ThreadPoolExecutor() as pool, connect(conninfo) as holder:
        holder.execute("UPDATE payments SET note = ''; ALTER TYPE state RENAME VALUE 'held' TO 'frozen'")
        noted = pool.submit(sql, conninfo, "UPDATE payments SET note = state::text RETURNING note")
        eventually("the write waits", lambda: sql(conninfo, waiters) == [(1,)])
        holder.commit()
        assert noted.result() in ([("held",)], [("frozen",)])
    with shows_the_bug():
        assert noted.result() == [("frozen",)]


@known_issue("at REPEATABLE READ, a renamed label is copied as text under its old name")
def test_an_old_snapshot_copies_a_label_under_its_new_name(lone_node, postgres):
    def copied(conninfo):
        sql(conninfo, "CREATE TYPE state AS ENUM ('held'); CREATE TABLE payments (state state)")
        sql(conninfo, "INSERT INTO payments VALUES ('held'); CREATE TABLE notes (note text)")
        with connect(conninfo, autocommit=True) as old:
            old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            sql(conninfo, "ALTER TYPE state RENAME VALUE 'held' TO 'frozen'")
            return old.execute("INSERT INTO notes SELECT state::text FROM payments RETURNING note").fetchall()

    ours, theirs = copied(lone_node.conninfo()), copied(postgres)
    with shows_the_bug():
        assert ours == theirs


@known_issue("a correlated subquery under ORDER BY and OFFSET draws other values than in PostgreSQL")
def test_a_subquery_draws_from_a_sequence_in_postgresqls_order(lone_node, postgres):
    def drawn(conninfo):
        sql(conninfo, "CREATE SEQUENCE s; CREATE TABLE t (n int); INSERT INTO t VALUES (3), (1), (2)")
        return sql(conninfo, "SELECT n, (SELECT nextval('s') + 0 * n) FROM t ORDER BY n OFFSET 1")

    ours, theirs = drawn(lone_node.conninfo()), drawn(postgres)
    with shows_the_bug():
        assert ours == theirs
