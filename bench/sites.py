#!/usr/bin/env python3
"""Two sites on one machine, each with its own etcd and MinIO, under load. One is lost, and comes back.

Each site archives to its own repository and, through a relay, to the other's. `west` follows `east`, and is
promoted when that is lost. Then `east` returns as a follower, and a planned move makes it the primary again.
Every acknowledged payment is recorded. It fails unless each is in the shard, or `discarded` lists its values.
"""

import argparse
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from subprocess import CalledProcessError
from typing import Any

import tools
import workload
from backup import minio
from load import Heartbeat, Pgbench, Sample, lag_s
from prober import Prober
from relay import Relay
from shards import Tideline, position, sql

KEYS_A_CLIENT, KEYS_A_RUN, AMOUNTS = 10**8, 10**12, 50_000
STORE_PORT, RELAY_PORT, PORTS_A_SITE = 100, 101, 200  # Past a site's first.
SETTLING_S = 3


def write_numbered_workload(name: str, folder: Path) -> Path:
    """That workload, with a key that tells a payment's client and turn, and so its amount."""
    folder.mkdir()
    key = f"\\set turn :turn + 1\n\\set key :first + :client_id * {KEYS_A_CLIENT} + :turn\n"
    for script in (workload.WORKLOADS / name).iterdir():
        text = script.read_text().replace("gen_random_uuid()", ":key").replace(" uuid ", " bigint ")
        text = text.replace("\\set amount random(1, 50000)", f"{key}\\set amount 1 + :key % {AMOUNTS}")
        (folder / script.name).write_text(text)
    return folder


class Payments(Pgbench):
    def __init__(self, args: argparse.Namespace, conninfo: str, run: int, seconds: int, rate: int) -> None:
        self.first = run * KEYS_A_RUN
        self.keys: set[int] = set()
        numbered = argparse.Namespace(**vars(args) | {"var": [*args.var, "turn=0", f"first={self.first}"]})
        super().__init__(numbered, conninfo, seconds, rate)

    def read_logs(self) -> Iterator[Sample]:
        lines = (line.split() for log in Path(self.logs.name).iterdir() for line in log.open())
        for client, count in Counter(int(fields[0]) for fields in lines if fields[2].isdigit()).items():
            first = self.first + client * KEYS_A_CLIENT + 1
            self.keys.update(range(first, first + count))
        return super().read_logs()


