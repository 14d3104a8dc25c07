"""Open bugs of the names in an index's function or a view."""

import contextlib

import psycopg
from harness import running_release
from known_issues import known_issue, shows_the_bug


@known_issue("a relation that an index's function names in a literal can be replaced")
def test_an_index_whose_function_has_a_regclass_literal_agrees_with_a_scan(lone_node):
    lone_node.sql("""CREATE TABLE named (); CREATE TABLE t AS SELECT 1 AS x;
        CREATE FUNCTION f(x int) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT 'named'::regclass::int$$;
        CREATE INDEX ON t (f(x)); DROP TABLE named; CREATE TABLE named ()""")
    with psycopg.connect(lone_node.conninfo()) as session:
        session.execute("SET enable_seqscan = off")
        found = session.execute("SELECT x FROM t WHERE f(x) = 'named'::regclass::int").fetchall()
    with shows_the_bug():
        assert found == [(1,)]


@known_issue("a view's definition does not tell a polymorphic function from a later overload")
def test_the_definition_of_a_view_keeps_its_polymorphic_function(lone_node):
    lone_node.sql("""CREATE FUNCTION f(x anyelement) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE VIEW v AS SELECT f(0); CREATE FUNCTION f(x int) RETURNS int LANGUAGE sql AS 'SELECT 2'""")
    [(definition,)] = lone_node.sql("SELECT pg_get_viewdef('v')")
    with shows_the_bug():
        assert lone_node.sql(definition) == [(1,)]


@known_issue("what EXECUTE names in the function of an index that 0.5.0 made can still be changed")
def test_an_old_index_whose_function_has_execute_agrees_with_a_scan(new_shard):
    rate = "CREATE OR REPLACE FUNCTION rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
    with running_release("0.5.0"):
        shard = new_shard().up(standbys=0)
        shard.sql(rate.format(1))
        shard.sql("""CREATE TABLE t AS SELECT 1 AS x;
            CREATE FUNCTION f(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
              $$DECLARE r int; BEGIN EXECUTE 'SELECT ra' || 'te()' INTO r; RETURN x * r; END$$;
            CREATE INDEX ON t (f(x))""")
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1")
    shard.primary()
    with contextlib.suppress(psycopg.errors.FeatureNotSupported):
        shard.sql(rate.format(2))
    with psycopg.connect(shard.conninfo()) as session:
        session.execute("SET enable_seqscan = off")
        found = session.execute("SELECT x FROM t WHERE f(x) = f(1)").fetchall()
    with shows_the_bug():
        assert found == [(1,)]
