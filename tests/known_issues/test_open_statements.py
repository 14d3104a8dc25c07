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


@known_issue("a parameter without a type that goes to a domain and to a plain column is rounded for both")
def test_a_parameter_for_two_types_is_refused_or_kept_exact(lone_node):
    lone_node.sql("CREATE DOMAIN cents AS numeric(12, 2)")
    lone_node.sql("CREATE TABLE fees (booked cents, exact numeric)")
    with connect(lone_node.conninfo(), autocommit=True) as session:
        result = session.pgconn.exec_params(b"INSERT INTO fees VALUES ($1, $1) RETURNING exact", [b"1.239"])
        outcome = result.error_field(pq.DiagnosticField.SQLSTATE) or result.get_value(0, 0)
    assert outcome in (b"42P08", b"1.239", b"1.24")
    with shows_the_bug():
        assert outcome != b"1.24"
