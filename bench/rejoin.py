#!/usr/bin/env python3
"""A diverged primary returns under load, again and again: when it serves, when it is whole, and who notices.

It is the drill's rig without the other phases. Readers check accounts on that node from its first answer on.
Prints a line for each round, and then the worst of each figure.
$TIDELINE_BIN names a folder with another build's programs.
"""

import argparse
import sys
import time

import drill
import one_machine
import rig
from load import Pgbench
from screen import Result, Screen
from workload import WORKLOADS

READ = WORKLOADS / "payments/read.sql"
READ_RATE = 2000
SETTLE_S = 3
ROUNDS_ON_A_SHARD = 5  # Each adds a million payments, so twenty would treble the trees and fill the memory.


class Rejoins(one_machine.OneMachine):
    checks = ("invariants_hold", "nothing_lost", "divergence_gone")

    def __init__(self, args: argparse.Namespace, screen: Screen) -> None:
        super().__init__(args, screen)
        self.rounds: list[dict[str, tuple[float, float]]] = []
        self.figures: list[Result] = []
        self.reader: Pgbench | None = None

    def start_reading(self, node: str) -> Pgbench:
        args = argparse.Namespace(**vars(self.args) | {"clients": 8, "threads": 2})
        return Pgbench(args, self.shard.conninfo(node), self.args.limit, READ_RATE, scripts=[READ])

    def read_for(self, reader: Pgbench, seconds: float) -> float:
        time.sleep(max(0, reader.began + seconds - time.time()))
        reader.stop()
        if reader.complaint:
            raise RuntimeError(f"a reader failed: {reader.complaint}")
        return reader.window()["p99_ms"]

    def serves_again(self, old: str) -> None:
        self.reader = self.start_reading(old)

    def play_round(self) -> None:
        self.keep_n1_leading()
        self.heartbeats[-1].stop()
        self.find_primary()
        time.sleep(SETTLE_S)
        began = time.time()
        usual = self.read_for(self.start_reading("n3"), self.args.seconds)
        self.spans["quiet"] = (began, time.time())
        old = self.lose_primary()
        time.sleep(SETTLE_S)
        self.spans["away"] = (time.time(), time.time() + self.args.down_s)
        self.bring_back(old)
        assert self.reader
        self.reader.stop()
        until = max(self.spans["rejoin"][1], self.reader.began + 1)
        self.figures.append(
            {
                "serves_s": self.result["serves_s"],
                "whole_s": round(self.spans["rejoin"][1] - self.spans["rejoin"][0], 2),
                "copied_mb": round(self.result["rejoin_detail"]["bytes_copied"] / 1e6),
                "reads_p99_ms": self.reader.window(0, until)["p99_ms"],
                "usual": usual,
            }
        )
        self.read_for(self.reader, 0)
        self.rounds.append(dict(self.spans))
        if self.args.events:
            for event in one_machine.events_in(self.shard.dir, *self.spans["rejoin"]):
                if event.kind != "client.login":
                    print(event.node, event.at_s, event.kind, event.message[:90], file=sys.stderr)

    def take_steps(self) -> None:
        self.start_shard()
        self.result["rate"] = self.args.rate
        self.hold_rate(0)
        time.sleep(self.args.warm_s)
        for _ in range(self.args.rounds):
            self.play_round()
        self.loads[-1].stop()
        self.ended = time.time()
        self.await_standbys()
        self.result["same_pages"] = self.same_pages()
        self.check()

    def summarise(self) -> None:
        super().summarise()
        for figures, spans in zip(self.figures, self.rounds, strict=False):
            quiet, away, rejoin = (self.loads[-1].window(*spans[it]) for it in ("quiet", "away", "rejoin"))
            figures |= {"payers_p99_ms": rejoin["p99_ms"], "quiet": quiet["p99_ms"], "away": away["p99_ms"]}
            figures["rate"] = rejoin["tps"]


def print_table(rounds: list[Result]) -> None:
    if not rounds:
        return
    worst = {name: (min if name == "rate" else max)(it[name] for it in rounds) for name in rounds[0]}
    print("round", *worst)
    for label, figures in [*enumerate(rounds, 1), ("worst", worst)]:
        print(label, *(f"{value:g}" for value in figures.values()))


def main() -> int:
    parser = one_machine.make_parser(__doc__)
    rig.Rig.add_options(parser)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--events", action="store_true", help="show what the nodes log during each rejoin")
    parser.set_defaults(**rig.FiveNodes.defaults | {"seconds": 4, "warm_s": 4})
    if "--small" in sys.argv:
        parser.set_defaults(**rig.SMALL | rig.FiveNodes.small | {"rounds": 1})
    args = parser.parse_args()
    args.var = [f"accounts={args.accounts}", *(args.var or [])]
    args.down_s = max(0, args.down_s - SETTLE_S)
    figures: list[Result] = []
    passed, wanted = True, args.rounds
    while passed and len(figures) < wanted:
        args.rounds = min(ROUNDS_ON_A_SHARD, wanted - len(figures))
        with one_machine.prepared(args, Rejoins) as rejoins:
            result = rejoins.run()
        figures += rejoins.figures
        passed = drill.passed(result, Rejoins.checks)
    print_table(figures)
    print("passed" if passed else f"FAILED: {result.get('failed', 'a check')}; logs are in {result['logs']}")
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
