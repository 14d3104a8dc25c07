"""What salvage can still miss."""

from known_issues import known_issue, shows_the_bug

from tests.cluster.test_salvage_doubts import start
from tests.cluster.test_salvage_identity import DELETE, salvage_after


@known_issue("salvage misses a row that was linked to a deleted one after the moment")
def test_salvage_finds_or_doubts_a_row_that_was_linked_after_the_moment(new_shard):
    shard = start(new_shard)
    key = "ALTER TABLE april ADD FOREIGN KEY (payer) REFERENCES accounts ON DELETE CASCADE"
    doubts = salvage_after(shard, key, "UPDATE april SET payer = 1 WHERE id = 2;" + DELETE)
    with shows_the_bug():
        assert doubts or shard.sql("SELECT count(*) FROM april") == [(3,)]
