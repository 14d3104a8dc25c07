#!/usr/bin/env python3
"""A rig for ten minutes at one rate, with scheduled backups, their expiry, and a lost primary in each round.

Prints a line of JSON for each round, with its rate and the most that memory and each kind of file took. It
fails if a round misses the rate, if anything but the ledger's own pages goes on growing, or by a check of the
drill.
"""

import argparse
import json
import sys
import threading
import time
from collections import Counter

import rig
import tools
from screen import Result, Screen

LEAST_SHARE_OF_RATE = 0.98
# How far the last round may pass the most of those between it and the first.
MOST_GROWTH = 1.25
NOISE_GIB = 0.3
# The ledger itself grows, and with it each backup.
GROWING = ("pages", "repo/backups")


class Soak(rig.Rig):
    def __init__(self, args: argparse.Namespace, screen: Screen) -> None:
        super().__init__(args, screen)
        self.rounds: list[Result] = []
        self.most_gib: dict[str, float] = {}

    def gib_held(self) -> dict[str, float]:
        held = Counter(rig.gib_in_files(self.args.dir)) + Counter(rig.gib_in_files(self.args.disk_dir))
        pids = [int(path.read_text().split()[0]) for path in self.args.dir.glob("shard/n*.pid")]
        return {**held, "memory": tools.resident_memory(pids) / 2**30}

    def watch_sizes(self) -> None:
        while time.time() < self.ended:
            for kind, gib in self.gib_held().items():
                self.most_gib[kind] = max(self.most_gib.get(kind, 0), round(gib, 1))
            time.sleep(2)

    def run_round(self) -> None:
        began = time.time()
        time.sleep(self.args.round_s / 2)
        self.bring_back(self.lose_primary())
        time.sleep(max(0, began + self.args.round_s - time.time()))
        load, (restarted, rejoined) = self.steady_loads[-1], self.spans["rejoin"]
        self.rounds.append(
            {
                "tps": load.window(began, time.time())["tps"],
                "p99_ms_before_loss": load.window(began, self.spans["frozen"][0])["p99_ms"],
                "rejoin_s": round(rejoined - restarted, 2),
                "most_gib": dict(self.most_gib),
            }
        )
        self.most_gib.clear()
        print(json.dumps(self.rounds[-1]), flush=True)

    def judge_rounds(self) -> None:
        slowest = min(each["tps"] for each in self.rounds)
        if slowest < LEAST_SHARE_OF_RATE * self.args.rate:
            raise RuntimeError(f"a round held only {slowest} a second")
        _, *between, last = (each["most_gib"] for each in self.rounds)
        for kind, gib in last.items():
            before = max(each.get(kind, 0) for each in between)
            if kind not in GROWING and gib > before * MOST_GROWTH + NOISE_GIB:
                raise RuntimeError(f"{kind} grew from {before} to {gib} GiB")

    def take_steps(self) -> None:
        self.start_shard()
        self.result["rate"] = self.args.rate
        self.hold_rate(self.args.rounds * (self.args.round_s + self.args.limit))
        threading.Thread(target=self.watch_sizes, daemon=True).start()
        for _ in range(self.args.rounds):
            self.run_round()
        self.compare()
        self.check()
        self.restore()
        self.judge_rounds()


def main() -> int:
    parser = rig.make_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=5, help="at least 3")
    parser.add_argument("--round-s", type=int, default=120, help="the time between losses of the primary")
    parser.add_argument("--backup-s", type=int, default=40, help="the time between full backups")
    parser.set_defaults(rate=40_000)
    args, folders = rig.parse_with_rig(parser)
    if args.rounds < 3 or args.rate < 1:
        parser.error("it needs three rounds and a rate")
    schedule = {
        "at": "00:00",
        "interval": f"{args.backup_s}s",
        "full_every": 1,
        "keep": 1,
        "grace_intervals": 0,
    }
    args.set = [f"backup_{name}={value}" for name, value in schedule.items()] + args.set
    return rig.run_and_report(args, folders, Soak)


if __name__ == "__main__":
    sys.exit(main())
