#!/usr/bin/env python3
"""The top rate of the memory rig's shard, and which threads spend the processor time of a payment.

Prints one JSON object. Times are in microseconds for each payment; the standbys' are summed.
`run_queues` is how long the threads of all nodes waited for a core.
"""

import json
import os
import subprocess
import sys
import time
from collections import Counter

import drill
import rig
import tools
from scale_model import waits
from screen import Result, Screen
from shards import Tideline

Times = dict[str, Counter[str]]


def thread_ns(roles: dict[int, str]) -> Times:
    """One child reads all the files. Here each would wait for the thread that parses the load's reports."""
    times: Times = {"primary": Counter(), "standbys": Counter(), "run_queues": Counter()}
    files = [f"/proc/{pid}/task/*/{file}" for file in ("comm", "schedstat") for pid in roles]
    names = {}
    for line in subprocess.getoutput(f"grep -s . {' '.join(files)}").splitlines():
        path, _, text = line.partition(":")
        _, _, pid, _, thread, file = path.split("/")
        if file == "comm":
            names[thread] = text.rstrip(" -0123456789")
        elif thread in names:
            ran, queued, _ = text.split()
            times[roles[int(pid)]][names[thread]] += int(ran)
            times["run_queues"][names[thread]] += int(queued)
    return times


def measure(run: drill.Drill) -> Result:
    assert isinstance(run.shard, Tideline)
    primary, seconds = run.shard.primary(), run.args.seconds
    roles = {run.shard.pid(node): "primary" if node == primary else "standbys" for node in run.shard.names()}
    load = run.start_load(seconds + 2)
    time.sleep(1)
    before, machine, began = thread_ns(roles), tools.machine_spent(), time.time()
    waited = waits(run.shard, primary)
    environment = os.environ | {"PRIMARY": str(run.shard.pid(primary))}
    with subprocess.Popen(["sh", "-c", run.args.meanwhile], env=environment):
        time.sleep(seconds)
        after, machine, ended = (
            thread_ns(roles),
            tools.machine_spent().since(machine),
            time.time(),
        )
        waited = {kind: us - waited.get(kind, 0) for kind, us in waits(run.shard, primary).items()}
    load.finish()
    result: Result = load.window(began, ended)
    paid = max(1, result["acknowledged"])
    result["machine_us"] = round(machine.processor_s * 1e6 / paid)
    result |= {kind: round(us / paid) for kind, us in waited.items()}
    for role, times in after.items():
        spent = times - before[role]
        each = {name: round(ns / 1e3 / paid, 1) for name, ns in spent.most_common()}
        result[role] = {"all": round(spent.total() / 1e3 / paid)} | {
            name: us for name, us in each.items() if us >= 1
        }
    return result


def main() -> int:
    parser = rig.make_parser(__doc__)
    parser.add_argument(
        "--meanwhile", default="true", help="a shell command, such as 'perf record -g -p $PRIMARY sleep 5'"
    )
    args = parser.parse_args()
    args.var = args.var or [rig.SIZE]
    tools.prepare_path()
    with drill.prepared(args, Screen(), 0) as run:
        run.start_shard()
        run.warm_up()
        result = measure(run)
        run.await_standbys()
        result["invariants_hold"] = run.check_books()
    print(json.dumps(result))
    return 0 if result["invariants_hold"] else 1


if __name__ == "__main__":
    sys.exit(main())
