#!/usr/bin/env python3
"""The rate and the failed attempts of payments to a busy payee, at each isolation level."""

import argparse
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import shards
import tools
from shards import sql

LEDGER = Path(__file__).parent / "workloads/ledger"
LEVELS = ("READ COMMITTED", "SERIALIZABLE")
PAYER = "SELECT balance FROM accounts WHERE id = :payer;\n"
# Each read takes a round trip of its own, before the payment's writes.
READS = {
    "blind": "",
    "payer": PAYER,
    "payee-open": PAYER + "SELECT holder FROM accounts WHERE id = :payee;\n",
    "payee-balance": PAYER + "SELECT balance FROM accounts WHERE id = :payee;\n",
    "payee-locked": PAYER + "SELECT balance FROM accounts WHERE id = :payee FOR UPDATE;\n",
}


def script_for(reads: str, level: str) -> str:
    begin, pipeline = f"BEGIN ISOLATION LEVEL {level};\n", "\\startpipeline\n"
    start = begin + reads + pipeline if reads else pipeline + begin
    return (LEDGER / "load.sql").read_text().replace(pipeline + "BEGIN;\n", start)


def pay(args: argparse.Namespace, shard: shards.Shard, script: Path) -> dict[str, float]:
    def spent_s() -> float:
        return tools.processor_s(shards.process_tree(shard.pid(shard.primary())))

    before = spent_s()
    words = ["pgbench", "-n", "-M", "prepared", "-c", args.clients, "-j", 4, "-T", args.seconds, "-f", script]
    words += ["--max-tries=1000", f"-Daccounts={args.accounts}", shard.conninfo(shard.primary())]
    output = subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout

    def figure(label: str) -> float:
        return float(re.findall(label + r" ([0-9.]+)", output)[0])

    payments, retries = figure("actually processed:"), figure("total number of retries:")
    figures = {"tps": figure("tps ="), "failed %": 100 * retries / (payments + retries)}
    if isinstance(shard, shards.Tideline):  # PostgreSQL's sessions have taken their time with them.
        figures["us"] = 1e6 * (spent_s() - before) / payments
    return figures


def measure(args: argparse.Namespace, system: str, shard: shards.Shard) -> None:
    sql(shard.conninfo(), (LEDGER / "setup.sql").read_text().replace(":accounts", str(args.accounts)))
    script = args.dir / "load.sql"
    for load in args.loads:
        rounds: dict[str, list[dict[str, float]]] = {level: [] for level in args.levels}
        for _ in range(args.rounds):
            for level in args.levels:
                script.write_text(script_for(READS[load], level))
                rounds[level].append(pay(args, shard, script))
        for level, runs in rounds.items():
            medians = (f"{name} {statistics.median(run[name] for run in runs):.3f}" for name in runs[0])
            print(
                f"{system}, {load}, {level}:",
                ", ".join(medians),
                [round(run["tps"]) for run in runs],
                flush=True,
            )
    if sql(shard.conninfo(), "SELECT sum(balance) FROM accounts") != "0":
        raise SystemExit("the books do not balance")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", choices=("tideline", "postgres"), help="only this one")
    parser.add_argument("--loads", nargs="+", choices=READS, default=list(READS))
    parser.add_argument("--levels", nargs="+", default=LEVELS)
    parser.add_argument("--port", type=int, help="the first of 100")
    for name, default in {
        "accounts": 1_000_000,
        "clients": 64,
        "seconds": 4,
        "rounds": 3,
        "cache-mb": 1024,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    tools.prepare_path()
    args.port, args.standbys, args.log_gb, args.set = args.port or tools.free_ports(), 1, 2, []
    for system in [args.system] if args.system else ["tideline", "postgres"]:
        with tempfile.TemporaryDirectory(prefix="tideline-isolation-", dir=tools.SCRATCH) as folder:
            args.dir = Path(folder)
            shard = shards.Postgres(args) if system == "postgres" else shards.Tideline(args)
            try:
                shard.up(lambda conninfo: None)
                measure(args, system, shard)
            finally:
                shard.down()
    return 0


if __name__ == "__main__":
    sys.exit(main())
