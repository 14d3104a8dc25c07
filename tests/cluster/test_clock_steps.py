"""Nothing says whether a step put a clock right or wrong."""

import contextlib
import re

from harness import position

from tests.torture.disk import Disk
from tests.torture.machines import SHIM

DAY_S = 24 * 3600


def test_a_time_is_refused_though_every_clock_is_over_a_week_behind(lone_node):
    lone_node.sql("CREATE TABLE payments (id int)")
    lone_node.run("cluster", "stop", "n1")
    with contextlib.closing(Disk(lone_node.dir / "n1", str(lone_node.dir / "repo"), SHIM)) as machine:
        lone_node.run("cluster", "start", "n1", env=machine.environment)
        lone_node.primary()
        for offset_s in (8 * DAY_S, 0, 0):  # The first is the true time.
            machine["clock_seconds"] = offset_s
            lone_node.sql("INSERT INTO payments VALUES (1)")
            lone_node.run("backup", "create")
        lone_node.run("backup", "expire", "--keep", 1)
        moment = lone_node.sql("SELECT clock_timestamp()")[0][0].isoformat()
        lone_node.sql("INSERT INTO payments VALUES (2)")
        lone_node.await_archive()
        last = lone_node.json("log", "--table", "payments")[-1]["lsn"]
        lone_node.run("cluster", "stop", "n1")
    refusal = lone_node.refusal("restore", "--dry-run", "--to-time", moment)
    assert "clock was stepped" in refusal
    plan = lone_node.json(
        "restore", "--dry-run", "--to-lsn", re.search(r"after it, use --to-lsn (\w+/\w+)", refusal)[1]
    )
    assert position(plan["target_lsn"]) < position(last)
