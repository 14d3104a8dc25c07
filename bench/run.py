#!/usr/bin/env python3
"""All benchmarks, beside PostgreSQL: the peak drill, failovers, switchovers, SQL, and backup and restore."""

import argparse
import json
import shutil
import subprocess
import sys
from pathlib import Path

import drill
import plot
import tools
from screen import Result, Screen, table
from workload import WORKLOADS

PEAK_SPACE_BYTES = 60 * 10**9
PARTS = ("drill", "peak", "failover", "switchover", "many_shards", "sql", "backup")


def report(name: str, results: list[Result], out: Path) -> bool:
    print(f"\n{table(results)}")
    out.mkdir(parents=True, exist_ok=True)
    (out / f"{name}.json").write_text(json.dumps(results))
    if finished := [result for result in results if "series" in result]:
        (out / f"{name}.svg").write_text(plot.draw(finished))
        print(f"\nRate and latency through the drill: {out / f'{name}.svg'}", flush=True)
    return all(map(drill.passed, results))


def run_drills(args: argparse.Namespace) -> bool:
    """PostgreSQL goes first, so that both systems hold the same fixed rate: one that it can reach."""
    results: list[Result] = []
    for system, clients in (("postgres", args.postgres_clients), ("tideline", args.clients)):
        print(f"\n{system}, {args.workload.name}", file=sys.stderr)
        result = drill.run(
            argparse.Namespace(**vars(args) | {"system": system, "clients": clients}), Screen()
        )
        args.rate = args.rate or result.get("rate", 0)
        results.insert(0, result)
    return report("drill", results, args.out)


def run_peak(args: argparse.Namespace) -> bool:
    """The drill at the load that Tideline is built for, which PostgreSQL cannot reach."""
    print("\ntideline, receipts at 40,000 a second", file=sys.stderr)
    if shutil.disk_usage(args.dir.parent).free < PEAK_SPACE_BYTES or tools.cores() < 16:
        print(f"Skipped: it needs 16 cores, and {PEAK_SPACE_BYTES // 10**9} GB free in {args.dir.parent}.")
        return True
    peak = {"system": "tideline", "workload": WORKLOADS / "receipts", "rate": 40_000, "clients": 256}
    return report("peak", [drill.run(argparse.Namespace(**vars(args) | peak), Screen())], args.out)


def main() -> int:
    cores = tools.cores()
    parser = drill.make_parser(__doc__)
    parser.add_argument("--only", choices=PARTS, help="run one part")
    parser.add_argument(
        "--out", type=Path, default=tools.ROOT / "build/bench", help="for results and the plot"
    )
    parser.add_argument("--postgres-clients", type=int, default=min(32, 4 * cores), help="its best is fewer")
    parser.set_defaults(clients=min(128, 8 * cores), threads=max(1, min(cores // 4, 8)))
    parser.set_defaults(cache_mb=min(8192, tools.memory_mb() // 12))
    args = parser.parse_args()
    args.var = args.var or [f"accounts={min(4_000_000, 125_000 * cores)}"]
    tools.prepare_path()
    if not shutil.which("initdb"):
        parser.error("PostgreSQL's server programs are missing; use `make bench`, or set TIDELINE_PG_BIN")
    version = subprocess.run(["postgres", "--version"], capture_output=True, text=True).stdout.strip()
    print(f"{cores} cores, {tools.memory_mb() >> 10} GiB of memory, {version}", flush=True)

    def run_part(part: str) -> bool:
        if part == "drill":
            return run_drills(args)
        if part == "peak":
            return run_peak(args)
        return subprocess.run([sys.executable, tools.ROOT / f"bench/{part}.py"]).returncode == 0

    failed = [part for part in ([args.only] if args.only else PARTS) if not run_part(part)]
    if failed:
        print(f"FAILED: {', '.join(failed)}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
