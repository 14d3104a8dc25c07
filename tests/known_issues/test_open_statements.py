"""Open bugs of prepared statements and dumps."""

import subprocess

import pytest
from harness import connect
from known_issues import known_issue, shows_the_bug
from postgres import postgres_program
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


@known_issue("PostgreSQL cannot load a dump that compares a domain over an enum")
@pytest.mark.parametrize(
    "use",
    ["CREATE TABLE entries (side side REFERENCES sides)", "CREATE VIEW v AS SELECT side = 'in' FROM sides"],
    ids=["foreign key", "view"],
)
def test_a_dump_with_a_domain_over_an_enum_loads(lone_node, postgres, use):
    lone_node.sql("CREATE TYPE way AS ENUM ('in', 'out'); CREATE DOMAIN side AS way")
    lone_node.sql(f"CREATE TABLE sides (side side PRIMARY KEY); {use}")
    dump = subprocess.check_output([postgres_program("pg_dump"), "--no-owner", lone_node.conninfo()])
    load = [postgres_program("psql"), "-X", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=sqlstate", postgres]
    done = subprocess.run(load, input=dump, capture_output=True)
    assert done.returncode == 0 or done.stderr.split()[-1] in (b"42804", b"42883"), done.stderr
    with shows_the_bug():
        assert done.returncode == 0
