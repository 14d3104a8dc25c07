"""Open bugs of a standby's limits."""

import re
import subprocess
from pathlib import Path

from harness import PROGRAM, STEADY, eventually, position
from known_issues import known_issue, shows_the_bug

MIB = 1 << 20


def most_memory_mib(shard, name):
    pid = (shard.dir / f"{name}.pid").read_text().split()[0]
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1024


@known_issue("under load, a standby takes far more memory than its settings add up to")
def test_a_standby_stays_within_its_memory(new_shard):
    shard = new_shard().up(standbys=1, settings=[STEADY, "cache_size=64MiB", "log_buffer=8MiB"])
    idle, out_of_order = most_memory_mib(shard, "n2"), 64
    fill = [PROGRAM.with_name("tideline-load"), "fill", "--accounts", "80000", shard.conninfo()]
    subprocess.run(fill, check=True, capture_output=True)
    shard.await_replay()
    most = most_memory_mib(shard, "n2")
    with shows_the_bug():
        assert most <= idle + 64 + 8 + out_of_order


@known_issue("a returning node takes in many times `redo_distance` of log, which a crash leaves to replay")
def test_a_returning_node_stays_within_redo_distance(new_shard):
    shard = new_shard().up(settings=[STEADY, "redo_distance=4MiB"])
    rows = "INSERT INTO notes SELECT repeat(md5(n::text), 200) FROM generate_series(1, %s) n"
    shard.sql("CREATE TABLE notes (note text)")
    shard.sql(rows, [6000])  # More than it will miss, so that it replays and copies no pages.
    shard.await_replay()
    shard.run("cluster", "stop", "n3")
    shard.sql(rows, [4000])
    goal, distances = position(shard.status()["saved_lsn"]), [0]
    shard.run("cluster", "start", "n3")

    def caught_up():
        node = shard.node("n3")
        flushed, replayed, redo = (
            position(node.get(f"{name}_lsn") or "0/0") for name in ("flushed", "replayed", "redo")
        )
        distances.append(flushed - redo)
        return replayed >= goal

    eventually("it has caught up", caught_up)
    with shows_the_bug():
        assert max(distances) <= 2 * 4 * MIB
