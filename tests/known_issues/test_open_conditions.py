"""Open bugs of how often, and on which rows, a condition is evaluated."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import connect, eventually, sql
from known_issues import known_issue, shows_the_bug


@known_issue("a condition with an effect runs for other rows than in PostgreSQL")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM jobs WHERE nextval('s') + id > 0 AND queue = 7",
        "SELECT min(id), max(id) FROM jobs WHERE nextval('s') > 0",
    ],
    ids=["beside a cheaper one", "under min and max"],
)
def test_a_condition_has_its_effect_as_often(lone_node, postgres, query):
    def drawn(conninfo):
        sql(conninfo, "CREATE TABLE jobs (id int PRIMARY KEY, queue int); CREATE SEQUENCE s")
        sql(conninfo, "INSERT INTO jobs SELECT n, n FROM generate_series(1, 9) n")
        sql(conninfo, query)
        return sql(conninfo, "SELECT nextval('s')")

    ours, theirs = drawn(lone_node.conninfo()), drawn(postgres)
    with shows_the_bug():
        assert ours == theirs


@known_issue("an UPDATE that waited tests NOT EXISTS on the row's new version, which PostgreSQL does not")
def test_an_update_that_waited_keeps_what_not_exists_found(lone_node, postgres):
    def paid(conninfo):
        sql(conninfo, "CREATE TABLE payments (payee int, paid bool); INSERT INTO payments VALUES (1, false)")
        sql(conninfo, "CREATE TABLE barred (payee int); INSERT INTO barred VALUES (2)")
        pay = "UPDATE payments p SET paid = true WHERE NOT EXISTS (SELECT FROM barred WHERE payee = p.payee)"
        waiters = (
            "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query LIKE '%barred%'"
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
