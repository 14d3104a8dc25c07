#!/usr/bin/env python3
"""The drill on a running shard that has a machine for each node.

Run `fill` once. Then run `client` on one machine and `node` on each node's, all with the same options
and a `--start-at` some seconds ahead. They share nothing but the clock, which must agree. Each prints
one JSON object. The nodes are frozen and the primary is killed, so use a shard made for the purpose.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import workload
from load import Heartbeat, Load, lag_s
from shards import position

SETTLE_S = 3


def status(args: argparse.Namespace, name: str = "") -> Any:
    command = ["tideline", "status", "--json", "--config", args.config]
    report = json.loads(subprocess.run(command, capture_output=True, text=True).stdout)
    return next(node for node in report["nodes"] if node["name"] == name) if name else report


def primary_conninfo(args: argparse.Namespace) -> str:
    return str(status(args, status(args)["primary"])["conninfo"])


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def seconds_until(holds: Callable[[], bool], began: float) -> float:
    while not holds():
        if time.time() > began + 120:
            raise TimeoutError("the shard did not recover within two minutes")
        time.sleep(0.02)
    return round(time.time() - began, 2)


def freeze_at(args: argparse.Namespace) -> float:
    return float(args.start_at + 2 * (args.seconds + SETTLE_S) + args.backup_s)


def fill(args: argparse.Namespace) -> dict[str, Any]:
    began = time.time()
    workload.fill(args, primary_conninfo(args))
    return {"fill_s": round(time.time() - began, 1)}


def start_node(args: argparse.Namespace) -> None:
    with args.pid_file.with_suffix(".log").open("a") as log:
        serve = ["tideline", "serve", "--config", args.config]
        args.pid_file.write_text(str(subprocess.Popen(serve, stdout=log, stderr=log).pid))


def node(args: argparse.Namespace) -> dict[str, Any]:
    sleep_until(args.start_at)  # Roles are settled by then.
    me, pid = status(args, args.name), int(args.pid_file.read_text())
    sleep_until(freeze_at(args))
    if me["state"] != "primary":
        os.kill(pid, signal.SIGSTOP)
        sleep_until(freeze_at(args) + args.diverge_s)
        os.kill(pid, signal.SIGCONT)
        return {}
    with workload.start_batch_job(me["conninfo"], args.diverge_rows):
        sleep_until(freeze_at(args) + args.diverge_s)
        os.kill(pid, signal.SIGKILL)
    time.sleep(args.down_s)
    began = time.time()
    start_node(args)
    rejoin_s = seconds_until(lambda: lag_s(me["conninfo"]) < 1, began)
    return {"rejoin_s": rejoin_s, "rejoin_detail": status(args, args.name)["last_rejoin"]}


def lags(args: argparse.Namespace) -> dict[str, float]:
    report = status(args)
    worst = max(lag_s(node["conninfo"]) for node in report["nodes"])
    return {"worst_standby_lag_s": round(worst, 2), "archive_delay_s": report["archive_delay_seconds"]}


def client(args: argparse.Namespace) -> dict[str, Any]:
    result: dict[str, Any] = {}
    primary, anywhere = primary_conninfo(args), status(args)["conninfo"]
    first = status(args)["primary"]
    had = workload.count(primary)
    heartbeat = Heartbeat(primary)
    sleep_until(args.start_at)
    log_start, top = position(status(args)["saved_lsn"]), Load(args, primary, args.seconds)
    top.finish()
    log_mb_s = round((position(status(args)["saved_lsn"]) - log_start) / 1e6 / args.seconds)
    result["top"] = {"log_mb_s": log_mb_s} | lags(args)

    before = Load(args, primary, 600, args.rate)
    quiet = (time.time() + SETTLE_S, time.time() + SETTLE_S + args.seconds)
    sleep_until(quiet[1])
    result["quiet"] = lags(args)
    backup_from = time.time()
    if args.backup_s:
        subprocess.run(
            ["tideline", "backup", "create", "--config", args.config], check=True, capture_output=True
        )
    backup_to = time.time()
    if backup_to > freeze_at(args):
        raise TimeoutError(f"the backup took {backup_to - backup_from:.0f} s; raise --backup-s")
    sleep_until(freeze_at(args) - 0.5)
    heartbeat.stop()
    killed_at = freeze_at(args) + args.diverge_s
    sleep_until(killed_at)
    seconds_until(lambda: status(args)["primary"] not in (None, first), killed_at)  # crashes.py times this.

    heartbeat, after = Heartbeat(anywhere), Load(args, anywhere, 600, args.rate)
    sleep_until(killed_at + args.down_s)
    nodes = [node["conninfo"] for node in status(args)["nodes"]]
    seconds_until(lambda: all(lag_s(node) < 1 for node in nodes), time.time())
    back_at = time.time()
    after.stop()
    before.stop()
    time.sleep(2)
    heartbeat.stop()

    result["top"] |= top.window()
    result["quiet"] |= before.window(*quiet)
    result["backup"] = before.window(backup_from, backup_to) | {"seconds": round(backup_to - backup_from, 1)}
    result["rejoin"] = after.window(killed_at + args.down_s, back_at)
    with ThreadPoolExecutor() as pool:
        verdicts = pool.map(lambda node: workload.invariants_hold(args, node), nodes)
    result["invariants_hold"] = all(verdicts)
    counts = set(map(workload.count, nodes))
    acknowledged = sum(len(load.acknowledged) for load in (top, before, after))
    result["nothing_lost"] = len(counts) == 1 and min(counts) >= had + acknowledged
    return result


def make_parser(description: str, parts: list[str]) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("part", choices=parts)
    add("--config", required=True, help="the shard's settings; for `node`, that node's")
    add("--name", help="for `node`: its name")
    add("--pid-file", type=Path, help="for `node`: holds the process id of its `tideline serve`")
    add("--start-at", type=float, default=0, help="Unix time")
    add("--workload", type=lambda name: workload.WORKLOADS / name, default="ledger", help="a name or a path")
    add("--var", action="append", help="NAME=VALUE for the workload, such as accounts=4000000")
    add("--clients", type=int, default=256, help="connections of pgbench")
    add("--threads", type=int, default=4, help="threads of pgbench")
    add("--seconds", type=int, default=10, help="length of each phase")
    add("--rate", type=int, default=10_000, help="the fixed rate")
    return parser


def parse(parser: argparse.ArgumentParser) -> argparse.Namespace:
    args = parser.parse_args()
    args.var = args.var or ["accounts=4000000"]
    return args


def main() -> int:
    parser = make_parser(__doc__, ["fill", "client", "node"])
    add = parser.add_argument
    add("--backup-s", type=float, default=15, help="time set aside for the backup; 0 takes none")
    add("--diverge-rows", type=int, default=500_000, help="rows of the doomed batch job")
    add("--diverge-s", type=float, default=1.5, help="how long the primary runs ahead")
    add("--down-s", type=float, default=10, help="how long the old primary stays down")
    args = parse(parser)
    with tempfile.TemporaryDirectory() as args.dir:
        result = {"fill": fill, "client": client, "node": node}[args.part](args)
    print(json.dumps(result))
    return 0 if result.get("invariants_hold", True) and result.get("nothing_lost", True) else 1


if __name__ == "__main__":
    sys.exit(main())
