"""Records a shard under load and faults, and checks the record. Exits 0 only if every promise held."""

import argparse
import random
import shutil
import sys
from pathlib import Path

from bench.tools import SCRATCH, prepare_path

from .checker import check
from .faults import ALL
from .run import Options, audit


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, argument_default=argparse.SUPPRESS)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--scratch", type=Path, default=SCRATCH, help="where to make the run's folder")
    parser.add_argument("--seconds", type=float)
    parser.add_argument("--faults", nargs="+", choices=ALL)
    parser.add_argument("--standbys", type=int)
    parser.add_argument("--clients", type=int, help="pgbench's connections")
    parser.add_argument("--rows", type=int, help="the size of pgbench's table")
    parser.add_argument("--peak", type=int, help="receipts a second to add, with default settings")
    parser.add_argument("--port", type=int, help="the first of 200 ports")
    parser.add_argument("--clock-error", type=float, help="seconds by which the nodes' clocks may differ")
    parser.add_argument("--step-limit", type=float, help="seconds after which a step counts as stuck")
    parser.add_argument("--config", type=Path, help="audit this empty shard, and inflict no faults")
    parser.add_argument(
        "--set", dest="settings", action="append", help="for the shard; with --config, for restored copies"
    )
    options = Options(**vars(parser.parse_args()))
    options.scratch = options.scratch.resolve() / f"tideline-audit-{options.seed}"
    prepare_path()
    print(f"seed {options.seed}", flush=True)
    record = audit(options)
    violations = check(record)
    for name, count in sorted(record.counts.items()):
        print(f"{count:>10,}  {name}")
    for rule, details in violations.items():
        print(f"FAILED {rule}, {len(details)} times. The first: {details[0]}")
    if violations:
        record.save(options.scratch / "record.json")
        print(f"The record and the nodes' logs are in {options.scratch}")
        return 1
    shutil.rmtree(options.scratch)
    print("Every promise held.")
    return 0


sys.exit(main())
