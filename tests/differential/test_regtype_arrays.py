"""A view's regtype[] that holds a number which is no type's."""

import psycopg
import pytest
from harness import connect, sql


@pytest.mark.parametrize("literal", ["{99999999}", "{99999998,NULL,int4}"])
def test_a_regtype_array_holds_any_number(lone_node, postgres, literal):
    answers = []
    for conninfo in (postgres, lone_node.conninfo()):
        sql(conninfo, f"CREATE VIEW numbered AS SELECT '{literal}'::regtype[]::text AS types")
        answers.append(sql(conninfo, "SELECT * FROM numbered"))
        sql(conninfo, "DROP VIEW numbered")
    assert answers[0] == answers[1]


def test_a_regtype_array_spoils_no_later_ddl(lone_node):
    lone_node.sql("CREATE VIEW numbered AS SELECT '{16385}'::regtype[]::text")
    with connect(lone_node.conninfo(), autocommit=True) as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        lone_node.sql("CREATE TABLE unrelated ()")
        session.execute("CREATE TABLE another (); COMMIT")
    assert lone_node.sql("SELECT count(*) FROM another") == [(0,)]


def test_a_regtype_array_follows_a_type_or_is_refused(lone_node):
    lone_node.sql("CREATE TYPE state AS ENUM ('open'); CREATE DOMAIN code AS int")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        lone_node.sql("CREATE VIEW mixed AS SELECT '{state,16385}'::regtype[]::text")
    lone_node.sql("CREATE VIEW named AS SELECT '{state,state[],code}'::regtype[]::text")
    lone_node.sql("ALTER TYPE state RENAME TO phase")
    assert lone_node.sql("SELECT * FROM named") == [("{phase,phase[],code}",)]
