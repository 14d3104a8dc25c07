"""Open bugs of slots and publications."""

import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
from consumers import OPTIONS, read_transaction, replication
from harness import connect, eventually, running_release
from known_issues import known_issue, shows_the_bug

from tests.cluster.test_slots import PUBLISHED, create_slot, first_transaction, pay
from tests.cluster.test_subscription_rollbacks import error_once_enabled, replace_slot_after_a_rollback


@known_issue("the protocol has no answer to a confirmation, so a crash may lose one")
def test_a_confirmed_commit_does_not_come_again(lone_node):
    lone_node.sql(PUBLISHED)
    create_slot(lone_node)
    pay(lone_node, 1)
    paid_at = lone_node.saved()
    with replication(lone_node.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        read_transaction(cursor)
        lone_node.signal("n1", signal.SIGSTOP)
        cursor.send_feedback(flush_lsn=paid_at, force=True)
        lone_node.kill("n1")
    lone_node.run("cluster", "up")
    pay(lone_node, 2)
    ids = first_transaction(lone_node.conninfo())
    with shows_the_bug():
        assert ids == [2]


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


@known_issue("0.5.0 does not tell a subscriber on which timeline a slot was made")
def test_a_slot_that_the_last_release_made_again_stops_its_subscriber(lone_node, new_shard):
    with running_release("0.5.0"):
        replace_slot_after_a_rollback(lone_node, new_shard("publisher").up(standbys=0))
    error = error_once_enabled(lone_node)
    with shows_the_bug():
        assert error
