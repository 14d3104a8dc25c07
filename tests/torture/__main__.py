"""Checks Tideline's promises under load and faults. Exits with 0 only if none is broken."""

import argparse
import contextlib
import fnmatch
import functools
import random
import signal
import subprocess
import sys
from pathlib import Path

from bench.tools import free_ports

from . import episodes, record, scale, story
from .shard import PROGRAM, has_gateway
from .trial import WEIGHTS, Plan, torture, watch
from .verdict import Verdict, judge

SUMMARY = ("  seconds", "  faults", "  writes acknowledged")


def episodes_matching(pattern: str) -> list[episodes.Episode]:
    named = {episode.__name__: episode for episode in WEIGHTS}
    for point in episodes.points_in_nodes():
        named[point] = functools.partial(episodes.crash_at, point=point)
        named[point].__name__ = point
    if not (names := fnmatch.filter(named, pattern)):
        raise argparse.ArgumentTypeError(f"choose from {', '.join(named)}")
    return [named[name] for name in names]


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.torture", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="make a shard on this machine, and torture it")
    watching = commands.add_parser("watch", help="load and check an existing shard, whose faults you cause")
    large = commands.add_parser("scale", help="provoke one of the failures that only bite at scale")
    for each in (run, watching, large):
        each.add_argument("--dir", type=Path, default=Path("/var/tmp/tideline-torture"), help="for all files")
        each.add_argument("--seed", type=int, default=random.randrange(10**6), help="random by default")
        each.add_argument("--seconds", type=float, default=300, help="of faults, in each round")
        each.add_argument("--port", type=int, default=0, help="the first of 200; by default, free ones")
        each.add_argument("--patience", type=float, default=60, help="seconds that recovery may take")
        each.add_argument("--rate", type=int, default=500, help="of pgbench's transfers, beside the clients")
    run.add_argument("--rounds", type=int, default=1, help="each has a new shard and the next seed")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node setting")
    run.add_argument(
        "--episode",
        action="extend",
        type=episodes_matching,
        default=[],
        help="play just the episodes or fault points that match",
    )
    run.add_argument(
        "--draw", action="extend", type=episodes_matching, default=[], help="draw from just these episodes"
    )
    run.add_argument("--shards", type=int, default=1, help="to run side by side, each with seeds of its own")
    large.add_argument("failure", choices=["slow-checkpoint", "orphans", "dirty-pages"])
    large.add_argument("--pages", type=int, default=100_000, help="to dirty in one checkpoint")
    large.add_argument("--rewinds", type=int, default=10, help="among orphans")
    watching.add_argument("--config", required=True, help="the shard's settings")
    commands.add_parser("check", help="judge a record again").add_argument("record", type=Path)
    commands.add_parser("story", help="print a record as a timeline").add_argument("record", type=Path)
    return parser.parse_args()


def side_by_side(options: argparse.Namespace) -> int:
    """Gives each shard a process and a file for its output, and prints how each ended."""
    options.dir.mkdir(parents=True, exist_ok=True)
    first_port, runs = options.port or free_ports(200 * options.shards), {}
    with contextlib.ExitStack() as cleanups:
        for index in range(options.shards):
            seed = options.seed + index * options.rounds
            own = ["--shards", "1", "--seed", str(seed), "--port", str(first_port + 200 * index)]
            with (path := options.dir / f"seed-{seed}.txt").open("w") as output:
                command = [sys.executable, "-m", __package__, *sys.argv[1:], *own]
                runs[path] = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)
            cleanups.enter_context(runs[path])
            cleanups.callback(runs[path].terminate)
        for path, run in runs.items():
            print(f"{path}: {'FAILED' if run.wait() else 'no violation'}", flush=True)
            for line in path.read_text().splitlines():
                if line.startswith(("VIOLATION", "Seed ")) or line.endswith(SUMMARY):
                    print(f"    {line}")
    return int(any(run.returncode for run in runs.values()))


def main() -> Verdict:
    options = parse()
    if options.command == "story":
        print(story.tell(record.load(options.record)))
        sys.exit()
    if options.command == "check":
        return judge(record.load(options.record))

    def plan(seed: int) -> Plan:
        folder = options.dir.resolve() / f"seed-{seed}"
        return Plan(folder, seed, options.seconds, options.port, 4, options.patience, options.rate)

    if options.command == "watch":
        return watch(["--config", options.config], plan(options.seed))
    if options.command == "scale":
        if options.failure == "slow-checkpoint":
            return scale.slow_checkpoint(plan(options.seed))
        if options.failure == "orphans":
            return scale.orphans(plan(options.seed), options.rewinds)
        return scale.dirty_pages(plan(options.seed), options.pages)
    if options.shards > 1:
        sys.exit(side_by_side(options))
    total = Verdict()
    for seed in range(options.seed, options.seed + options.rounds):
        this = plan(seed)
        this.settings, this.episodes, this.deck = options.set, options.episode, options.draw
        this.gateway = has_gateway(PROGRAM)
        if not options.episode:
            this.on_demand, this.second_repository = True, seed % 2 == 1
        total += torture(this)
        if total.violations:
            print(f"Seed {seed} broke a promise. Its record and shard are in {this.folder}.")
            break
    return total


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    verdict = main()
    print(verdict)
    sys.exit(1 if verdict.violations else 0)
