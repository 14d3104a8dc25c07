"""Open bugs of prepared statements and dumps."""

from harness import connect, sql
from known_issues import known_issue, shows_the_bug
from psycopg import errors, pq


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


@known_issue("a window is bound before the select list, so a parameter in it is not typed yet")
def test_a_parameter_in_a_window_takes_the_type_of_a_later_use(lone_node, postgres):
    def state(conninfo):
        with connect(conninfo, autocommit=True) as session:
            query = b"SELECT count(*) OVER (ORDER BY concat($1)), $1::int"
            return session.pgconn.exec_params(query, [b"1"]).error_field(pq.DiagnosticField.SQLSTATE)

    ours, theirs = state(lone_node.conninfo()), state(postgres)
    assert theirs is None and ours in (None, b"42P08")
    with shows_the_bug():
        assert ours is None


@known_issue("DDL at REPEATABLE READ takes a sequence's name as its snapshot has it")
def test_a_default_under_an_old_snapshot_names_the_newest_sequence(lone_node, postgres):
    def drawn(conninfo):
        sql(conninfo, "CREATE SEQUENCE s")
        with connect(conninfo, autocommit=True) as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            sql(conninfo, "ALTER SEQUENCE s RENAME TO retired; CREATE SEQUENCE s START 100")
            try:
                session.execute("CREATE TABLE t (id bigint DEFAULT nextval('s')); COMMIT")
            except errors.SerializationFailure:
                session.execute("ROLLBACK; CREATE TABLE t (id bigint DEFAULT nextval('s'))")
        return sql(conninfo, "INSERT INTO t DEFAULT VALUES RETURNING id")

    ours, theirs = drawn(lone_node.conninfo()), drawn(postgres)
    with shows_the_bug():
        assert ours == theirs
