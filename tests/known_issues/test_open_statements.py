"""Open bugs of prepared statements and dumps."""

from harness import connect
from known_issues import known_issue, shows_the_bug
from psycopg import pq


@known_issue("a statement that has run under a snapshot from before a migration fails in later ones")
def test_a_statement_that_ran_under_an_old_snapshot_outlasts_it(lone_node):
    lone_node.sql("CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)")
    with connect(lone_node.conninfo(), autocommit=True) as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        lone_node.sql("ALTER TABLE accounts ADD note text")
        assert session.pgconn.prepare(b"all", b"SELECT * FROM accounts").status == pq.ExecStatus.COMMAND_OK
        assert session.pgconn.exec_prepared(b"all", []).ntuples == 1
        session.execute("COMMIT")
        state = session.pgconn.exec_prepared(b"all", []).error_field(pq.DiagnosticField.SQLSTATE)
    assert state in (None, b"0A000")
    with shows_the_bug():
        assert state is None
