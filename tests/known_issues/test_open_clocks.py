"""Open bugs of nodes whose clocks differ."""

import contextlib

import psycopg
from known_issues import known_issue, shows_the_bug

from tests.cluster.test_unbroken_past import paid_at, pay, with_window
from tests.torture.disk import Disk
from tests.torture.machines import SHIM


@known_issue("nothing stored says how far a crashed primary's clock had come after its last commit")
def test_the_past_lacks_later_commits_though_the_clock_goes_back_in_a_crash(new_shard):
    shard = with_window(new_shard, standbys=0)
    moment, shown = pay(shard, 1), None
    shard.kill("n1")
    with contextlib.closing(Disk(shard.dir / "n1", str(shard.dir / "repo"), SHIM)) as machine:
        machine["clock_seconds"] = -600
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        pay(shard, 2)
        machine["clock_seconds"] = 0
        with contextlib.suppress(psycopg.errors.InvalidParameterValue):
            shown = paid_at(shard, moment)
        shard.run("cluster", "stop", "n1")
    with shows_the_bug():
        assert shown in (None, [1])
