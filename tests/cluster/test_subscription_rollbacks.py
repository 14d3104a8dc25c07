"""A shard that publishes uses positions again after a rollback or a loss, but not after a failover."""

import contextlib
import re

import psycopg
import pytest
from harness import STEADY, Payments, eventually, running_release
from unarchived_writes import go_back_without_the_repository, take_snapshots

from tests.cluster.test_subscriptions import PAID, catch_up, subscribe

PAY = "INSERT INTO payments VALUES ({}, 1)"
SIDES = ("subscriber", "publisher")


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
    replace_slot(publisher, followed)


def replace_slot(publisher, followed):
    publisher.sql("SELECT pg_drop_replication_slot('s')")
    publisher.sql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    publisher.sql(PAY.format(2))
    while publisher.saved() <= followed:
        write_unpublished_log(publisher, 512)
    publisher.sql(PAY.format(3))


def restart(shard, name="n1", **options):
    shard.run("cluster", "stop", name)
    shard.run("cluster", "start", name, **options)
    shard.primary()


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
    restart(publisher)
    publisher.sql("SELECT pg_create_logical_replication_slot('next', 'pgoutput')")
    assert publisher.sql("SELECT tideline_slot_timeline('next') > tideline_slot_timeline('s')") == [(True,)]
    publisher.sql(PAY.format(1))
    pause(lone_node, publisher)
    lone_node.sql("ALTER SUBSCRIPTION s SET (slot_name = 'next'); ALTER SUBSCRIPTION s ENABLE")
    publisher.sql(PAY.format(2))
    catch_up(lone_node.conninfo(), publisher.conninfo())
    assert lone_node.sql(PAID) == [(1, 1), (2, 1)]


@pytest.mark.parametrize("release", [None, "0.6.0"])
def test_a_slot_of_a_timeline_whose_number_was_used_before_stops_it(new_shard, release):
    """A subscriber of 0.6.0 has stored only that number when it is upgraded."""
    publisher = new_shard("publisher").up(standbys=0)
    with running_release(release) if release else contextlib.nullcontext():
        subscriber = new_shard("subscriber").up(standbys=0)
    follow(subscriber, publisher)
    take_snapshots(publisher)
    restart(publisher)
    write_unpublished_log(publisher, 1024)
    publisher.sql(PAY.format(1))
    pause(subscriber, publisher)
    followed, timeline = publisher.saved(), publisher.status()["timeline"]
    restart(subscriber)

    go_back_without_the_repository(publisher)
    (publisher.dir / "repo").unlink()
    publisher.run("backup", "init")
    assert publisher.status()["timeline"] == timeline
    replace_slot(publisher, followed)
    assert "the one that was followed" in (error_once_enabled(subscriber) or "")
    assert subscriber.sql(PAID) == [(1, 1)]


def test_one_that_the_last_release_made_after_a_loss_keeps_its_rows_by_the_hint(new_shard):
    publisher = new_shard("publisher").up(standbys=0)
    take_snapshots(publisher)
    go_back_without_the_repository(publisher)
    (publisher.dir / "repo").unlink()
    publisher.run("backup", "init")
    with running_release("0.6.0"):
        subscriber = new_shard("subscriber").up(standbys=0)
    follow(subscriber, publisher)
    publisher.sql(PAY.format(1))
    pause(subscriber, publisher)
    restart(subscriber)
    publisher.sql(PAY.format(3))
    hint = re.search(r"SET (\(.*?\)) before .* slot to (\S+),", error_once_enabled(subscriber))
    assert hint

    subscriber.sql(f"ALTER SUBSCRIPTION s SET {hint[1]}")
    subscriber.sql("DROP SUBSCRIPTION s")
    publisher.sql(f"SELECT pg_replication_slot_advance('s', '{hint[2]}')")
    subscriber.sql(f"""CREATE SUBSCRIPTION s CONNECTION '{publisher.conninfo()}' PUBLICATION feed
        WITH (slot_name = 's', create_slot = false, copy_data = false)""")
    catch_up(subscriber.conninfo(), publisher.conninfo())
    assert subscriber.sql(PAID) == [(1, 1), (3, 1)]


