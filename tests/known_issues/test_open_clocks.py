"""Open bugs of nodes whose clocks differ."""

import contextlib

import psycopg
from known_issues import known_issue, shows_the_bug

from tests.cluster.test_unbroken_past import paid_at, pay, with_window
from tests.torture.disk import Disk
from tests.torture.machines import SHIM


@known_issue("a successor whose clock is behind refuses only the times up to its predecessor's last commit")
def test_the_past_lacks_the_later_commits_of_a_successor_whose_clock_is_behind(new_shard):
    shard = with_window(new_shard, standbys=2)
    shard.run("cluster", "stop", "n3")
    with contextlib.closing(Disk(shard.dir / "n3", str(shard.dir / "repo"), SHIM)) as machine:
        machine["clock_seconds"] = -600
        shard.run("cluster", "start", "n3", env=machine.environment)
        shard.await_state("n3", "standby")
        moment, shown = pay(shard, 1), None
        shard.run("switchover", "--to", "n3")
        pay(shard, 2)
        machine["clock_seconds"] = 0
        with contextlib.suppress(psycopg.errors.InvalidParameterValue):
            shown = paid_at(shard, moment)
        shard.run("cluster", "stop", "n3")
    with shows_the_bug():
        assert shown in (None, [1])
