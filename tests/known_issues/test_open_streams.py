"""Open bugs of slots, subscriptions and salvage."""

import signal

from consumers import OPTIONS, read_transaction, replication
from harness import sql
from known_issues import known_issue, shows_the_bug
from postgres import running_postgres

from tests.cluster import test_subscription_set_ups
from tests.cluster.test_restored_publishers import FILLER, make_primary_of_same_timeline
from tests.cluster.test_salvage_doubts import start
from tests.cluster.test_salvage_migrations import CARDS, salvage_after
from tests.cluster.test_slots import PUBLISHED, create_slot, first_transaction, pay
from tests.cluster.test_subscription_set_ups import PLAIN, outcome, subscribe

source = test_subscription_set_ups.source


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


@known_issue("salvage sees only the foreign keys of its two moments")
def test_salvage_finds_the_cascade_of_a_key_that_came_and_went(new_shard):
    shard = start(new_shard)
    steps = """ALTER TABLE cards ADD CONSTRAINT brief FOREIGN KEY (account) REFERENCES t ON DELETE CASCADE;
        DELETE FROM t; ALTER TABLE cards DROP CONSTRAINT brief"""
    reasons = salvage_after(shard, CARDS, steps)
    cards = shard.sql("SELECT count(*) FROM cards")
    with shows_the_bug():
        assert reasons or cards == [(2,)]
