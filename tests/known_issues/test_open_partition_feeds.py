"""Commits to a publisher's partitions at which a subscription stops, though nothing conflicts."""

import pytest
from harness import sql
from known_issues import known_issue, shows_the_bug

from tests.cluster import test_subscription_set_ups
from tests.cluster.test_subscription_backlogs import ATTACH, BY_DAY, VIA_ROOT, follow_and_pause
from tests.cluster.test_subscription_set_ups import on_both, outcome

source = test_subscription_set_ups.source


def assert_catches_up(shard, source):
    shard.sql("ALTER SUBSCRIPTION s ENABLE")
    result = outcome(shard, source)
    with shows_the_bug():
        assert result == "caught up"
    assert shard.sql("TABLE t") == sql(source, "TABLE t")


@known_issue("a whole row that is NULL but for its key looks like a partition's key")
def test_a_whole_row_is_found_though_another_partition_has_its_key(lone_node, source):
    full = "ALTER TABLE t1 REPLICA IDENTITY FULL; ALTER TABLE rest REPLICA IDENTITY FULL"
    follow_and_pause(lone_node, source, f"{BY_DAY}; {full}", VIA_ROOT)
    sql(source, "INSERT INTO t VALUES (1, 1, 'kept'), (1, NULL, NULL); DELETE FROM t WHERE day IS NULL")
    assert_catches_up(lone_node, source)


@known_issue("an update without an old row does not say which of the partitions' keys has stayed")
@pytest.mark.parametrize(
    "migration",
    [
        "CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id, day)) FOR VALUES IN (2)",
        "ALTER TABLE t RENAME id TO number",
    ],
    ids=["other key", "renamed key"],
)
def test_a_row_is_found_though_the_partitions_keys_differ(lone_node, source, migration):
    follow_and_pause(lone_node, source, BY_DAY, VIA_ROOT)
    sql(source, "INSERT INTO t VALUES (1, 1, 'old'); UPDATE t SET note = 'new'")
    sql(source, migration)
    assert_catches_up(lone_node, source)


@known_issue("the backlog of an attached table must fit bounds that it did not have then")
def test_a_table_is_filled_weeded_and_attached(lone_node, source):
    follow_and_pause(lone_node, source, BY_DAY, VIA_ROOT)
    on_both(lone_node, source, "CREATE TABLE t2 (LIKE t1 INCLUDING ALL)")
    sql(source, "INSERT INTO t2 VALUES (1, 2), (2, 3); DELETE FROM t2 WHERE day = 3")
    on_both(lone_node, source, ATTACH)
    assert_catches_up(lone_node, source)
