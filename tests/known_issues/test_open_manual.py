"""Open bugs in which the product does less than one page of the manual says."""

from known_issues import known_issue, shows_the_bug
from messages import Wire, query


@known_issue("a qualified name gets 40001 for a newer namesake on the search path")
def test_a_qualified_name_ignores_a_newer_namesake(lone_node):
    lone_node.sql("CREATE SCHEMA books; CREATE SEQUENCE books.ids")
    with Wire(lone_node.conninfo()) as session:
        session.ask(query("SET search_path = public, books"))
        assert "E" not in dict(session.ask(query("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE pg_roles")))
        lone_node.sql("CREATE SEQUENCE public.ids")
        replies = dict(session.ask(query("SELECT nextval('books.ids')")))
    with shows_the_bug():
        assert "E" not in replies
