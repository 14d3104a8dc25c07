#!/usr/bin/env python3
"""The drill on a running shard that has a machine for each node: top rate, quiet, backup, then faults.

Run `fill` once. `run` then starts `node` on each of --hosts and `client` here, and prints the result.
Without a remote shell, start those parts yourself, all with the same options and one --start-at some
seconds ahead, and give their outputs to `report`. They share nothing but the clock, which must agree.
Nodes are frozen and killed, so use a shard made for the purpose.

A fault is WHO:HOW. WHO is primary, sync (the first of the set), archiver, or a node's name. HOW is kill,
hang, limp (it runs 10 ms in 200), or diverge: all others freeze while it runs ahead, and then it is killed.
"""

import argparse
import fileinput
import json
import operator
import shlex
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import faults
import tools
import workload
from faults import Figures, Schedule, sleep_until, status
from load import SPAN_S, Generator, Heartbeat, lag_s, series
from shards import position

LOGIN_S = 15


def fill(args: argparse.Namespace) -> Figures:
    began = time.time()
    workload.fill(args, status(args)["conninfo"])
    return {"fill_s": round(time.time() - began, 1)}


def counters(pid: int) -> dict[str, list[float]]:
    """For each figure, a total for each link or disk."""
    links = [line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {
        "cores": [tools.processor_s([pid])],
        "received_mb_s": [int(link[0]) / 1e6 for link in links],
        "sent_mb_s": [int(link[8]) / 1e6 for link in links],
        "reads_s": [int(disk[3]) for disk in disks],
        "writes_s": [int(disk[7]) for disk in disks],
    }


def usage(pid: int, start: float, end: float) -> dict[str, float]:
    """Of the node's process, and of its machine's busiest link and disk."""
    sleep_until(start)
    before = counters(pid)
    sleep_until(end)
    return {
        name: round(max(map(operator.sub, totals, before[name]), default=0) / (end - start), 2)
        for name, totals in counters(pid).items()
    }


def node(args: argparse.Namespace) -> Figures:
    name, schedule = tomllib.loads(Path(args.config).read_text())["name"], Schedule(args)
    sleep_until(args.start_at - 2)
    me = status(args, name)
    result: Figures = {"node": name, "state": me["state"]}
    result |= {phase: usage(faults.node_pid(args), *span) for phase, span in schedule.phases.items()}
    result["faults"] = [faults.play(args, name, fault, at) for fault, at in schedule.faults]
    return result


def delays(args: argparse.Namespace, start: float, end: float) -> Figures:
    """How far the standbys and the archive were behind, each second and at worst, and the rate of log."""
    sleep_until(start)
    reports = [(time.time(), status(args))]
    standbys = [node["conninfo"] for node in reports[0][1]["nodes"] if node["state"] != "primary"]
    lags: list[list[float]] = []
    with ThreadPoolExecutor() as pool:
        while time.time() < end - 2:
            time.sleep(1)
            lags.append([round(min(lag, 999), 1) for lag in pool.map(lag_s, standbys)] or [0])
            reports.append((time.time(), status(args)))
    log_bytes = position(reports[-1][1]["saved_lsn"]) - position(reports[0][1]["saved_lsn"])
    archive = [round(report["archive_delay_seconds"] or 0, 1) for _, report in reports]
    return {
        "log_mb_s": round(log_bytes / 1e6 / max(reports[-1][0] - reports[0][0], 1)),
        "worst_standby_lag_s": max(map(max, lags), default=0),
        "worst_successor_lag_s": max(map(min, lags), default=0),
        "worst_archive_delay_s": max(archive),
        "standby_lags_s": [max(each) for each in lags[::SPAN_S]],
        "archive_delays_s": archive[::SPAN_S],
    }


def back_up(args: argparse.Namespace, start: float) -> tuple[float, bool]:
    sleep_until(start)
    done = subprocess.run(["tideline", "backup", "create", "--config", args.config], capture_output=True)
    return time.time(), done.returncode == 0


def client(args: argparse.Namespace) -> Figures:
    schedule, before = Schedule(args), status(args)
    anywhere, phases = before["conninfo"], schedule.phases
    workload.count(anywhere, "drill_clock")  # Fails at once unless `fill` made the tables.
    had = 0 if args.no_check else workload.count(anywhere)
    heartbeat = Heartbeat(anywhere)
    result: Figures = {}
    acknowledged = 0
    if args.top_s:
        top = Generator(
            args, anywhere, faults.WARM_S + args.top_s, 0, f"--start-at={args.start_at}", "--no-check"
        )
        result["top"] = delays(args, *phases["top"])
        top.finish()
        result["top"] |= top.spans(*phases["top"])
        acknowledged = top.acknowledged
    flags = [f"--start-at={phases['quiet'][0] - faults.WARM_S}", *(["--no-check"] if args.no_check else [])]
    load = Generator(args, anywhere, faults.WARM_S + schedule.end - phases["quiet"][0], args.rate, *flags)
    with ThreadPoolExecutor() as pool:
        backup = pool.submit(back_up, args, phases["backup"][0]) if args.backup_s else None
        result |= {phase: delays(args, *span) for phase, span in phases.items() if phase != "top"}
        load.finish()
    result["quiet"] |= load.spans(*phases["quiet"])
    if backup:
        began, (ended, complete) = phases["backup"][0], backup.result()
        result["backup"] |= load.spans(began, min(ended, phases["backup"][1]))
        result["backup"] |= {"seconds": round(ended - began, 1), "complete": complete}
    result["faults"] = [faults.as_felt(args, load, fault, at) for fault, at in schedule.faults]
    result["elections"] = status(args)["timeline"] - before["timeline"]
    result["series"] = series([load], phases["quiet"][0], schedule.end)
    if not args.no_check:
        nodes = [node["conninfo"] for node in before["nodes"]]
        faults.seconds_until(lambda: all(lag_s(node) < 1 for node in nodes), time.time(), 300)
        time.sleep(1)
        with ThreadPoolExecutor() as pool:
            result["invariants_hold"] = all(
                pool.map(lambda node: workload.invariants_hold(args, node), nodes)
            )
            counts = set(pool.map(workload.count, nodes))
        result["nothing_lost"] = len(counts) == 1 and min(counts) >= had + acknowledged + load.acknowledged
    heartbeat.stop()
    return result


def merge(parts: list[Figures]) -> Figures:
    nodes = sorted((part for part in parts if "node" in part), key=lambda part: part["node"])
    result = next(part for part in parts if "node" not in part)
    for part in nodes:
        for phase in part.keys() & {"top", "quiet", "backup"}:
            result[phase].setdefault("nodes", {})[part["node"]] = part[phase]
            if part["state"] == "primary":
                result[phase]["primary_cpu_us"] = round(
                    part[phase]["cores"] * 1e6 / max(1, result[phase]["tps"])
                )
        for fault, played in zip(result["faults"], part["faults"], strict=True):
            fault |= played
    for fault in result["faults"]:
        fault["return"] = fault["return"][: int(fault.get("rejoin_s") or len(fault["return"])) + 1][-1]
    return result


def report(args: argparse.Namespace) -> Figures:
    with fileinput.input(args.outputs) as lines:
        return merge([json.loads(line) for line in lines if line.startswith("{")])


def run(args: argparse.Namespace) -> Figures:
    args.start_at = time.time() + LOGIN_S
    options = [word for word in sys.argv[1:] if word != "run"]
    options += ["--config", args.node_config, f"--start-at={args.start_at}"]
    remotes = []
    for host in args.hosts.split(","):
        command = shlex.join([str(Path(__file__).resolve()), "node", *options]).replace("{host}", host)
        remotes.append(subprocess.Popen([*shlex.split(args.shell), host, command], stdout=subprocess.PIPE))
    return merge([client(args), *(json.loads(remote.communicate()[0]) for remote in remotes)])


PARTS = {"fill": fill, "run": run, "client": client, "node": node, "report": report}


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("part", choices=PARTS)
    add("outputs", nargs="*", help="for `report`: files")
    add("--config", help="the shard's settings; for `node`, that node's")
    add("--hosts", default="", help="for `run`: the nodes' machines, each with this folder at the same path")
    add("--shell", default="ssh", help="for `run`: takes a host and a command")
    add(
        "--node-config",
        default="/etc/tideline/node.toml",
        help="for `run`; in any option, {host} is replaced",
    )
    add("--start-at", type=float, default=0, help="Unix time")
    add("--pid-file", type=Path, help="on each node's machine: holds the process id of its `tideline serve`")
    add("--var", action="append", help="accounts=4000000, which is 10 GB")
    add("--load-flags", default="-b8", help="for tideline-load, such as --load-flags='-b8 --receipts=none'")
    add("--clients", type=int, default=256, help="connections")
    add("--threads", type=int, default=4, help="threads of the load")
    add("--rate", type=int, default=40_000, help="the fixed rate")
    add("--top-s", type=float, default=20, help="time flat out; 0 leaves it out")
    add("--quiet-s", type=float, default=20, help="time at the fixed rate alone")
    add("--backup-s", type=float, default=45, help="time set aside for the backup; 0 takes none")
    add("--faults", default="primary:diverge", help="one for each round, with commas between; may be empty")
    add("--down-s", type=float, default=10, help="how long each lasts")
    add("--rejoin-s", type=float, default=20, help="time set aside after each")
    add("--diverge-rows", type=int, default=500_000, help="rows of the doomed batch job")
    add("--diverge-s", type=float, default=1.5, help="how long the primary runs ahead")
    add("--no-check", action="store_true", help="check the answers, but not the keys and books at the end")
    parser.set_defaults(workload=workload.WORKLOADS / "payments")
    return parser


def main() -> int:
    args = make_parser().parse_args()
    args.var = args.var or ["accounts=4000000"]
    tools.prepare_path()
    result: dict[str, Any] = PARTS[args.part](args)
    print(json.dumps(result))
    return 0 if result.get("invariants_hold", True) and result.get("nothing_lost", True) else 1


if __name__ == "__main__":
    sys.exit(main())
