"""Open bugs of how often, and on which rows, a condition is evaluated."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import connect, eventually, sql
from known_issues import known_issue, shows_the_bug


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
