"""Neither end of a stream falls silent while it works through one commit."""

from consumers import OPTIONS, next_message, replication
from harness import eventually, sql
from postgres import running_postgres

from tests.cluster.test_applied_changes import add_trigger
from tests.cluster.test_slots import create_slot
from tests.cluster.test_subscription_set_ups import PLAIN, subscribe


def test_a_subscription_reports_while_it_applies_slow_rows(lone_node, folder):
    with running_postgres(folder / "publisher", "-c wal_level=logical -c wal_sender_timeout=2s") as source:
        subscribe(lone_node, source, PLAIN, "TABLE t", "WITH (copy_data = false)")
        add_trigger(lone_node, "BEFORE INSERT", "PERFORM pg_sleep(0.025) WHERE NEW.id <= 260; RETURN NEW")
        sql(source, "INSERT INTO t SELECT generate_series(1, 2000)")
        eventually("the commit is applied", lambda: lone_node.sql("SELECT count(*) FROM t") == [(2000,)])


def test_a_consumer_is_attended_to_while_its_filter_leaves_rows_out(lone_node):
    slow = "md5(repeat(id::text, 200000)) = ''"  # For all rows, it takes far longer than this test waits.
    lone_node.sql(f"{PLAIN}; CREATE PUBLICATION feed FOR TABLE t WHERE (id = 1 OR {slow})")
    create_slot(lone_node)
    lone_node.sql("INSERT INTO t SELECT generate_series(1, 300000)")
    with replication(lone_node.conninfo()) as cursor:
        cursor.start_replication("s", options=OPTIONS)
        eventually("the first row", lambda: (got := next_message(cursor)) and got.payload[:1] == b"I")
    eventually("it is heard", lambda: lone_node.sql("SELECT 1 FROM pg_replication_slots WHERE NOT active"))
