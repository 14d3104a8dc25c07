"""Open bugs of rollbacks."""

from known_issues import known_issue, shows_the_bug


@known_issue("status takes the highest position of all nodes, also of those that have yet to rewind")
def test_status_gives_no_position_of_the_abandoned_history(steady_shard):
    shard = steady_shard
    shard.run("cluster", "stop", "n3")
    shard.run("cluster", "start", "n3", env={"TIDELINE_FAULTS": "rewind.planned=fail"})
    shard.await_state("n3", "standby")
    shard.run("backup", "create")
    shard.run("restore-point", "good")
    shard.sql("CREATE TABLE mistake AS SELECT generate_series(1, 20000)")
    shard.await_replay()
    abandoned = shard.saved()
    done = shard.heard("rollback", "n2", "--to-name", "good", "--yes")
    assert done.returncode == 0, done.stderr
    saved = shard.saved()
    with shows_the_bug():
        assert saved < abandoned
