#!/usr/bin/env python3
"""What it costs a shard to send a quarter of its payments to others, and how soon they are credited."""

import argparse
import contextlib
import re
import statistics
import subprocess
import sys
import time

import shards
import tools
from shards import sql

EXAMPLES = tools.ROOT / "docs/examples"
WORKLOAD = tools.ROOT / "bench/workloads/receipts"
ACCOUNTS = 100_000
TIMED = f"""
    ALTER TABLE outbox ADD sent_at timestamptz DEFAULT clock_timestamp();
    ALTER TABLE received ADD booked_at timestamptz DEFAULT clock_timestamp();
    ALTER TABLE accounts ADD postings bigint DEFAULT 0;
    INSERT INTO accounts SELECT n, 1e15 FROM generate_series(1, {ACCOUNTS}) n"""


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), check=True, stdout=subprocess.PIPE, text=True).stdout


class Bank:
    def __init__(
        self, args: argparse.Namespace, sender: shards.Tideline, receivers: list[shards.Tideline]
    ) -> None:
        self.args, self.sender, self.receivers = args, sender, receivers
        for number, shard in enumerate([sender, *receivers]):
            run(
                "psql",
                "-Xq",
                "-vON_ERROR_STOP=1",
                f"-vshard=s{number}",
                "-f",
                EXAMPLES / "outbox.sql",
                shard.conninfo(),
            )
            sql(shard.conninfo(), TIMED)
        setup = (WORKLOAD / "setup.sql").read_text().split(";\n")
        sql(sender.conninfo(), ";".join(each for each in setup if "accounts" not in each))
        source = sender.conninfo(sender.primary()).replace("'", "''")
        for number, shard in enumerate(receivers, 1):
            rows = f"outbox WHERE (receiver = 's{number}') WITH (publish = 'insert')"
            sql(
                sender.conninfo(),
                f"INSERT INTO peers VALUES ('s{number}'); CREATE PUBLICATION s{number} FOR TABLE {rows}",
            )
            sql(
                shard.conninfo(), f"CREATE SUBSCRIPTION s{number} CONNECTION '{source}' PUBLICATION s{number}"
            )
        self.remote = sender.dir / "remote.sql"
        receiver = f"'s' || (1 + :slot % {len(receivers)})"
        send = f"SELECT send(gen_random_uuid(), :payer, {receiver}, :payee, :amount);\n"
        self.remote.write_text(re.sub("(UPDATE accounts.*\n)+", send, (WORKLOAD / "load.sql").read_text()))

    def subscribe(self, action: str) -> None:
        for number, shard in enumerate(self.receivers, 1):
            sql(shard.conninfo(), f"ALTER SUBSCRIPTION s{number} {action}")

    def catch_up(self) -> None:
        end = sql(self.sender.conninfo(), "SELECT pg_current_wal_lsn()")
        for shard in self.receivers:
            while sql(shard.conninfo(), f"SELECT latest_end_lsn >= '{end}' FROM pg_stat_subscription") != "t":
                time.sleep(0.1)

    def pay(self, sends: bool) -> dict[str, float]:
        groups = {"sender": [self.sender], "receivers": self.receivers}
        pids = {name: [shard.pid(shard.primary()) for shard in group] for name, group in groups.items()}
        since = sql(self.sender.conninfo(), "SELECT now()")
        before = {name: tools.processor_s(group) for name, group in pids.items()}
        scripts = ["-f", f"{WORKLOAD}/load.sql@3", *(["-f", f"{self.remote}@1"] if sends else [])]
        limits = [
            "-c",
            self.args.clients,
            "-j",
            4,
            "-T",
            self.args.seconds,
            *(["-R", self.args.rate] if self.args.rate else []),
        ]
        primary = self.sender.conninfo(self.sender.primary())
        output = run("pgbench", "-n", "-M", "prepared", *limits, *scripts, f"-Daccounts={ACCOUNTS}", primary)
        spent = {name: tools.processor_s(group) - before[name] for name, group in pids.items()}
        payments = float(re.findall(r"actually processed: (\d+)", output)[0])
        figures = {
            "tps": payments / self.args.seconds,
            "sender's us a payment": 1e6 * spent["sender"] / payments,
        }
        if sends:
            self.catch_up()
            delays = self.delays_ms(since)
            figures["receivers' us a credit"] = 1e6 * spent["receivers"] / len(delays)
            figures |= {"median delay ms": statistics.median(delays), "longest delay ms": max(delays)}
        return figures

    def delays_ms(self, since: str | None) -> list[float]:
        def times(shard: shards.Tideline, table: str, column: str) -> dict[str, float]:
            question = f"SELECT key, extract(epoch FROM {column}) FROM {table} WHERE {column} > '{since}'"
            lines = (sql(shard.conninfo(), question) or "").split()
            return {key: float(at) for key, at in (line.split("|") for line in lines)}

        booked = {
            key: at for shard in self.receivers for key, at in times(shard, "received", "booked_at").items()
        }
        return [1000 * (booked[key] - at) for key, at in times(self.sender, "outbox", "sent_at").items()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, help="payments a second; by default as many as it can")
    for name, default in {"receivers": 8, "clients": 64, "seconds": 3, "rounds": 3, "cache-mb": 1024}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    tools.prepare_path()
    with contextlib.ExitStack() as stack:
        started = []
        for number in range(1 + args.receivers):
            own = argparse.Namespace(port=None, cache_mb=args.cache_mb if number == 0 else 128)
            started.append(stack.enter_context(shards.primary_and_standby(own)))
        bank = Bank(args, started[0], started[1:])
        rounds: dict[str, list[dict[str, float]]] = {"alone": [], "sending": []}
        for _ in range(args.rounds):
            bank.catch_up()
            bank.subscribe("DISABLE")
            rounds["alone"].append(bank.pay(sends=False))
            bank.subscribe("ENABLE")
            bank.catch_up()
            rounds["sending"].append(bank.pay(sends=True))
        for name, runs in rounds.items():
            for figure in runs[0]:
                print(f"{name}: {figure}", [round(each[figure]) for each in runs])
    return 0


if __name__ == "__main__":
    sys.exit(main())
