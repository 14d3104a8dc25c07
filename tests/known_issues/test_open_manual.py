"""Open bugs in which the product does less than one page of the manual says."""

from harness import eventually, sql
from known_issues import known_issue, shows_the_bug
from messages import Wire, query
from postgres import running_postgres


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


@known_issue("a first copy that was cut between its parts' commits needs an operator")
def test_a_first_copy_goes_on_after_some_parts_were_committed(lone_node, folder):
    shard, table = lone_node, "CREATE TABLE notes (body text)"
    shard.run("cluster", "stop", "n1")
    shard.run("cluster", "start", "n1", env={"TIDELINE_FAULTS": "subscription.parts_committed=fail@1"})
    shard.primary()
    shard.sql(table)

    def outcome():
        [(error,)] = shard.sql("SELECT last_error FROM pg_stat_subscription")
        if "only a part" in (error or ""):
            return "stopped"
        return shard.sql("SELECT count(*) FROM notes") == [(20000,)] and "copied"

    with running_postgres(folder / "publisher", "-c wal_level=logical") as publisher:
        sql(publisher, f"{table}; INSERT INTO notes SELECT repeat('x', 1000) FROM generate_series(1, 20000)")
        sql(publisher, "CREATE PUBLICATION feed FOR ALL TABLES")
        shard.sql(f"CREATE SUBSCRIPTION s CONNECTION '{publisher}' PUBLICATION feed")
        end = eventually("the copy ends or stops", outcome)
    with shows_the_bug():
        assert end == "copied"
