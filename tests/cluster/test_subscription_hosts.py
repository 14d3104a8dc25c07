"""A subscriber's questions about the publisher's tables go to a node that is as far as the stream."""

import pytest
from harness import connect, eventually, sql
from postgres import running_postgres
from psycopg.conninfo import conninfo_to_dict
from relay import Relay

from tests.cluster.test_subscription_rollbacks import write_unpublished_log
from tests.cluster.test_subscriptions import await_error, catch_up

TABLES = "CREATE TABLE totals (n int); CREATE TABLE payments (id int)"
PUBLISHED = "CREATE PUBLICATION feed FOR TABLE totals; CREATE USER mover SUPERUSER PASSWORD 'dummy'"


@pytest.fixture
def nodes(lone_node, new_shard):
    """The second stands for a standby that is cut off, and so hears of no later change."""
    lone_node.sql(TABLES)
    both = [new_shard(name).up(standbys=0) for name in ("fresh", "stale")]
    for shard in both:
        shard.sql(f"{TABLES}; {PUBLISHED}")
    return both


def address_of(shard):
    named = conninfo_to_dict(shard.conninfo())
    return named["host"], int(named["port"])


def follow(subscriber, publisher, *addresses):
    hosts, ports = (",".join(map(str, part)) for part in zip(*addresses, strict=True))
    conninfo = f"host={hosts} port={ports} user=mover password=dummy dbname=ledger"
    subscriber.sql(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo}' PUBLICATION feed WITH (disable_on_error)")
    catch_up(subscriber.conninfo(), publisher.conninfo())


def error_at_a_new_table(subscriber, publisher):
    """None if it applies half of the commit instead."""
    publisher.sql("ALTER PUBLICATION feed ADD TABLE payments")
    publisher.sql("INSERT INTO payments VALUES (1); INSERT INTO totals VALUES (1)")
    stopped = "SELECT last_error FROM pg_subscription, pg_stat_subscription WHERE NOT subenabled"
    question = f"SELECT NULL FROM totals UNION ALL {stopped}"
    return eventually("it stops or goes on", lambda: subscriber.sql(question))[0][0]


def test_an_earlier_host_is_not_asked(lone_node, nodes):
    fresh, stale = nodes
    addresses = address_of(stale), address_of(fresh)
    while stale.saved() <= fresh.saved() + 2**19:  # So that its position does not give it away.
        write_unpublished_log(stale, 1024)
    stale.run("cluster", "stop", "n1")
    follow(lone_node, fresh, *addresses)
    stale.run("cluster", "start", "n1")
    stale.primary()
    assert error_at_a_new_table(lone_node, fresh)


def test_nor_is_a_node_that_lags_behind_the_same_address(lone_node, nodes):
    fresh, stale = nodes
    write_unpublished_log(fresh, 1024)
    with Relay(*address_of(fresh)) as balancer:
        follow(lone_node, fresh, ("127.0.0.1", balancer.port))
        balancer.target = address_of(stale)
        assert error_at_a_new_table(lone_node, fresh)


@pytest.mark.parametrize("by", ["the payment", "another transaction"])
def test_a_table_is_not_skipped_while_postgresql_hides_its_publication(lone_node, folder, by):
    options = "-c wal_level=logical -c synchronous_standby_names=absent -c synchronous_commit=local"
    pay = "INSERT INTO payments VALUES (1); INSERT INTO totals VALUES (1)"
    publish = {
        "the payment": f"ALTER TABLE ledger ATTACH PARTITION payments DEFAULT; {pay}",
        "another transaction": "ALTER PUBLICATION feed ADD TABLE payments",
    }[by]
    waits = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    lone_node.sql(TABLES)
    with running_postgres(folder / "publisher", options) as source:
        sql(source, f"{TABLES}; {PUBLISHED}; CREATE TABLE ledger (id int) PARTITION BY LIST (id)")
        sql(source, "ALTER PUBLICATION feed ADD TABLE ledger")
        lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION feed")
        catch_up(lone_node.conninfo(), source)
        hidden = connect(source, autocommit=True)
        statements = f"SET synchronous_commit = on; {publish}"
        hidden.pgconn.send_query(statements.encode())
        eventually("its commit waits", lambda: sql(source, waits))
        if by == "another transaction":
            sql(source, pay)
        stopped = "SELECT 'stopped' FROM pg_stat_subscription WHERE last_error ~ 'does not show yet'"
        question = f"SELECT 'applied half' FROM totals UNION ALL {stopped}"
        assert eventually("it stops or goes on", lambda: lone_node.sql(question)) == [("stopped",)]
        hidden.cancel()
        await_error(lone_node, "is new to the subscription")
        hidden.close()
    assert lone_node.sql("TABLE totals") == []


def test_nor_while_it_hides_a_move_of_its_parent_into_a_published_schema(lone_node, folder):
    options = "-c wal_level=logical -c synchronous_standby_names=absent -c synchronous_commit=local"
    tables = """CREATE SCHEMA fed; CREATE TABLE fed.totals (n int);
        CREATE TABLE ledger (id int) PARTITION BY LIST (id);
        CREATE TABLE payments PARTITION OF ledger DEFAULT"""
    lone_node.sql(tables)
    with running_postgres(folder / "publisher", options) as source:
        sql(source, f"{tables}; CREATE PUBLICATION feed FOR TABLES IN SCHEMA fed")
        lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source}' PUBLICATION feed")
        catch_up(lone_node.conninfo(), source)
        payer, hidden = connect(source, autocommit=True), connect(source, autocommit=True)
        # After this, its inserts need no lock on the parent.
        payer.execute("BEGIN; INSERT INTO payments VALUES (0); ROLLBACK")
        hidden.pgconn.send_query(b"SET synchronous_commit = on; ALTER TABLE ledger SET SCHEMA fed")
        waits = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        eventually("its commit waits", lambda: sql(source, waits))
        payer.execute("INSERT INTO payments VALUES (1); INSERT INTO fed.totals VALUES (1)")
        stopped = "SELECT 'stopped' FROM pg_stat_subscription WHERE last_error ~ 'does not show yet'"
        question = f"SELECT 'applied half' FROM fed.totals UNION ALL {stopped}"
        outcome = eventually("it stops or goes on", lambda: lone_node.sql(question))
        hidden.cancel()
        for session in (payer, hidden):
            session.close()
    assert outcome == [("stopped",)]


def test_a_list_of_addresses_may_have_a_gap_for_a_socket(lone_node, folder):
    lone_node.sql(TABLES)
    with running_postgres(folder / "publisher", "-c wal_level=logical") as source:
        sql(source, f"{TABLES}; {PUBLISHED}; INSERT INTO totals VALUES (1)")
        hosts = f"host={folder}/publisher,localhost hostaddr=,127.0.0.1"
        lone_node.sql(f"CREATE SUBSCRIPTION s CONNECTION '{source} {hosts}' PUBLICATION feed")
        question = "SELECT 'copied' FROM totals UNION ALL SELECT last_error FROM pg_stat_subscription"
        question += " WHERE last_error ~ 'hostaddr'"
        assert eventually("it copies or stops", lambda: lone_node.sql(question)) == [("copied",)]
