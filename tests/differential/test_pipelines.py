"""A simple Query that arrives while a pipeline awaits its Sync."""

from harness import sql
from messages import SYNC, Wire, one_shot, parse, query

PAY = "INSERT INTO payments VALUES (1)"
OPENED = one_shot(PAY) + query(PAY)
CONVERSATIONS = [
    [OPENED, query(PAY), query("SELECT 1 / 0")],
    [OPENED, one_shot(PAY) + SYNC],
    [OPENED, one_shot("SELECT amount / 0 FROM payments") + SYNC],
    [OPENED, query("COMMIT")],
    [OPENED, query("ROLLBACK")],
    [OPENED, query("BEGIN"), query(PAY), query("COMMIT")],
    [OPENED, query("SAVEPOINT s")],
    [OPENED, query(f"{PAY}; {PAY}")],
    [OPENED, query("CREATE INDEX CONCURRENTLY ON payments (amount)")],
    [one_shot(PAY) + query(""), query("ROLLBACK")],
    [one_shot("SELECT 1") + query(PAY), query("COMMIT")],
    [one_shot("BEGIN") + one_shot(PAY) + one_shot("COMMIT") + query(PAY)],
    [parse("", PAY) + query(PAY)],
]


def test_a_query_joins_the_pipeline(lone_node, postgres):
    def replies_and_commits(conninfo, conversation):
        sql(conninfo, "DROP TABLE IF EXISTS payments; CREATE TABLE payments (amount int)")
        with Wire(conninfo) as wire:
            return [(wire.ask(step), sql(conninfo, "SELECT count(*) FROM payments")) for step in conversation]

    for steps in CONVERSATIONS:
        assert replies_and_commits(lone_node.conninfo(), steps) == replies_and_commits(postgres, steps), steps


def test_the_sync_commits_it(lone_node):
    """PostgreSQL 18.6 reports no transaction here too, but leaves the commit to the next request."""
    lone_node.sql("CREATE TABLE payments (amount int)")
    with Wire(lone_node.conninfo()) as wire:
        assert wire.ask(OPENED)[-1] == ("Z", "T")
        assert wire.ask(SYNC) == [("Z", "I")]
        assert lone_node.sql("SELECT count(*) FROM payments") == [(2,)]


def test_it_is_idle_in_a_transaction_meanwhile(lone_node):
    with Wire(lone_node.conninfo()) as wire:
        wire.ask(one_shot("SET idle_in_transaction_session_timeout = 50") + query("SELECT 1"))
        assert wire.read() == [("E", "25P03")]
