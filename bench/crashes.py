#!/usr/bin/env python3
"""The write outage when a loaded primary crashes, again and again, on a shard with a machine for each node.

Run `machines.py fill` once. Then run `client` on one machine and `node` on each node's, as for machines.py.
In each round the primary, or a synchronous standby, is lost and started again soon after. An outage is the
longest gap between the commits of a client that reconnects through the list of all nodes, on its own clock.
"""

import argparse
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from typing import Any

import machines
from load import Load
from prober import Prober


def crash_times(args: argparse.Namespace) -> list[float]:
    return [args.start_at + (number + 0.5) * args.seconds for number in range(args.rounds)]


def node(args: argparse.Namespace) -> dict[str, Any]:
    for moment in crash_times(args):
        machines.sleep_until(moment - 1)
        status, pid = machines.status(args), int(args.pid_file.read_text())
        if args.name == (status["primary"] if args.lose == "primary" else status["sync_set"][0]):
            machines.sleep_until(moment)
            os.kill(pid, signal.SIGSTOP if args.lose == "silent-standby" else signal.SIGKILL)
            time.sleep(args.seconds / 5)
            if args.lose == "silent-standby":
                os.kill(pid, signal.SIGKILL)
            time.sleep(args.seconds / 20)
            machines.start_node(args)
    return {}


def client(args: argparse.Namespace) -> dict[str, Any]:
    before, rounds = machines.status(args), []
    for moment in crash_times(args):
        machines.sleep_until(moment - args.seconds / 2)
        load = Load(args, machines.primary_conninfo(args), args.seconds, args.rate)
        probers = [Prober(before["conninfo"], gap_s=0.002 * args.probers) for _ in range(args.probers)]
        machines.sleep_until(moment + args.seconds / 3)
        load.stop()
        for prober in probers:
            prober.stopped.set()
        gaps = [prober.longest_gap_s(moment - 0.5) for prober in probers]
        rounds.append((statistics.median(gaps), max(gaps), load.window(moment - 2, moment).get("tps", 0)))
    return {
        "outages_s": [round(median, 3) for median, _, _ in rounds],
        "slowest_client_s": round(max(slowest for _, slowest, _ in rounds), 3),
        "tps": statistics.median(tps for _, _, tps in rounds),
        "elections": machines.status(args)["timeline"] - before["timeline"],
    }


def main() -> int:
    parser = machines.make_parser(__doc__, ["client", "node"])
    parser.add_argument("--rounds", type=int, default=8, help="how many crashes, each in --seconds")
    parser.add_argument("--probers", type=int, default=1, help="clients that reconnect at once")
    parser.add_argument("--lose", choices=["primary", "standby", "silent-standby"], default="primary")
    args = machines.parse(parser)
    with tempfile.TemporaryDirectory() as args.dir:
        print(json.dumps({"client": client, "node": node}[args.part](args)))
    return 0


if __name__ == "__main__":
    sys.exit(main())
