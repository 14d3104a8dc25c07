"""What fixes to SQL still cost, beside PostgreSQL."""

import psycopg
from harness import connect, sql
from known_issues import known_issue, shows_the_bug


def state_of(conninfo, statement):
    with connect(conninfo, autocommit=True) as session:
        try:
            session.execute(statement)
        except psycopg.Error as error:
            assert error.sqlstate
            return error.sqlstate
    return None


@known_issue(
    "so that those of 0.5.0 load, a view may show the column of USING and group by its narrower side"
)
def test_postgres_loads_a_view_that_groups_by_a_side_of_using(lone_node, postgres):
    tables = "CREATE TABLE a (id int); CREATE TABLE b (id numeric)"
    lone_node.sql(f"{tables}; CREATE VIEW v AS SELECT id FROM a JOIN b USING (id) GROUP BY a.id")
    [(definition,)] = lone_node.sql("SELECT pg_get_viewdef('v')")
    sql(postgres, tables)
    state = state_of(postgres, f"CREATE VIEW v AS {definition}")
    assert state in (None, "42803")
    with shows_the_bug():
        assert state is None
