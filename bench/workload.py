"""Runs a workload's scripts, and makes the tables that the drill adds to it."""

import argparse
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from shards import sql

WORKLOADS = Path(__file__).resolve().parent / "workloads"


def run_script(args: argparse.Namespace, conninfo: str, name: str) -> str:
    command = ["psql", "-XAtq", "-vON_ERROR_STOP=1", *(f"-v{variable}" for variable in args.var)]
    command += ["-f", str(args.workload / name), conninfo]
    try:
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout
    except subprocess.CalledProcessError as error:
        error.add_note(error.stderr)
        raise


def fill(args: argparse.Namespace, conninfo: str) -> None:
    run_script(args, conninfo, "setup.sql")
    add_drill_tables(conninfo)


def fill_aged_rows(conninfo: str, accounts: int) -> None:
    """The tables of `payments`, with no receipts and nothing that compresses.

    Each stretch of keys is loaded in two parts, so its leaves are half full to full, as after years.
    """
    sql(conninfo, (WORKLOADS / "payments/setup.sql").read_text().partition("INSERT")[0])
    holders = [
        "INSERT INTO accounts SELECT n, 0, 4, encode(gen_random_bytes(80), 'hex')"
        f" FROM generate_series(1, {accounts}) n"
    ]
    transfers = [
        "INSERT INTO transfers (id, payer, payee, amount)"
        f" SELECT h::uuid, 0, 1 + n % {accounts}, 1 + n % 50000"
        f" FROM (SELECT n, md5(n::text) h FROM generate_series(1, {2 * accounts}) n) s"
        f" WHERE n % 1000 {side} 1000 * power(2::float8, -get_byte(decode(h, 'hex'), 1) / 256::float8)"
        " ORDER BY 1"
        for side in ("<", ">=")
    ]
    entries = [
        "INSERT INTO entries SELECT 1 + n / 4, 1 + n % 4, (1 + n / 2 * 7919 % 50000) * (1 - n % 2 * 2)"
        f" FROM generate_series(0::bigint, {4 * accounts - 1}) n"
        f" WHERE n * 618 % 1000 {side} 1000 * power(2::float8, -(n / 300 % 256) / 256::float8)"
        for side in ("<", ">=")
    ]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda parts: [sql(conninfo, part) for part in parts], [holders, transfers, entries]))
    add_drill_tables(conninfo)


def add_drill_tables(conninfo: str) -> None:
    sql(conninfo, "CREATE TABLE drill_clock (id integer PRIMARY KEY, ms bigint NOT NULL)")
    sql(conninfo, "CREATE TABLE drill_batch (id bigint PRIMARY KEY, note text NOT NULL)")
    sql(conninfo, "INSERT INTO drill_clock VALUES (1, 0)")


def invariants_hold(args: argparse.Namespace, conninfo: str) -> bool:
    verdicts = run_script(args, conninfo, "check.sql").splitlines()
    return bool(verdicts) and all(verdict.endswith("|t") for verdict in verdicts)


def count(conninfo: str, table: str = "transfers WHERE payer <> 0") -> int:
    """By default, the transfers that were made since the fill."""
    return int(sql(conninfo, f"SELECT count(*) FROM {table}") or 0)


def start_batch_job(conninfo: str, rows: int) -> subprocess.Popen[bytes]:
    """It never commits."""
    insert = f"INSERT INTO drill_batch SELECT n, repeat(md5(n::text), 5) FROM generate_series(1, {rows}) AS n"
    return subprocess.Popen(["psql", "-Xq", "-c", "BEGIN", "-c", insert, conninfo], stderr=subprocess.DEVNULL)
