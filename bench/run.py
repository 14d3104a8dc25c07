#!/usr/bin/env python3
"""All benchmarks: the drill beside PostgreSQL and at peak, changes of primary, SQL, backup and restore."""

import argparse
import json
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import drill
import peak
import plot
import tools
from screen import Result, Screen, table
from workload import WORKLOADS

ROLE_CHANGES = {"failover": {"rounds": 10}, "switchover": {"rounds": 5}}
RIGS = {"full_size": "full-size", "rows": "rows", "five_nodes": "drill"}
RIG_CORES, RIG_MEMORY_GIB = 32, 120
PARTS = (*RIGS, "drill", *peak.VARIANTS, *ROLE_CHANGES, "many_shards", "sql", "plans", "schema", "backup")


def report(name: str, results: list[Result], out: Path) -> bool:
    print(f"\n{table(results)}")
    out.mkdir(parents=True, exist_ok=True)
    (out / f"{name}.json").write_text(json.dumps(results))
    if finished := [result for result in results if "rejoin" in result]:
        (out / f"{name}.svg").write_text(plot.draw(finished))
        print(f"\nRate and latency through the drill: {out / f'{name}.svg'}", flush=True)
    return all(map(drill.passed, results))


def changed(args: argparse.Namespace, settings: dict[str, Any]) -> argparse.Namespace:
    return argparse.Namespace(**vars(args) | settings)


def scale(args: argparse.Namespace, workload: Path) -> dict[str, Any]:
    """Unless a size is given, `payments` is five times the cache."""
    if args.var or workload.name != "payments":
        return {"var": args.var or [f"accounts={min(4_000_000, 125_000 * tools.cores())}"]}
    accounts = min(1_000_000, 31_250 * tools.cores())
    return {"var": [f"accounts={accounts}"], "cache_mb": max(64, accounts * 512 // 1_000_000)}


def run_beside_postgres(args: argparse.Namespace, workload: Path) -> bool:
    """PostgreSQL goes first, so that both systems hold the same fixed rate: one that it can reach."""
    results: list[Result] = []
    rate = args.rate
    # Its best: more clients only queue for a hot row.
    postgres_clients = args.postgres_clients or min(
        128 if workload.name == "uniform" else 32, 4 * tools.cores()
    )
    for system, clients in (("postgres", postgres_clients), ("tideline", args.clients)):
        print(f"\n{system}, {workload.name}", file=sys.stderr)
        settings = {"system": system, "clients": clients, "workload": workload, "rate": rate}
        settings |= scale(args, workload)
        results.insert(0, drill.run(changed(args, settings), Screen()))
        rate = rate or results[0].get("rate", 0)
    return report(workload.name, results, args.out)


def run_variant(args: argparse.Namespace, name: str) -> bool:
    variant = peak.VARIANTS[name]
    print(f"\ntideline, receipts: {variant.title}", file=sys.stderr)
    if needed := peak.lacks(args.peak_dir):
        print(f"Skipped {name}: it needs {needed}.")
        return True
    return report(name, [drill.run(changed(args, peak.settings(variant, args.peak_dir)), Screen())], args.out)


def run_script(args: argparse.Namespace, name: str) -> bool:
    command = [sys.executable, str(tools.ROOT / f"bench/{name}.py")]
    if name in ROLE_CHANGES and not peak.lacks(args.peak_dir):
        settings = peak.LOAD | ROLE_CHANGES[name] | {"dir": args.peak_dir}
        command += [f"--{key}={value}" for key, value in settings.items()]
    print(f"\n{name}", flush=True)
    return subprocess.run(command).returncode == 0


def run_rig(part: str) -> bool:
    if tools.cores() < RIG_CORES or tools.memory_mb() >> 10 < RIG_MEMORY_GIB:
        print(f"Skipped {part}: it needs {RIG_CORES} cores and {RIG_MEMORY_GIB} GiB of memory.")
        return True
    print(f"\n{part}", flush=True)
    return subprocess.run([sys.executable, tools.ROOT / "bench/rig.py", RIGS[part]]).returncode == 0


def run_part(args: argparse.Namespace, part: str) -> bool:
    if part in RIGS:
        return run_rig(part)
    if part == "drill":
        workloads = [args.workload] if args.workload else [WORKLOADS / "payments", WORKLOADS / "ledger"]
        outcomes = [run_beside_postgres(args, workload) for workload in workloads]
        return all(outcomes)
    return run_variant(args, part) if part in peak.VARIANTS else run_script(args, part)


def main() -> int:
    cores = tools.cores()
    parser = drill.make_parser(__doc__)
    parser.add_argument("--only", choices=PARTS, action="append", help="run this part; may be repeated")
    parser.add_argument("--peak-dir", type=Path, help="a new folder for the parts at peak, in place of --dir")
    parser.add_argument(
        "--out", type=Path, default=tools.ROOT / "build/bench", help="for results and the plot"
    )
    parser.add_argument("--postgres-clients", type=int, help="by default its best: 32, or 128 for uniform")
    parser.set_defaults(
        workload=None, seconds=10, clients=min(256, 8 * cores), threads=max(1, min(cores // 4, 8))
    )
    parser.set_defaults(cache_mb=min(8192, tools.memory_mb() // 12))
    args = parser.parse_args()
    args.peak_dir = args.peak_dir or args.dir
    tools.prepare_path()
    if not shutil.which("initdb"):
        parser.error("PostgreSQL's server programs are missing; use `make bench`, or set TIDELINE_PG_BIN")
    version = subprocess.run(["postgres", "--version"], capture_output=True, text=True).stdout.strip()
    print(f"{cores} cores, {tools.memory_mb() >> 10} GiB of memory, {version}", flush=True)

    failed = [part for part in args.only or PARTS if not run_part(args, part)]
    if failed:
        print(f"FAILED: {', '.join(failed)}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
