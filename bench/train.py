#!/usr/bin/env python3
"""Runs a little of everything on a small shard, so that the compiler learns which paths matter."""

import argparse
import os
import subprocess

import plans
import tools

import sql

ACCOUNTS = 40_000  # More than the cache holds.
ROWS = 50_000
LOADS = (
    ["--batch", "8"],
    ["--batch", "8", "--receipts", "none"],
    ["--receipts", "client"],
    ["--receipts", "none", "--unprepared"],
    ["--receipts", "none", "--stepwise"],
)


def load(command: str, conninfo: str, *options: str) -> None:
    words = ["tideline-load", command, conninfo, "--accounts", str(ACCOUNTS), *options]
    subprocess.run(words, check=True, stdout=subprocess.DEVNULL)


def main() -> None:
    tools.prepare_path()
    os.environ["PGOPTIONS"] = "-c client_min_messages=warning"
    args = argparse.Namespace(port=None, cache_mb=64, clients=2, seconds=1)
    with sql.started("tideline", args) as subject:
        load("fill", subject.conninfo)
        for options in LOADS:
            load("pay", subject.conninfo, "--clients", "16", "--threads", "1", "--seconds", "2", *options)
        subject.run("DROP TABLE accounts, transfers, entries, receipts")
        subject.measure(ROWS)
        setup, cases = plans.read_cases(ROWS // 2)
        for statement in setup:
            subject.run(statement)
        for statements in cases.values():
            subject.run(statements)


if __name__ == "__main__":
    main()
