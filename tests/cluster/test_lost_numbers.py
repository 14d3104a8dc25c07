"""After an accepted loss, sequences do not give the numbers of the lost log again."""

from unarchived_writes import crash, write_without_n3_and_crash

DRAW = "INSERT INTO payments (memo) SELECT '' FROM generate_series(1, 3000) RETURNING id"
NEXT = "SELECT nextval('payments_id_seq')"


def accept_the_loss(shard):
    shard.run("cluster", "start", "n3")
    shard.await_state("n3", "catching_up")
    shard.run("failover", "--accept-data-loss")


def test_sequences_leap_once_past_log_that_is_gone(steady_shard):
    shard = steady_shard
    shard.sql("CREATE SEQUENCE falling INCREMENT -5; CREATE SEQUENCE small MAXVALUE 1001")
    shard.sql("CREATE SEQUENCE cycling MAXVALUE 1000 CYCLE")
    given = write_without_n3_and_crash(shard, DRAW)
    accept_the_loss(shard)
    for name in ("n1", "n2"):
        shard.run("node", "remove", name, "--accept-one-copy")
    [(after,)] = shard.sql(NEXT, node=shard.primary())
    assert after > max(given)[0]
    assert shard.sql("SELECT nextval('falling'), nextval('small'), nextval('cycling')") == [
        (-50_000_006, 12, 1)
    ]

    crash(shard, "n3")
    shard.run("cluster", "start", "n3")
    assert shard.sql(NEXT, node=shard.primary()) == [(after + 1024,)]


def test_a_sequence_passes_the_numbers_of_lost_log_that_has_returned(steady_shard):
    shard = steady_shard
    beyond_a_leap = "SELECT nextval('payments_id_seq') FROM setval('payments_id_seq', 5000000000)"
    given = write_without_n3_and_crash(shard, beyond_a_leap)
    accept_the_loss(shard)
    shard.run("cluster", "start", "n1")
    shard.await_state("n1", "standby")
    assert shard.sql(NEXT, node=shard.primary()) > given
    assert not (shard.dir / "n1/lost-numbers").exists()
