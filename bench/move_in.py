#!/usr/bin/env python3
"""Follows docs/streams.md: a PostgreSQL ledger moves in under load, through two failovers, and back."""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import shards
import tools
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from schema import lines_of
from shards import sql

from changes import PUBLISH, Publisher, load

PSQL = ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1"]
EXAMPLES = tools.ROOT / "docs/examples"


class Source(Publisher):
    def configure(self, name: str, follow: str = "", **overrides: str) -> None:
        super().configure(name, follow, archive_mode="off", synchronous_standby_names="", **overrides)


def say(step: str, **figures: object) -> None:
    rounded = {
        name: round(value, 1) if isinstance(value, float) else value for name, value in figures.items()
    }
    print(json.dumps({"step": step, **rounded}), flush=True)


class Move:
    def __init__(self, args: argparse.Namespace, old: str, shard: shards.Tideline) -> None:
        self.args, self.old, self.shard, self.new = args, old, shard, shard.conninfo()
        self.stopped_at = 0.0

    def wait_until(self, holds: Callable[[], object]) -> float:
        start = time.monotonic()
        while not holds():
            if time.monotonic() > start + self.args.limit:
                raise SystemExit(f"Gave up waiting.\n{self.shard.picture()}")
            time.sleep(0.05)
        return time.monotonic() - start

    def wait_for(self, conninfo: str, question: str) -> float:
        return self.wait_until(lambda: sql(conninfo, question, check=False) == "t")

    def catch_up(self) -> float:
        end = sql(self.old, "SELECT pg_logical_emit_message(true, 'move', '')")
        return self.wait_for(self.new, f"SELECT latest_end_lsn >= '{end}' FROM pg_stat_subscription")

    def lose_primary(self) -> None:
        lost = self.shard.primary()
        os.kill(self.shard.pid(lost), signal.SIGKILL)
        ask = ["tideline", "status", "--json", "--dir", str(self.shard.dir)]
        self.wait_until(
            lambda: json.loads(subprocess.run(ask, capture_output=True).stdout)["primary"] not in (None, lost)
        )
        self.shard.restart(lost)

    @contextmanager
    def paying(self, side: str, conninfo: str) -> Iterator[None]:
        """Begins once payments flow. It counts them, as the generator's check would lengthen the pause."""
        count = "SELECT sum(postings)::bigint / 2 FROM accounts"
        before = int(sql(conninfo, count) or 0)
        flags = ["--accounts", self.args.accounts, "--clients", self.args.clients, "--rate", self.args.rate]
        words = ["tideline-load", "pay", conninfo, *flags, "--batch", 8, "--seconds", 0, "--no-check"]
        words += [] if self.args.receipts else ["--receipts", "none"]
        log = self.args.dir / "payments.json"
        with open(log, "w") as output, subprocess.Popen(list(map(str, words)), stdout=output) as payer:
            try:
                self.wait_for(conninfo, f"SELECT ({count}) > {before}")
                if self.stopped_at:
                    say(f"payments moved to {side}", pause_s=time.monotonic() - self.stopped_at)
                yield
            finally:
                self.stopped_at = time.monotonic()
                payer.terminate()
        summary: dict[str, Any] = lines_of(log.read_text(), "summary")[0]
        stored = int(sql(conninfo, count) or 0) - before
        say(f"paid on {side}", tps=summary["tps"], acknowledged=summary["acknowledged"], stored=stored)
        if payer.returncode != 0 or stored != summary["acknowledged"]:
            raise SystemExit("Payments were lost or doubled.")

    def start_comparing(self) -> Callable[[], None]:
        """Takes a snapshot on each side. Payments may go on before the result is called for the verdict."""
        logs = [self.args.dir / "old.txt", self.args.dir / "new.txt"]
        readers = [
            subprocess.Popen([*PSQL, "-f", EXAMPLES / "fingerprint.sql", "-o", log, side])
            for log, side in zip(logs, (self.old, self.new), strict=True)
        ]
        self.wait_until(lambda: all(log.exists() and log.read_text() for log in logs))

        def judge() -> None:
            failed = [reader.wait() for reader in readers]
            old, new = (log.read_text().splitlines()[1:] for log in logs)
            say("compared", equal=old == new, tables=old)
            if any(failed) or old != new:
                raise SystemExit(f"The two sides differ: {new}")
            for log in logs:
                log.unlink()

        return judge

    def carry_sequences(self, source: str, target: str) -> None:
        statements = subprocess.check_output([*PSQL, "-f", EXAMPLES / "sequences.sql", source])
        subprocess.run([*PSQL, target], input=statements, check=True, stdout=subprocess.DEVNULL)

    def subscribe(self) -> None:
        schema = subprocess.check_output(
            ["pg_dump", "--schema-only", "--no-owner", "--no-publications", self.old]
        )
        subprocess.run([*PSQL, self.new], input=schema, check=True, stdout=subprocess.DEVNULL)
        for side in (self.old, self.new):
            sql(side, PUBLISH)
        start = time.monotonic()
        sql(self.new, f"CREATE SUBSCRIPTION move_in CONNECTION '{self.old}' PUBLICATION everything")
        self.wait_for(self.new, "SELECT bool_or(srsubstate IN ('s', 'r')) FROM pg_subscription_rel")
        self.lose_primary()
        self.wait_for(self.new, "SELECT bool_and(srsubstate IN ('s', 'r')) FROM pg_subscription_rel")
        say("copied, with a failover", seconds=time.monotonic() - start)
        say("caught up", seconds=self.catch_up())
        self.lose_primary()
        say("caught up after a failover", seconds=self.catch_up())
        self.wait_until(lambda: self.catch_up() < 1)

    def measure_backlog(self) -> None:
        """How fast the subscription works off a backlog while payments go on."""
        count = "SELECT sum(postings) / 2 FROM accounts"
        sql(self.new, "ALTER SUBSCRIPTION move_in DISABLE")
        time.sleep(self.args.seconds)
        before, start = float(sql(self.new, count) or 0), time.monotonic()
        sql(self.new, "ALTER SUBSCRIPTION move_in ENABLE")
        self.catch_up()
        applied = float(sql(self.new, count) or 0) - before
        say("worked off a backlog", payments_a_second=applied / (time.monotonic() - start))
        self.wait_until(lambda: self.catch_up() < 1)

    def prepare_way_back(self) -> None:
        login = conninfo_to_dict(
            self.new
        )  # PostgreSQL runs as another user, who may not read the shard's files.
        login["password"] = Path(login.pop("passfile")).read_text().splitlines()[0].split(":")[-1]
        source = make_conninfo(**login)
        sql(
            self.old,
            f"CREATE SUBSCRIPTION way_back CONNECTION '{source}' PUBLICATION everything"
            " WITH (copy_data = false)",
        )

    def run(self) -> None:
        say("filled", gigabytes=float(sql(self.old, "SELECT pg_database_size('postgres') / 1e9") or 0))
        with self.paying("PostgreSQL", self.old):
            self.subscribe()
            self.measure_backlog()
        self.catch_up()
        sql(self.new, "DROP SUBSCRIPTION move_in")
        self.carry_sequences(self.old, self.new)
        self.prepare_way_back()
        judge = self.start_comparing()
        with self.paying("Tideline", self.new):
            judge()
        end = sql(self.new, "SELECT pg_current_wal_lsn()")
        self.wait_for(self.new, f"SELECT confirmed_flush_lsn >= '{end}' FROM pg_replication_slots")
        sql(self.old, "DROP SUBSCRIPTION way_back")
        self.carry_sequences(self.new, self.old)
        judge = self.start_comparing()
        with self.paying("PostgreSQL", self.old):
            judge()
        load(self.args, self.old, "check")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, help="the first of 101")
    parser.add_argument("--receipts", action="store_true", help="each payment also replaces a receipt")
    parser.add_argument("--postgres-dir", default=tools.SCRATCH, help="where PostgreSQL keeps its data")
    parser.add_argument("--repo", type=Path, help="the shard's repository")
    parser.add_argument("--set", action="append", default=[], help="a setting of the shard")
    defaults = {
        "accounts": 750_000,
        "rate": 5000,
        "clients": 16,
        "seconds": 10,
        "cache-mb": 1024,
        "limit": 600,
        "standbys": 2,
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    tools.prepare_path()
    with (
        tempfile.TemporaryDirectory(prefix="tideline-move-", dir=tools.SCRATCH) as folder,
        tempfile.TemporaryDirectory(prefix="tideline-move-", dir=args.postgres_dir) as own,
    ):
        args.dir, args.port, args.log_gb = Path(folder), args.port or tools.free_ports(101), 1
        old = Source(
            argparse.Namespace(**vars(args) | {"dir": Path(own), "port": args.port + 100, "standbys": 0})
        )
        new = shards.Tideline(args, args.repo)
        try:
            old.up(lambda conninfo: print(end=load(args, conninfo, "fill")))
            new.up(lambda conninfo: None)
            Move(args, old.conninfo(), new).run()
        finally:
            new.down()
            old.down()
    return 0


if __name__ == "__main__":
    sys.exit(main())
