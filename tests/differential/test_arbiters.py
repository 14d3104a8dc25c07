"""ON CONFLICT chooses a partial index by the values of its parameters."""

from harness import connect


def test_a_parameter_may_imply_the_predicate(lone_node, postgres):
    def answers(conninfo):
        with connect(conninfo, autocommit=True) as session:
            session.execute("CREATE TABLE holds (key text, state text)")
            session.execute("CREATE UNIQUE INDEX ON holds (key) WHERE state = 'open'")
            hold = b"INSERT INTO holds VALUES ('k', 'open') ON CONFLICT (key) WHERE state = $1 DO NOTHING"
            session.pgconn.prepare(b"hold", hold)
            results = [
                session.pgconn.exec_prepared(b"hold", [state]) for state in (b"open", b"paid", None, b"open")
            ]
            return [(result.command_status or b"", result.error_field(ord("C"))) for result in results]

    refused = (b"", b"42P10")
    expected = [(b"INSERT 0 1", None), refused, refused, (b"INSERT 0 0", None)]
    assert answers(lone_node.conninfo()) == answers(postgres) == expected