class Sites:
    def __init__(self, args: argparse.Namespace, stack: ExitStack) -> None:
        self.args, self.stack = args, stack
        self.loads: list[Payments] = []
        self.figures: dict[str, Any] = {}
        self.near: dict[str, list[str]] = {}
        self.far: dict[str, list[str]] = {}
        for index, name in enumerate(("east", "west")):
            self.start_store(name, args.port + index * PORTS_A_SITE)
        self.east = self.shard("east", args.port, self.near["east"] + self.far["west"])
        self.west = self.shard("west", args.port + PORTS_A_SITE, self.near["west"] + self.far["east"])

    def start_store(self, name: str, port: int) -> None:
        folder = self.args.dir / f"{name}-store"
        folder.mkdir()
        self.near[name] = self.stack.enter_context(minio(folder, port + STORE_PORT))
        self.near[name].append(f"repo=s3://backups/{name}")
        relay = Relay(port + RELAY_PORT, port + STORE_PORT, self.args.round_trip_ms / 1e3, 1e9)
        self.stack.enter_context(relay)
        self.stack.callback(relay.shutdown)
        far = [*self.near[name], f"s3_endpoint=http://127.0.0.1:{port + RELAY_PORT}"]
        self.far[name] = [f"second_{setting}" for setting in far]
        if name == "east":
            self.link_to_east = relay

    def shard(self, name: str, port: int, settings: list[str]) -> Tideline:
        own = {"dir": self.args.dir / name, "port": port, "set": settings + self.args.set}
        shard = Tideline(argparse.Namespace(**vars(self.args) | own))
        self.stack.callback(shard.down)
        return shard

    def note(self, **figures: object) -> None:
        self.figures |= {key: round(it, 2) if isinstance(it, float) else it for key, it in figures.items()}
        print({key: self.figures[key] for key in figures}, file=sys.stderr)

    def pay(self, shard: Tideline, rate: int, seconds: int = 3600) -> Payments:
        self.loads.append(Payments(self.args, shard.conninfo(), len(self.loads), seconds, rate))
        return self.loads[-1]

    def acknowledged(self) -> set[int]:
        return {key for load in self.loads for key in load.keys}

    def lacking_in(self, shard: Tideline) -> set[int]:
        rows = sql(shard.conninfo(), f"SELECT id FROM transfers WHERE amount = 1 + id % {AMOUNTS}") or ""
        return self.acknowledged() - set(map(int, rows.split()))

    def start(self, shard: Tideline) -> None:
        shard.up(lambda conninfo: workload.fill(self.args, conninfo))
        shard.backup()

    def flat_out(self, shard: Tideline) -> dict[str, float]:
        primary = [shard.pid(shard.primary())]
        before, load = tools.processor_s(primary), self.pay(shard, 0, self.args.cost_seconds)
        load.finish()
        spent_us = (tools.processor_s(primary) - before) * 1e6
        return {"tps": load.window()["tps"], "primary_us": round(spent_us / load.acknowledged, 1)}

    def found(self) -> None:
        self.start(self.east)
        while not position(self.east.status()["second_repo"]["archived_lsn"]):
            time.sleep(0.2)
        while "complete" not in self.east.run("backup", "list", "--second"):
            time.sleep(0.2)
        self.west.settings += ["--follow", "s3://backups/west"]
        self.west.up(lambda conninfo: None)
        self.west.conninfos[""] += " target_session_attrs=read-write"  # For after its promotion.

    def await_west(self) -> None:
        goal = self.east.log_position()
        while min(position(node["replayed_lsn"]) for node in self.west.status()["nodes"]) < goal:
            time.sleep(0.2)

    def measure_cost(self) -> None:
        """In turn with the follower's replay paused, and running. The second repository is there in both."""
        runs: dict[str, list[dict[str, float]]] = {"pause": [], "resume": []}
        for command in [*runs] * (3 if self.args.cost_seconds else 0):
            self.west.run(command)
            if command == "resume":
                self.await_west()
            runs[command].append(self.flat_out(self.east))
        self.await_west()
        self.note(top_paused=runs["pause"], top_followed=runs["resume"])

    def lose_east(self) -> None:
        load, heartbeat = self.pay(self.east, self.args.rate), Heartbeat(self.east.conninfo())
        time.sleep(SETTLING_S)
        lags, began = [], time.time()
        while time.time() < began + self.args.seconds:
            lags.append(lag_s(self.west.conninfo("n1")))
            time.sleep(0.2)
        heartbeat.stop()
        for pid in [self.east.pid(name) for name in self.east.names()]:
            os.kill(pid, signal.SIGKILL)
        self.link_to_east.open.clear()
        lost_at = time.time()
        self.west.run("promote", "--yes")
        sql(self.west.conninfo(), "UPDATE drill_clock SET ms = 0")
        self.note(outage_s=time.time() - lost_at, median_lag_s=statistics.median(lags), worst_lag_s=max(lags))
        load.stop()
        self.east.down()
        self.note(tps=load.window(began)["tps"])

    def bring_east_back(self) -> set[int]:
        """Gives the payments that it lists, with their right amounts."""
        lacking, load = self.lacking_in(self.west), self.pay(self.west, self.args.rate)
        time.sleep(self.args.away)
        self.link_to_east.open.set()
        began = time.time()
        with suppress(CalledProcessError):  # Its nodes start, and meet the fence.
            self.east.run("cluster", "up")
        fullest = json.loads(self.east.run("follow", "--json"))["longest_log"]
        self.note(rejoin_s=time.time() - began, rejoin=self.east.rejoin_detail(fullest))
        load.stop()
        listed = set()
        for commit in json.loads(self.east.run("discarded", fullest, "--json"))["transactions"]:
            for write in commit["writes"]:
                if write["table"] == "transfers" and write.get("after"):
                    names, values = (part.split(", ") for part in write["after"][1:-1].split(")=("))
                    row = dict(zip(names, values, strict=True))
                    if int(row["amount"]) == 1 + int(row["id"]) % AMOUNTS:
                        listed.add(int(row["id"]))
        rewound = all(self.east.rejoin_method(name) == "rewind" for name in self.east.names())
        self.note(lacking=len(lacking), unlisted=len(lacking - listed), all_rewound=rewound)
        return listed

    def move_back(self, listed: set[int]) -> None:
        load, prober = self.pay(self.west, self.args.rate), Prober(self.west.conninfo(), 0.01)
        time.sleep(SETTLING_S)
        began, heir = time.time(), Prober(self.east.conninfo(), 0.01)
        self.east.run("promote", "--planned", "--yes")
        while not heir.commits:
            time.sleep(0.1)
        for each in (prober, heir):
            each.longest_gap_s(began)  # It stops.
        self.note(move_pause_s=heir.commits[0] - prober.commits[-1])
        load.stop()
        self.west.run("follow")
        self.note(acknowledged=len(self.acknowledged()), lost=len(self.lacking_in(self.east) - listed))
        self.east.run("cluster", "up")
        nodes = [site.conninfo(name) for site in (self.east, self.west) for name in site.names()]
        self.note(
            invariants_hold=all(workload.invariants_hold(self.args, node) for node in nodes),
            same_pages=self.east.same_pages(),
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=int, default=20_000, help="payments a second")
    parser.add_argument("--workload", choices=["ledger", "receipts"], default="ledger")
    parser.add_argument("--seconds", type=int, default=10, help="for which the lag is measured")
    parser.add_argument("--cost-seconds", type=int, default=3, help="of each run that measures the cost")
    parser.add_argument("--away", type=int, default=10, help="seconds until the lost site returns")
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--standbys", type=int, default=2, help="in each site")
    parser.add_argument("--cache-mb", type=int, default=512)
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--dir", type=Path, default=tools.SCRATCH)
    parser.add_argument("--port", type=int, help=f"the first of {2 * PORTS_A_SITE}")
    args = parser.parse_args()
    tools.prepare_path()
    args.port, args.var = args.port or tools.free_ports(2 * PORTS_A_SITE), [f"accounts={args.accounts}"]
    with (
        tempfile.TemporaryDirectory(prefix="tideline-sites-", dir=args.dir) as folder,
        ExitStack() as stack,
    ):
        args.dir, args.workload = (
            Path(folder),
            write_numbered_workload(args.workload, Path(folder, "workload")),
        )
        sites = Sites(args, stack)
        try:
            sites.found()
            sites.measure_cost()
            sites.lose_east()
            sites.move_back(sites.bring_east_back())
        except CalledProcessError as error:
            error.add_note(error.stderr)
            raise
    figures = sites.figures
    print(json.dumps(figures))
    sound = figures["invariants_hold"] and figures["same_pages"]
    return 0 if sound and figures["unlisted"] == figures["lost"] == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
