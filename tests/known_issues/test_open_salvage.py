"""Open bugs of salvage."""

from known_issues import known_issue, shows_the_bug

from tests.cluster.test_salvage_doubts import start
from tests.cluster.test_salvage_migrations import salvage_after


@known_issue("salvage looks at a sequence only after a TRUNCATE or a DROP")
def test_a_sequence_that_was_restarted_by_hand_is_moved_or_doubted(new_shard):
    shard = start(new_shard)
    schema = "CREATE TABLE t (id serial PRIMARY KEY, amount int); INSERT INTO t (amount) VALUES (1), (2), (3)"
    doubt = salvage_after(shard, schema, "DELETE FROM t; ALTER SEQUENCE t_id_seq RESTART")
    [(following,)] = shard.sql("SELECT nextval('t_id_seq')")
    with shows_the_bug():
        assert doubt or following > 3
