"""Open differences from PostgreSQL in schema changes."""

import psycopg
from harness import connect
from known_issues import known_issue, shows_the_bug


def state_of(conninfo, tables, statement):
    with connect(conninfo, autocommit=True) as session:
        session.execute(tables)
        try:
            session.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
    return "00000"


def compare(lone_node, postgres, tables, statement, states):
    ours, theirs = (state_of(conninfo, tables, statement) for conninfo in (lone_node.conninfo(), postgres))
    assert {ours, theirs} <= states
    with shows_the_bug():
        assert ours == theirs


@known_issue("a change of type that breaks two things names another than PostgreSQL does")
def test_a_change_of_type_names_the_same_fault(lone_node, postgres):
    tables = """
        CREATE TABLE rates (rate numeric PRIMARY KEY);
        CREATE TABLE fees (rate numeric REFERENCES rates); ALTER TABLE fees ADD CHECK (rate < 1.5)"""
    compare(lone_node, postgres, tables, "ALTER TABLE fees ALTER rate TYPE text", {"42883", "42804"})


@known_issue("a foreign key keeps its turn when its column changes type, where PostgreSQL moves it last")
def test_a_key_acts_last_after_a_change_of_type(lone_node, postgres):
    tables = """
        CREATE TABLE accounts (id int PRIMARY KEY);
        CREATE TABLE transfers (payer int REFERENCES accounts,
            payee int REFERENCES accounts ON DELETE CASCADE);
        INSERT INTO accounts VALUES (1); INSERT INTO transfers VALUES (1, 1);
        ALTER TABLE transfers ALTER payer TYPE bigint"""
    compare(lone_node, postgres, tables, "DELETE FROM accounts", {"00000", "23503"})


@known_issue("DDL runs beside deferred keys that have nothing to check, where PostgreSQL refuses it")
def test_ddl_is_refused_after_a_null_in_a_deferred_key(lone_node, postgres):
    tables = "CREATE TABLE entries (id int PRIMARY KEY, reverses int REFERENCES entries INITIALLY DEFERRED)"
    change = "INSERT INTO entries VALUES (1, NULL); ALTER TABLE entries ADD note text"
    compare(lone_node, postgres, tables, change, {"00000", "55006"})
