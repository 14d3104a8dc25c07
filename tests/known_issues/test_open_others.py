"""Open bugs of a node's memory."""

import re
import subprocess
from pathlib import Path

from harness import PROGRAM, STEADY
from known_issues import known_issue, shows_the_bug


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