def test_so_it_does_if_the_slot_was_created_through_a_standby_that_lags(lone_node, new_shard):
    publisher = new_shard("publisher").up(settings=[STEADY])
    publisher.sql(f"{Payments.TABLE}; CREATE PUBLICATION feed FOR ALL TABLES")
    publisher.run("backup", "create")
    publisher.run("restore-point", "good")
    write_unpublished_log(publisher, 1024)
    publisher.await_replay()
    restart(publisher, "n3", env={"TIDELINE_FAULTS": "replay.batch=sleep:500"})
    publisher.await_state("n3", "standby")
    lone_node.sql(Payments.TABLE)
    lone_node.sql(f"""CREATE SUBSCRIPTION s CONNECTION '{publisher.conninfo("n3")}' PUBLICATION feed
        WITH (enabled = false)""")
    restart(publisher, "n3")
    publisher.await_state("n3", "standby")
    roll_back_and_replace_slot(publisher)
    lone_node.sql(f"ALTER SUBSCRIPTION s CONNECTION '{publisher.conninfo()}'")
    assert "is not the one that was followed" in (error_once_enabled(lone_node) or "")


def test_a_standby_that_never_shows_the_new_slot_is_refused_and_no_slot_is_left(lone_node, new_shard):
    publisher = new_shard("publisher").up(settings=[STEADY])
    publisher.sql(f"{Payments.TABLE}; CREATE PUBLICATION feed FOR ALL TABLES")
    lone_node.sql(Payments.TABLE)
    publisher.await_replay()
    restart(publisher, "n3", env={"TIDELINE_FAULTS": "replay.batch=sleep:600000@20"})
    publisher.await_state("n3", "standby")
    create = f"CREATE SUBSCRIPTION s CONNECTION '{publisher.conninfo('n3')}' PUBLICATION feed"

    def refusal():
        """Each try takes n3 a few batches nearer to its stop."""
        try:
            lone_node.sql(f"{create} WITH (enabled = false)")
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            return str(error)
        return lone_node.sql("DROP SUBSCRIPTION s")

    assert "too far behind" in eventually("it is refused", refusal)
    assert not publisher.sql("SELECT 1 FROM pg_replication_slots")
    publisher.kill("n3")


def pause_past_a_restore_point(subscriber, publisher):
    follow(subscriber, publisher)
    publisher.run("backup", "create")
    publisher.run("restore-point", "good")
    write_unpublished_log(publisher, 1024)
    pause(subscriber, publisher)


def test_so_it_does_if_it_has_not_streamed_since_the_last_release(new_shard):
    with running_release("0.6.0"):
        subscriber, publisher = (new_shard(name).up(standbys=0) for name in SIDES)
        pause_past_a_restore_point(subscriber, publisher)
    restart(subscriber)
    restart(publisher)
    roll_back_and_replace_slot(publisher)
    assert "is not the one that was followed" in (error_once_enabled(subscriber) or "")


def test_one_that_the_last_release_made_after_a_rollback_goes_on(new_shard):
    with running_release("0.6.0"):
        subscriber, publisher = (new_shard(name).up(standbys=0) for name in SIDES)
        publisher.run("backup", "create")
        publisher.run("restore-point", "good")
        publisher.run("rollback", "--to-name", "good", "--yes")
        follow(subscriber, publisher)
        pause(subscriber, publisher)
    restart(subscriber)
    restart(publisher)
    publisher.sql(PAY.format(3))
    assert error_once_enabled(subscriber) is None


def test_one_that_has_stored_no_timeline_goes_on_if_the_publisher_lost_nothing(sample):
    old = sample("0.5.0", pause_past_a_restore_point, shards=SIDES)
    subscriber, publisher = map(old.start, SIDES)
    subscriber.sql(f"ALTER SUBSCRIPTION s CONNECTION '{publisher.conninfo()}'")
    publisher.sql(PAY.format(3))
    assert error_once_enabled(subscriber) is None


def test_one_that_has_stored_no_timeline_stops_after_a_rollback(sample):
    old = sample("0.5.0", pause_past_a_restore_point, shards=SIDES)
    subscriber, publisher = map(old.start, SIDES)
    subscriber.sql(f"ALTER SUBSCRIPTION s CONNECTION '{publisher.conninfo()}'")
    roll_back_and_replace_slot(publisher)
    assert "may not be the one that was followed" in (error_once_enabled(subscriber) or "")


def test_a_publisher_of_the_last_release_is_checked_by_its_numbers(lone_node, new_shard):
    with running_release("0.6.0"):
        replace_slot_after_a_rollback(lone_node, new_shard("publisher").up(standbys=0))
    assert "is not the one that was followed" in (error_once_enabled(lone_node) or "")
