"""Checks Tideline's promises under load and faults. Exits with 0 only if none is broken."""

import argparse
import fnmatch
import functools
import random
import signal
import sys
from pathlib import Path

from . import episodes, record, scale, story
from .trial import Plan, torture, watch
from .verdict import Verdict, judge


def episodes_matching(pattern: str) -> list[episodes.Episode]:
    named = {episode.__name__: episode for episode in episodes.WEIGHTS}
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
    large.add_argument("failure", choices=["slow-checkpoint", "orphans", "dirty-pages"])
    large.add_argument("--pages", type=int, default=100_000, help="to dirty in one checkpoint")
    large.add_argument("--rewinds", type=int, default=10, help="among orphans")
    watching.add_argument("--config", required=True, help="the shard's settings")
    commands.add_parser("check", help="judge a record again").add_argument("record", type=Path)
    commands.add_parser("story", help="print a record as a timeline").add_argument("record", type=Path)
    return parser.parse_args()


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
    total = Verdict()
    for seed in range(options.seed, options.seed + options.rounds):
        this = plan(seed)
        this.settings, this.episodes = options.set, options.episode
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
