"""A statement inside another neither escapes a key nor ends the transaction."""

import psycopg
from harness import connect


def state_of(shard, text):
    """The SQLSTATE of its error, or None."""
    with connect(shard.conninfo(), autocommit=True) as session:
        try:
            session.execute(text)
        except psycopg.Error as error:
            if error.sqlstate is None:
                raise
            return error.sqlstate
    return None


def test_a_deferred_key_checks_what_a_trigger_wrote_last(lone_node):
    lone_node.sql("""CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
        CREATE TABLE entries (id int PRIMARY KEY, account int REFERENCES accounts INITIALLY DEFERRED, n int);
        CREATE FUNCTION balanced() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER balanced AFTER INSERT ON entries INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION balanced();
        CREATE FUNCTION rebook() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN UPDATE entries SET account = 999 WHERE id = NEW.id - 1; RETURN NEW; END';
        CREATE TRIGGER rebook BEFORE UPDATE OF n ON entries FOR EACH ROW EXECUTE FUNCTION rebook()""")
    state = state_of(lone_node, "INSERT INTO entries VALUES (1, 1), (2, 1); UPDATE entries SET n = 1")
    orphans = lone_node.sql("SELECT id FROM entries WHERE account = 999")
    assert (state, orphans) == ("23503", [])


def test_a_procedure_in_sql_is_atomic(lone_node):
    lone_node.sql("""CREATE TABLE entries (amount int);
        CREATE PROCEDURE pay() LANGUAGE sql AS $$INSERT INTO entries VALUES (-5);
            DO 'BEGIN ROLLBACK; END'; INSERT INTO entries VALUES (5)$$""")
    assert state_of(lone_node, "CALL pay()") == "2D000"
    total = lone_node.sql("SELECT coalesce(sum(amount), 0) FROM entries")
    assert total == [(0,)]
