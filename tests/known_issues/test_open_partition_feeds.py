"""Commits to a publisher's partitions at which a subscription stops, though nothing conflicts."""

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


@known_issue("the backlog of an attached table must fit bounds that it did not have then")
def test_a_table_is_filled_weeded_and_attached(lone_node, source):
    follow_and_pause(lone_node, source, BY_DAY, VIA_ROOT)
    on_both(lone_node, source, "CREATE TABLE t2 (LIKE t1 INCLUDING ALL)")
    sql(source, "INSERT INTO t2 VALUES (1, 2), (2, 3); DELETE FROM t2 WHERE day = 3")
    on_both(lone_node, source, ATTACH)
    assert_catches_up(lone_node, source)
