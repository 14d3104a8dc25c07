"""Open bugs of slots and publications."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import connect, eventually, sql
from known_issues import known_issue, shows_the_bug
from postgres import running_postgres

from tests.cluster.test_subscriptions import await_error, catch_up


@known_issue("tables are locked one by one, and writers in both orders keep one of them busy")
def test_an_owner_publishes_several_busy_tables(lone_node):
    [(database,)] = lone_node.sql("SELECT current_database()")
    lone_node.sql(f"CREATE USER books PASSWORD 'dummy'; GRANT CREATE ON DATABASE {database} TO books")
    for table in "abc":
        lone_node.sql(f"CREATE TABLE {table} (id int); ALTER TABLE {table} OWNER TO books")
    conninfo, done, refusal = lone_node.conninfo(), threading.Event(), None

    def write():
        """Each transaction ends only once the next has written, so some table is always busy."""
        with connect(conninfo) as session, connect(conninfo) as former:
            tables = itertools.cycle("abc")
            while not done.is_set():
                session.execute(f"INSERT INTO {next(tables)} VALUES (1)")
                former.commit()
                session, former = former, session

    with ThreadPoolExecutor(1) as writers:
        writers.submit(write)
        try:
            eventually("they write", lambda: lone_node.sql("SELECT 1 FROM a OFFSET 30"))
            with connect(conninfo, user="books", password="dummy") as owner:
                owner.execute("CREATE PUBLICATION feed FOR TABLE a, b, c")
        except psycopg.errors.LockNotAvailable as error:
            refusal = error
        finally:
            done.set()
    with shows_the_bug():
        assert not refusal


@known_issue("a subscriber that is PostgreSQL's synchronous standby waits for a commit that waits for it")
def test_a_synchronous_subscriber_passes_a_table_that_is_no_longer_published(lone_node, folder):
    tables = "CREATE TABLE totals (n int); CREATE TABLE mistake (n int)"
    options = "-c wal_level=logical -c synchronous_standby_names=s -c synchronous_commit=local"
    lone_node.sql(tables)
    with running_postgres(folder / "publisher", options) as source:
        sql(source, f"{tables}; CREATE PUBLICATION feed FOR TABLE totals")
        lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION feed")
        catch_up(lone_node.conninfo(), source)
        sql(source, "ALTER PUBLICATION feed ADD TABLE mistake")
        writer = connect(source, autocommit=True)
        writes = b"INSERT INTO mistake VALUES (1); INSERT INTO totals VALUES (1)"
        writer.pgconn.send_query(b"SET synchronous_commit = on; " + writes)
        await_error(lone_node, "is new to the subscription")
        sql(source, "ALTER PUBLICATION feed DROP TABLE mistake")
        waits = "SELECT 'waits' FROM pg_stat_subscription WHERE last_error ~ 'does not show yet'"
        question = f"SELECT 'applied' FROM totals UNION ALL {waits}"
        outcome = eventually("a decision", lambda: lone_node.sql(question))
        writer.cancel()
        writer.close()
    with shows_the_bug():
        assert outcome == [("applied",)]
