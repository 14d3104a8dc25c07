"""Open bugs of how often, and on which rows, a condition is evaluated."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import connect, eventually, sql
from known_issues import known_issue, shows_the_bug


@known_issue("a condition with an effect runs for other rows than in PostgreSQL")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM jobs JOIN items ON job = id WHERE nextval('s') + id > 0",
        "SELECT id FROM (SELECT * FROM jobs WHERE nextval('s') + id > 0) j WHERE due < clock_timestamp()",
    ],
    ids=["in a join", "beneath a volatile one"],
)
def test_a_condition_has_its_effect_as_often(lone_node, postgres, query):
    def drawn(conninfo):
        sql(conninfo, "CREATE TABLE jobs (id int PRIMARY KEY, due timestamptz); CREATE SEQUENCE s")
        sql(conninfo, "INSERT INTO jobs SELECT generate_series(1, 9); CREATE TABLE items (job int)")
        sql(conninfo, "INSERT INTO items SELECT id FROM jobs, generate_series(1, 3)")
        sql(conninfo, query)
        return sql(conninfo, "SELECT nextval('s')")

    ours, theirs = drawn(lone_node.conninfo()), drawn(postgres)
    with shows_the_bug():
        assert ours == theirs


@known_issue("an UPDATE that waited runs its subquery again, which PostgreSQL's join does not")
@pytest.mark.parametrize(
    ("test", "listed"), [("NOT EXISTS", "(2)"), ("EXISTS", "(1), (2)")], ids=["not exists", "exists"]
)
def test_an_update_that_waited_keeps_what_its_subquery_found(lone_node, postgres, test, listed):
    def paid(conninfo):
        sql(conninfo, "CREATE TABLE payments (payee int, paid bool); INSERT INTO payments VALUES (1, false)")
        sql(conninfo, f"CREATE TABLE listed (payee int); INSERT INTO listed VALUES {listed}")
        pay = f"UPDATE payments p SET paid = true WHERE {test} (SELECT FROM listed WHERE payee = p.payee)"
        waiters = (
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%listed%'"
        )
        with ThreadPoolExecutor() as pool, connect(conninfo) as holder:
            holder.execute("UPDATE payments SET payee = 2")
            paying = pool.submit(sql, conninfo, pay)
            eventually("the write waits", lambda: sql(conninfo, waiters) == [(1,)])
            holder.commit()
            paying.result()
        return sql(conninfo, "SELECT paid FROM payments")

    ours, theirs = paid(lone_node.conninfo()), paid(postgres)
    with shows_the_bug():
        assert ours == theirs
