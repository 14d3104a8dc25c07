"""Open bugs of prepared statements."""

from harness import connect
from known_issues import known_issue, shows_the_bug
from psycopg import pq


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
