"""A shard that publishes uses positions again after a rollback, but not after a failover."""

import pytest
from harness import Payments, eventually

from tests.cluster.test_subscriptions import PAID, catch_up, subscribe

PAY = "INSERT INTO payments VALUES ({}, 1)"


def follow(subscriber, publisher):
    publisher.sql("CREATE PUBLICATION feed FOR ALL TABLES")
    subscribe(subscriber, publisher.conninfo(), Payments.TABLE)
    catch_up(subscriber.conninfo(), publisher.conninfo())


def pause(subscriber, publisher):
    catch_up(subscriber.conninfo(), publisher.conninfo())
    subscriber.sql("ALTER SUBSCRIPTION s DISABLE")
    eventually(
        "the slot is free", lambda: not publisher.sql("SELECT 1 FROM pg_replication_slots WHERE active")
    )


def write_unpublished_log(publisher, kib):
    publisher.sql(f"SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1024 * {kib}))")


def replace_slot_after_a_rollback(subscriber, publisher):
    """Payment 1 is undone. Payment 2 lies before the subscriber's position, and payment 3 after it."""
    follow(subscriber, publisher)
    publisher.run("backup", "create")
    publisher.run("restore-point", "good")
    publisher.sql(PAY.format(1))
    write_unpublished_log(publisher, 1024)
    pause(subscriber, publisher)
    roll_back_and_replace_slot(publisher)


def roll_back_and_replace_slot(publisher):
    followed = publisher.saved()
    publisher.run("rollback", "--to-name", "good", "--yes")
    publisher.primary()
    publisher.sql("SELECT pg_drop_replication_slot('s')")
    publisher.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    publisher.sql(PAY.format(2))
    while publisher.saved() <= followed:
        write_unpublished_log(publisher, 512)
    publisher.sql(PAY.format(3))


def error_once_enabled(subscriber):
    """None if it applies payment 3 instead of disabling itself."""
    subscriber.sql("ALTER SUBSCRIPTION s ENABLE")
    stopped = "SELECT last_error FROM pg_subscription, pg_stat_subscription WHERE NOT subenabled"
    went_on = "SELECT NULL FROM payments WHERE id = 3"
    return eventually("it stops or goes on", lambda: subscriber.sql(f"{stopped} UNION ALL {went_on}"))[0][0]


def test_a_slot_that_was_made_again_after_a_rollback_stops_it(lone_node, new_shard):
    publisher = new_shard("publisher").up(standbys=0)
    replace_slot_after_a_rollback(lone_node, publisher)
    assert "is not the one that was followed" in (error_once_enabled(lone_node) or "")
    assert lone_node.sql(PAID) == [(1, 1)]


@pytest.mark.parametrize("makes_slot", [True, False])
def test_so_it_does_before_the_first_start(lone_node, new_shard, makes_slot):
    publisher = new_shard("publisher").up(standbys=0)
    publisher.sql(f"{Payments.TABLE}; CREATE PUBLICATION feed FOR ALL TABLES")
    publisher.run("backup", "create")
    publisher.run("restore-point", "good")
    write_unpublished_log(publisher, 1024)
    if not makes_slot:
        publisher.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    lone_node.sql(Payments.TABLE)
    lone_node.sql(f"""CREATE SUBSCRIPTION s CONNECTION '{publisher.conninfo()}' PUBLICATION feed
        WITH (enabled = false, copy_data = false, create_slot = {makes_slot})""")
    roll_back_and_replace_slot(publisher)
    assert "is not the one that was followed" in (error_once_enabled(lone_node) or "")


def test_a_later_timeline_and_a_slot_of_it_do_not(lone_node, new_shard):
    publisher = new_shard("publisher").up(standbys=0)
    follow(lone_node, publisher)
    publisher.run("cluster", "stop", "n1")
    publisher.run("cluster", "start", "n1")
    publisher.primary()
    publisher.sql("SELECT pg_create_logical_replication_slot('next', 'pgoutput')")
    assert publisher.sql("SELECT tideline_slot_timeline('next') > tideline_slot_timeline('s')") == [(True,)]
    publisher.sql(PAY.format(1))
    pause(lone_node, publisher)
    lone_node.sql("ALTER SUBSCRIPTION s SET (slot_name = 'next'); ALTER SUBSCRIPTION s ENABLE")
    publisher.sql(PAY.format(2))
    catch_up(lone_node.conninfo(), publisher.conninfo())
    assert lone_node.sql(PAID) == [(1, 1), (2, 1)]
