"""Open bugs of the history window."""

import psycopg
from harness import STEADY, eventually, position
from known_issues import known_issue, shows_the_bug

from tests.cluster.test_unbroken_past import paid_at, pay


def is_readable_after_a_switchover(shard, successor, key):
    def log_start():
        return position(shard.node(successor)["log"]["start_lsn"])

    earlier = log_start()
    shard.sql("INSERT INTO notes SELECT repeat('x', 500) FROM generate_series(1, 40000)")
    moment = pay(shard, key)
    paid = paid_at(shard, moment)
    shard.await_archive()
    shard.await_replay()
    shard.run("backup", "create", "--from", successor, "--checkpoint-spread", "1ms")
    eventually("the standby deletes log", lambda: log_start() > earlier)
    shard.run("switchover", "--to", successor)
    pay(shard, -key)
    try:
        assert paid_at(shard, moment) == paid
    except psycopg.errors.InvalidParameterValue:
        return False
    return True


@known_issue("only the primary keeps the log since the last commit, which its successor needs")
def test_the_quiet_time_before_a_switchover_stays_readable(new_shard):
    shard = new_shard().up(standbys=1, settings=["history_window=1h", "redo_time=1h", STEADY])
    eventually("the window opens", lambda: shard.status()["history"])
    shard.sql("CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE notes (note text)")
    # The window may write after the standby's checkpoint, which hides the bug for that round.
    rounds = enumerate(["n2", "n1"] * 3, 1)
    readable = all(is_readable_after_a_switchover(shard, successor, key) for key, successor in rounds)
    with shows_the_bug():
        assert readable
