"""Open bugs of nodes whose clocks differ."""

import contextlib

import psycopg
from harness import sql
from known_issues import known_issue, shows_the_bug
from unarchived_writes import repository_away

from tests.cluster.test_unbroken_past import paid_at, pay, with_window
from tests.torture.disk import Disk
from tests.torture.machines import SHIM


@known_issue("nothing stored says how far a crashed primary's clock had come after its last pulse")
def test_the_past_lacks_later_commits_though_the_clock_goes_back_in_a_crash(new_shard):
    shard, shown = with_window(new_shard, standbys=0), None
    shard.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(shard.dir / "n1", str(shard.dir / "repo"), SHIM)) as machine:
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        pay(shard, 1)
        conninfo = shard.conninfo()
        with repository_away(shard):
            machine["clock_seconds"] = 600  # It stands for ten idle minutes.
            [(moment,)] = sql(conninfo, "SELECT clock_timestamp()::text")
            shard.kill("n1")
        machine["clock_seconds"] = 0
        shard.run("cluster", "start", "n1", env=machine.environment)
        shard.primary()
        pay(shard, 2)
        machine["clock_seconds"] = 1200
        with contextlib.suppress(psycopg.errors.InvalidParameterValue):
            shown = paid_at(shard, moment)
        shard.run("cluster", "stop", "n1")
    with shows_the_bug():
        assert shown in (None, [1])
