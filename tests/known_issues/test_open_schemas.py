"""Open bugs of keys, routines and what an earlier release stored."""

import psycopg
import pytest
from harness import connect, running_release
from known_issues import known_issue, shows_the_bug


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


def upgraded(new_shard, schema):
    with running_release("0.5.0"):
        shard = new_shard().up(standbys=0)
        shard.sql(schema)
        shard.run("cluster", "down")
    shard.run("cluster", "up")
    return shard


@known_issue("an index keeps the entries of 0.5.0, though its expression now gives others")
@pytest.mark.parametrize("key", [r"regexp_replace(x, '\d{06}', '*')", "trimmed(x)", "third(amount)"])
def test_a_unique_index_of_the_last_release_still_holds(new_shard, key):
    insert = "INSERT INTO t VALUES ('123456 ivanov', 100)"
    schema = rf"""CREATE TABLE t (x text, amount numeric);
        CREATE FUNCTION trimmed(x text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT btrim(x, E' \v')$$;
        CREATE FUNCTION third(x numeric) RETURNS numeric IMMUTABLE LANGUAGE plpgsql AS 'DECLARE r record;
            BEGIN SELECT x::numeric(10,2) AS v INTO r; r.v := r.v / 3; RETURN r.v; END';
        CREATE UNIQUE INDEX ON t ({key}); {insert}"""
    shard = upgraded(new_shard, schema)
    states = [state_of(shard, f"BEGIN; {text}; ROLLBACK") for text in (insert, "DELETE FROM t")]
    shard.sql("REINDEX TABLE t")
    assert state_of(shard, insert) == "23505"
    with shows_the_bug():
        assert states == ["23505", None]


@known_issue("a stored default argument is not recognised if its literal needs a cast")
@pytest.mark.parametrize("kind", ["bigint", "numeric"])
def test_a_check_does_not_keep_an_old_default_argument(lone_node, kind):
    def function(most):
        return f"""CREATE OR REPLACE FUNCTION allowed(x int, most {kind} DEFAULT {most}) RETURNS bool
            IMMUTABLE LANGUAGE sql AS 'SELECT x <= most';"""

    lone_node.sql(function(1000) + "CREATE TABLE t (amount int CHECK (allowed(amount)))")
    state = state_of(lone_node, function(10)) or state_of(lone_node, "INSERT INTO t VALUES (500)")
    with shows_the_bug():
        assert state in ("0A000", "23514")


@known_issue("a view, a check or an index of 0.5.0 is refused after the upgrade")
@pytest.mark.parametrize(
    ("schema", "use"),
    [
        (
            """CREATE TABLE a (id int); CREATE TABLE b (id bigint);
            CREATE VIEW v AS SELECT id, count(*) FROM a JOIN b USING (id) GROUP BY a.id""",
            "SELECT * FROM v",
        ),
        ("CREATE TABLE t (x text CHECK (x !~ 'a{1, 2}'))", "INSERT INTO t VALUES ('b')"),
        (
            """CREATE FUNCTION day_in(x text) RETURNS date IMMUTABLE LANGUAGE plpgsql
                AS 'BEGIN RETURN x::date; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
            CREATE TABLE t (x text); CREATE INDEX ON t (day_in(x))""",
            "INSERT INTO t VALUES ('2020-01-01')",
        ),
    ],
    ids=["view", "check", "index"],
)
def test_what_the_last_release_stored_still_works(new_shard, schema, use):
    state = state_of(upgraded(new_shard, f"{schema}; {use}"), use)
    with shows_the_bug():
        assert state is None


@known_issue("a parameter in a DECLARE of an index's function is taken for the table of that name")
def test_a_table_named_like_a_parameter_may_gain_a_column(lone_node):
    lone_node.sql("""CREATE TABLE account (id int); CREATE TABLE payments (payee text);
        CREATE FUNCTION plain(account text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS 'DECLARE v text := lower(account); BEGIN RETURN v; END';
        CREATE INDEX ON payments (plain(payee))""")
    state = state_of(lone_node, "ALTER TABLE account ADD COLUMN note text")
    with shows_the_bug():
        assert state is None


@known_issue("no handler catches bad input that is reported as unsupported")
def test_a_handler_catches_a_malformed_array(lone_node):
    block = "DO $$BEGIN PERFORM '{{1},2}'::int[]; EXCEPTION WHEN OTHERS THEN NULL; END$$"
    state = state_of(lone_node, block)
    with shows_the_bug():
        assert state is None


@known_issue("a record's field that was filled from a variable loses its domain")
def test_a_field_keeps_the_domain_of_a_variable(lone_node):
    lone_node.sql("CREATE DOMAIN positive AS numeric CHECK (VALUE > 0)")
    block = "DO 'DECLARE r record; v positive := 1; BEGIN SELECT v AS x INTO r; r.x := -1; END'"
    state = state_of(lone_node, block)
    with shows_the_bug():
        assert state == "23514"


@known_issue("of two equal grouping keys, other expressions read the first in GROUP BY")
def test_having_reads_the_first_of_two_equal_outputs(lone_node):
    rows = lone_node.sql("""SELECT a AS x, a AS y FROM generate_series(1, 1) a
        GROUP BY GROUPING SETS (y, x) HAVING a IS NOT NULL""")
    with shows_the_bug():
        assert rows == [(1, None)]
