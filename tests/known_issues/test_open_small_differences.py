"""Open differences from PostgreSQL in which rare forms are accepted."""

import psycopg
import pytest
from harness import sql
from known_issues import known_issue, shows_the_bug


@known_issue("a few rare forms are accepted, or refused, otherwise than in PostgreSQL")
@pytest.mark.parametrize(
    "statement",
    [
        "SELECT generate_series(1, 3) > 1 AND true",
        'CREATE FUNCTION "numeric"(text, text) RETURNS int LANGUAGE sql AS $$SELECT 5$$; SELECT "numeric"(1)',
        "CREATE TABLE t (n int); CREATE INDEX ON t (n(t))",
    ],
)
def test_a_rare_form_ends_as_in_postgresql_or_as_unsupported(lone_node, postgres, statement):
    def outcome(conninfo):
        try:
            sql(conninfo, statement)
        except psycopg.Error as error:
            return error.sqlstate
        return "00000"

    theirs, ours = outcome(postgres), outcome(lone_node.conninfo())
    with shows_the_bug():
        assert ours in (theirs, "0A000")
