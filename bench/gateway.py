#!/usr/bin/env python3
"""What the gateway costs, and how long its slowest payer pauses when the primary changes. All links use TLS.

A pause is the longest wait of any payment, from when it was due, so it includes working off the backlog.
An upgrade is a switchover to a node that has only just started.
"""

import argparse
import copy
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import drill
import tools
from load import Generator
from screen import Screen
from shards import Tideline

FAULTS = ("switchover", "upgrade", "crash", "freeze")
CALM_S = 1.5


def use_tls(shard: Tideline, folder: Path) -> None:
    """Takes certificates for loopback from a shard that is planned, and never started."""
    kit, port = folder / "kit", shard.args.port
    plan = ["--out", kit, "--shard", "bench", "--repo", folder / "unused", "--node", f"n1=127.0.0.1:{port}"]
    subprocess.run(["tideline", "init", *map(str, plan)], check=True, capture_output=True)
    gateway = ["certificates", "gateway", "app", "--listen", f"127.0.0.1:{port + 90}"]
    subprocess.run(["tideline", *gateway, "--config", kit / "shard.toml"], check=True, capture_output=True)
    secrets = kit / "nodes/n1/secrets"
    files = {"ca": "ca.crt", "cert": "tls.crt", "key": "tls.key"}
    shard.settings += [
        word for key, name in files.items() for word in ("--set", f"tls_{key}_file={secrets / name}")
    ]
    home = kit / "gateways/app"
    shard.dir.mkdir()
    (shard.dir / "gateway.toml").write_text(
        (home / "gateway.toml").read_text().replace('"secrets/', f'"{home}/secrets/')
    )


def pay_flat_out(rig: drill.Drill, shard: Tideline, conninfo: str) -> dict[str, float]:
    args = copy.copy(rig.args)
    args.clients = args.top_clients
    pids = {"gateway": shard.status()["gateway_pid"], "primary": shard.pid(shard.primary())}
    position = shard.log_position()
    load = Generator(args, conninfo, args.seconds, 0, "--no-check")
    rig.loads.append(load)
    before = {name: tools.processor_s([pid]) for name, pid in pids.items()}
    load.finish()
    spent = {f"{name}_us": (tools.processor_s([pid]) - before[name]) * 1e6 for name, pid in pids.items()}
    spent["log_bytes"] = shard.log_position() - position
    rig.await_standbys()
    return {"tps": load.window()["tps"]} | {
        name: round(all_ / load.acknowledged, 1) for name, all_ in spent.items()
    }


def round_trip_us(folder: Path, conninfo: str) -> float:
    """The median for a statement that waits for no standby."""
    (folder / "one.sql").write_text("SHOW TimeZone")
    command = ["pgbench", "-n", "-M", "prepared", "-t", "20000", "-f", "one.sql", "-l", conninfo]
    subprocess.run(command, check=True, capture_output=True, cwd=folder)
    (log,) = folder.glob("pgbench_log.*")
    median = statistics.median(int(line.split()[2]) for line in log.read_text().splitlines())
    log.unlink()
    return median


def measure_cost(rig: drill.Drill, shard: Tideline) -> dict[str, list[dict[str, float]]]:
    runs: dict[str, list[dict[str, float]]] = {"direct": [], "gateway": []}
    for _ in range(3):
        for way, conninfo in (("direct", rig.primary), ("gateway", shard.gateway)):
            rig.screen.step(f"Paying flat out: {way}")
            figures = pay_flat_out(rig, shard, conninfo) | {
                "round_trip_us": round_trip_us(rig.args.dir, conninfo)
            }
            runs[way].append(figures)
            rig.screen.done(json.dumps(figures))
    return runs


def change_primary(rig: drill.Drill, shard: Tideline, fault: str) -> tuple[float, float]:
    """Gives the times between which payments may have waited for it."""
    old = shard.primary()
    pid, successor = shard.pid(old), next(name for name in shard.names() if name != old)
    if fault == "upgrade":
        shard.run("cluster", "stop", successor)
        shard.restart(successor)
        shard.run("status", "--wait", "90s")
    else:
        time.sleep(CALM_S)
    rig.heartbeats[-1].stop()
    began = time.time()
    if fault in ("crash", "freeze"):
        os.kill(pid, signal.SIGKILL if fault == "crash" else signal.SIGSTOP)
    else:
        shard.run("switchover", *(["--to", successor] if fault == "upgrade" else []))
    rig.wait_until("another primary", lambda: shard.status()["primary"] not in (None, old))
    time.sleep(CALM_S)
    if fault == "freeze":
        os.kill(pid, signal.SIGCONT)
    ended = time.time()
    shard.restart(old)
    rig.find_primary()
    shard.run("status", "--wait", "90s")
    rig.await_standbys()
    return began, ended


def measure_pauses(rig: drill.Drill, shard: Tideline) -> dict[str, Any]:
    """The same sessions go through every fault. Their logins are not what is measured."""
    args = rig.args
    rig.screen.step(f"{args.clients:,} sessions pay {args.rate:,} a second through each fault")
    load = Generator(args, shard.gateway, 0, args.rate, "--scram-iterations=1", "--login-timeout=60")
    rig.loads.append(load)
    faults = (args.fault or list(FAULTS)) * args.rounds
    spans = [change_primary(rig, shard, fault) for fault in faults]
    load.stop()

    def longest(start: float, end: float) -> int:
        return round(max((each.wait_ms for each in load.samples if start <= each.at < end), default=0))

    pauses: dict[str, list[int]] = {fault: [] for fault in faults}
    for fault, span in zip(faults, spans, strict=True):
        pauses[fault].append(longest(*span))
    figures = {
        "pause_ms": pauses,
        "before_ms": max(longest(began - 0.5, began) for began, _ in spans),
        "errors": load.summary.get("errors", {}),
        "lost_connections": bool(load.summary.get("outages")),
    }
    rig.screen.done(json.dumps(figures))
    return figures


def measure(args: argparse.Namespace) -> dict[str, Any]:
    result: dict[str, Any] = {}
    with drill.prepared(args, Screen(), accounts=400_000) as rig:
        assert isinstance(rig.shard, Tideline)
        use_tls(rig.shard, rig.args.dir)
        rig.start_shard()
        if not args.fault:
            result["cost"] = measure_cost(rig, rig.shard)
        if args.rounds:
            result |= measure_pauses(rig, rig.shard)
        rig.screen.step("Checking every node's books")
        result["books_right"] = rig.check_books()
    return result


def main() -> int:
    parser = drill.make_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="how many faults of each kind")
    parser.add_argument("--fault", choices=FAULTS, action="append", help="only these, and not the cost")
    parser.add_argument("--top-clients", type=int, default=128, help="connections that pay flat out")
    parser.set_defaults(system="tideline", gateway=True, seconds=4, rate=40_000, clients=2000)
    parser.set_defaults(load_flags="-b8 --receipts=none", cache_mb=min(2048, tools.memory_mb() // 12))
    args = parser.parse_args()
    args.set = [f"max_connections={args.clients + 100}", *args.set]
    tools.prepare_path()
    result = measure(args)
    print(json.dumps(result))
    return 0 if result["books_right"] and not result.get("lost_connections") else 1


if __name__ == "__main__":
    sys.exit(main())
