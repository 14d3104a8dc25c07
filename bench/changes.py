#!/usr/bin/env python3
"""What publishing every table costs payments, and how fast one slot drains them, beside PostgreSQL."""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import shards
import tools
from schema import lines_of
from shards import sql

PUBLISH = "CREATE PUBLICATION everything FOR ALL TABLES"


class Publisher(shards.Postgres):
    def configure(self, name: str, follow: str = "", **overrides: str) -> None:
        super().configure(name, follow, wal_level="logical", **overrides)


def load(args: argparse.Namespace, conninfo: str, command: str, *options: object) -> str:
    words = ["tideline-load", command, conninfo, "--accounts", args.accounts, *options]
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


def processor_s(shard: shards.Shard) -> float:
    return tools.processor_s(shards.process_tree(shard.pid(shard.primary())))


def pay(args: argparse.Namespace, shard: shards.Shard) -> dict[str, float]:
    def totals() -> tuple[float, ...]:
        count = sql(shard.conninfo(), "SELECT sum(postings) / 2 FROM accounts")
        return float(count or 0), shard.log_position(), processor_s(shard)

    before = totals()
    flags = ["--clients", args.clients, "--batch", 8, "--seconds", args.seconds]
    output = load(args, shard.conninfo(), "pay", *flags, *([] if args.receipts else ["--receipts", "none"]))
    payments, logged, spent = (now - then for now, then in zip(totals(), before, strict=True))
    top = lines_of(output, "summary")[0]["tps"]
    return {"payments": payments, "top": top, "log_bytes": logged / payments, "us": 1e6 * spent / payments}


def pay_and_drain(args: argparse.Namespace, shard: shards.Shard) -> dict[str, float]:
    receive = ["pg_recvlogical", "--dbname", shard.conninfo(shard.primary()), "--slot", "bench"]
    subprocess.run([*receive, "--create-slot", "--plugin=pgoutput"], check=True)
    figures = pay(args, shard)
    end = sql(shard.conninfo(), "SELECT pg_current_wal_lsn()")
    sql(shard.conninfo(), "UPDATE accounts SET balance = balance WHERE id = 1")  # So that it stops at once.
    options = ["-o", "proto_version=1", "-o", "publication_names=everything", f"--endpos={end}"]
    start = time.monotonic()
    subprocess.run([*receive, "--start", "--no-loop", "--file", os.devnull, *options], check=True)
    rows = figures["payments"] * (6 if args.receipts else 5)
    figures["rows_a_second"] = rows / (time.monotonic() - start)
    subprocess.run([*receive, "--drop-slot"], check=True)
    return figures


def measure(args: argparse.Namespace, shard: shards.Shard) -> dict[str, list[dict[str, float]]]:
    rounds: dict[str, list[dict[str, float]]] = {"not published": [], "published": []}
    load(args, shard.conninfo(), "fill")
    pay(args, shard)
    for _ in range(args.rounds):
        rounds["not published"].append(pay(args, shard))
        sql(shard.conninfo(), PUBLISH)
        rounds["published"].append(pay_and_drain(args, shard))
        sql(shard.conninfo(), "DROP PUBLICATION everything")
    return rounds


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--system", choices=("tideline", "postgres"), help="only this one")
    parser.add_argument("--receipts", action="store_true")
    parser.add_argument("--port", type=int, help="the first of 100")
    for name, default in {
        "accounts": 100_000,
        "clients": 32,
        "seconds": 3,
        "rounds": 5,
        "cache-mb": 1024,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    tools.prepare_path()
    args.port, args.standbys, args.log_gb, args.set = args.port or tools.free_ports(), 1, 2, []
    for system in [args.system] if args.system else ["tideline", "postgres"]:
        with tempfile.TemporaryDirectory(prefix="tideline-changes-", dir=tools.SCRATCH) as folder:
            args.dir = Path(folder)
            shard = Publisher(args) if system == "postgres" else shards.Tideline(args)
            try:
                shard.up(lambda conninfo: None)
                for name, rounds in measure(args, shard).items():
                    for figure in rounds[0]:
                        values = [round(each[figure], 1) for each in rounds]
                        print(f"{system}, {name}: {figure} {statistics.median(values)}", json.dumps(values))
            finally:
                shard.down()
    return 0


if __name__ == "__main__":
    sys.exit(main())
