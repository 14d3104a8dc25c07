#!/usr/bin/env python3
"""Many lightly loaded shards on one three-member etcd: idle cost, and losing every primary at once.

Each shard is made by `tideline init`, so all traffic uses TLS. A shard's outage is the longest gap between
the commits of its one client.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
import tools
from prober import Prober
from screen import Screen

NODES = ("n1", "n2", "n3", "n4", "n5")
PORTS_A_NODE = 5
PATIENCE_S = 120


def tideline(*words: object) -> str:
    return subprocess.run(
        ["tideline", *map(str, words)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


class Shard:
    def __init__(self, folder: Path, number: int, first_port: int) -> None:
        self.name, self.kit = f"shard-{number}", folder / f"shard-{number}"
        self.first_port = first_port + number * len(NODES) * PORTS_A_NODE
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.status: dict[str, Any] = {}

    def create(self, etcd_host: "Shard") -> None:
        words: list[object] = [
            "--out",
            self.kit,
            "--shard",
            self.name,
            "--repo",
            self.kit.parent / "repo" / self.name,
        ]
        settings = ["cache_size=64MiB", "log_buffer=8MiB"]
        for index, node in enumerate(NODES):
            words += ["--node", f"{node}=127.0.0.1:{self.first_port + index * PORTS_A_NODE}"]
            settings.append(f"{node}.data_dir={self.kit}-{node}")
        if etcd_host is not self:
            for index in range(3):
                words += ["--etcd", f"https://127.0.0.1:{etcd_host.first_port + index * PORTS_A_NODE + 3}"]
            files = {"ca": "ca.crt", "cert": "tls.crt", "key": "tls.key"}
            settings += [f"etcd_{kind}_file={etcd_host.kit}/secrets/{name}" for kind, name in files.items()]
        tideline("init", *words, *(word for setting in settings for word in ("--set", setting)))

    def start(self, node: str, command: str = "serve") -> None:
        with open(f"{self.kit}-{node}-{command}.log", "a") as log:
            config = self.kit / "nodes" / node / "node.toml"
            process = subprocess.Popen(["tideline", command, "--config", str(config)], stdout=log, stderr=log)
        self.processes[node if command == "serve" else f"{node} etcd"] = process

    def bring_up(self) -> None:
        tideline("init", "--out", self.kit, "--register")
        for node in NODES:
            self.start(node)
        self.await_all()
        with psycopg.connect(self.status["conninfo"]) as connection:
            connection.execute("CREATE TABLE drill_batch (id bigint PRIMARY KEY, note text)")

    def await_all(self) -> None:
        config = self.kit / "shard.toml"
        self.status = json.loads(tideline("status", "--config", config, "--wait", f"{PATIENCE_S}s", "--json"))

    def read(self, node: str, query: str) -> int:
        conninfo = next(each["conninfo"] for each in self.status["nodes"] if each["name"] == node)
        with psycopg.connect(conninfo) as connection:
            return int(connection.execute(query).fetchall()[0][0] or 0)

    def rejoin_s(self) -> float:
        node, began = self.status["primary"], time.time()
        self.start(node)
        while time.time() < began + PATIENCE_S:
            try:
                if time.time() - self.read(node, "SELECT max(id) FROM drill_batch") / 1e9 < 1:
                    return time.time() - began
            except psycopg.OperationalError:
                pass
            time.sleep(0.02)
        raise TimeoutError(f"{node} of {self.name} never rejoined")

    def processor_s(self) -> float:
        stats = (Path(f"/proc/{self.processes[node].pid}/stat").read_text().split() for node in NODES)
        return sum(int(fields[13]) + int(fields[14]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def spread(name: str, values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    return {f"median_{name}": round(statistics.median(ordered), 3), f"worst_{name}": round(ordered[-1], 3)}


def measure(shards: list[Shard], args: argparse.Namespace, screen: Screen) -> dict[str, float]:
    def on_all(work: Callable[[Shard], Any], at_once: int = len(shards)) -> list[Any]:
        with ThreadPoolExecutor(at_once) as pool:
            return list(pool.map(work, shards))

    screen.step(f"Starting {len(shards)} shards")
    for shard in shards:
        shard.create(shards[0])
    for node in NODES[:3]:
        shards[0].start(node, "serve-etcd")
    on_all(Shard.bring_up, 4)
    screen.done(f"{len(shards) * len(NODES)} nodes serve")

    screen.step("Idling")
    time.sleep(3)
    before = sum(shard.processor_s() for shard in shards)
    time.sleep(args.seconds)
    used = sum(shard.processor_s() for shard in shards) - before
    figures = {
        "idle_percent_of_a_core_a_node": round(100 * used / args.seconds / len(shards) / len(NODES), 2)
    }
    screen.done(f"{figures['idle_percent_of_a_core_a_node']}% of a core a node")

    screen.step("Killing every primary")
    probers = [Prober(shard.status["conninfo"], gap_s=0.02) for shard in shards]
    time.sleep(2)
    lost_at = time.time()
    for shard in shards:
        shard.processes[shard.status["primary"]].kill()
    time.sleep(args.seconds)
    figures |= spread("rejoin_s", on_all(Shard.rejoin_s))
    figures |= spread("outage_s", (prober.longest_gap_s(lost_at) for prober in probers))
    on_all(Shard.await_all, 4)
    stored = on_all(lambda shard: shard.read(shard.status["primary"], "SELECT count(*) FROM drill_batch"))
    figures["shards_that_lost_a_commit"] = sum(
        count < len(prober.commits) for count, prober in zip(stored, probers, strict=True)
    )
    figures["most_elections"] = max(shard.status["timeline"] for shard in shards) - 1
    screen.done(f"the slowest outage took {figures['worst_outage_s']} s")
    return figures


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, default=tools.SCRATCH / f"tideline-shards-{os.getpid()}")
    parser.add_argument("--shards", type=int, default=min(40, max(2, tools.cores() * 5 // 4)))
    parser.add_argument("--seconds", type=int, default=10, help="of idling, and that the primaries stay down")
    parser.add_argument("--port", type=int, default=0, help="the first of 25 a shard")
    parser.add_argument("--keep", action="store_true", help="leave the folder, with the nodes' logs")
    args = parser.parse_args()
    tools.prepare_path()
    (args.dir / "repo").mkdir(parents=True)
    port = args.port or tools.free_ports(args.shards * len(NODES) * PORTS_A_NODE)
    shards = [Shard(args.dir, number, port) for number in range(args.shards)]
    try:
        figures = measure(shards, args, Screen())
    finally:
        for process in (process for shard in shards for process in shard.processes.values()):
            process.kill()
            process.wait()
        if not args.keep:
            shutil.rmtree(args.dir)
    print(json.dumps({"shards": args.shards} | figures))
    return 1 if figures["shards_that_lost_a_commit"] else 0


if __name__ == "__main__":
    sys.exit(main())
