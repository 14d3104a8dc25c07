"""Open bugs of a node's memory."""

import re
import subprocess
from pathlib import Path

from harness import PROGRAM, STEADY, connect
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


@known_issue("libpg_query loses a block whenever it is asked about an unknown condition")
def test_a_body_with_an_unknown_condition_costs_no_memory(lone_node):
    pid = (lone_node.dir / "n1.pid").read_text().split()[0]

    def kib_after(session, attempts):
        session.execute(f"""DO $$ BEGIN FOR i IN 1..{attempts} LOOP
            BEGIN EXECUTE $do$ DO 'BEGIN RAISE no_such; END' $do$; EXCEPTION WHEN undefined_object THEN END;
            END LOOP; END $$""")
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])

    with connect(lone_node.conninfo(), autocommit=True) as session:
        before = kib_after(session, 5000)
        grown = kib_after(session, 40_000) - before
    with shows_the_bug():
        assert grown < 600
