"""What fixes to SQL still cost, beside PostgreSQL."""

import psycopg
from harness import connect
from known_issues import known_issue, shows_the_bug


def state_of(node, statement, **options):
    with connect(node.conninfo(), autocommit=True, **options) as session:
        try:
            session.execute(statement)
        except psycopg.Error as error:
            assert error.sqlstate
            return error.sqlstate
    return None


@known_issue("a view may show the wider side of USING ungrouped, and then has the narrower side's value")
def test_a_view_cannot_show_the_ungrouped_side_of_using(lone_node):
    lone_node.sql("CREATE TABLE a (id int); CREATE TABLE b (id numeric)")
    state = state_of(lone_node, "CREATE VIEW v AS SELECT b.id FROM a JOIN b USING (id) GROUP BY a.id")
    with shows_the_bug():
        assert state == "42803"


@known_issue("a role that may write nothing can put only 16 MiB a minute into temporary tables")
def test_a_role_without_grants_fills_a_large_temporary_table(lone_node):
    lone_node.sql("CREATE USER clerk PASSWORD 'secret'")
    report = "CREATE TEMP TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)"
    state = state_of(lone_node, report, user="clerk", password="secret")
    with shows_the_bug():
        assert state is None


@known_issue("a stable function does not see a table that was made since its statement began")
def test_a_stable_function_sees_a_table_that_its_statement_has_made(lone_node):
    lone_node.sql("""CREATE FUNCTION make() RETURNS text LANGUAGE plpgsql
            AS $$BEGIN CREATE TABLE made (); RETURN 'made'; END$$;
        CREATE FUNCTION is_there(name text) RETURNS bool STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT to_regclass(name) IS NOT NULL); END'""")
    rows = lone_node.sql("SELECT is_there(make())")
    with shows_the_bug():
        assert rows == [(True,)]
