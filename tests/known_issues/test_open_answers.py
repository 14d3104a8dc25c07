"""Small differences from PostgreSQL that are still open."""

import psycopg
from harness import connect
from known_issues import known_issue, shows_the_bug


def state_of(conninfo, set_up, statement):
    with connect(conninfo, autocommit=True) as session:
        session.execute(set_up)
        try:
            return session.execute(statement).statusmessage
        except psycopg.Error as error:
            return error.sqlstate


@known_issue("a literal is rounded before it is compared with a row")
def test_a_literal_is_not_rounded_before_it_is_compared_with_a_row(lone_node):
    set_up = "CREATE TYPE leg AS (amount numeric(10,2)); CREATE TABLE holds AS SELECT ROW(1.01)::leg AS leg"
    state = state_of(lone_node.conninfo(), set_up, "DELETE FROM holds WHERE leg = '(1.005)'")
    with shows_the_bug():
        assert state in ("DELETE 0", "0A000")


@known_issue("a deferred key bars a new trigger on a partitioned table")
def test_a_partitioned_table_takes_a_trigger_while_a_key_is_deferred(lone_node):
    set_up = """CREATE TABLE p (id int PRIMARY KEY); INSERT INTO p VALUES (1);
        CREATE TABLE c (p int REFERENCES p INITIALLY DEFERRED) PARTITION BY LIST (p);
        CREATE TABLE c1 PARTITION OF c DEFAULT;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"""
    migration = "INSERT INTO c VALUES (1); CREATE TRIGGER t BEFORE UPDATE ON c EXECUTE FUNCTION f()"
    state = state_of(lone_node.conninfo(), set_up, migration)
    with shows_the_bug():
        assert state == "INSERT 0 1"
