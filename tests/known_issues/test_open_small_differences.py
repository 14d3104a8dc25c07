"""Open differences from PostgreSQL in codes and listings."""

import psycopg
import pytest
from harness import connect
from known_issues import known_issue, shows_the_bug


@known_issue("a lock of rows takes the table's lock as a write does")
def test_pg_locks_shows_the_mode_of_for_update(lone_node):
    lone_node.sql("CREATE TABLE accounts AS SELECT 1 AS id")
    with connect(lone_node.conninfo()) as session:
        session.execute("SELECT * FROM accounts FOR UPDATE")
        modes = session.execute("SELECT mode FROM pg_locks WHERE relation = 'accounts'::regclass").fetchall()
    assert modes
    with shows_the_bug():
        assert modes == [("RowShareLock",)]


@known_issue("a type's name is taken for a function only with one argument")
def test_a_type_called_with_a_precision_is_refused_as_unsupported(lone_node):
    with connect(lone_node.conninfo()) as session, pytest.raises(psycopg.Error) as refused:
        session.execute("SELECT timestamptz(now(), 3)")
    assert refused.value.sqlstate in ("42883", "0A000")
    with shows_the_bug():
        assert refused.value.sqlstate == "0A000"
