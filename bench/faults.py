"""The timetable of machines.py, and its faults: as nodes play them, and as clients feel them."""

import argparse
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import workload
from load import Generator, lag_s

Figures = dict[str, Any]

WARM_S = 3
REST_S = 10  # After the top rate, for the standbys to catch up and the next clients to log in.
LOOK_AHEAD_S = 2


class Schedule:
    def __init__(self, args: argparse.Namespace) -> None:
        self.phases: dict[str, tuple[float, float]] = {}
        self.end: float = args.start_at
        if args.top_s:
            self.add("top", WARM_S, args.top_s)
            self.end += REST_S
        self.add("quiet", WARM_S, args.quiet_s)
        if args.backup_s:
            self.add("backup", 0, args.backup_s)
        self.faults: list[tuple[str, float]] = []
        for fault in filter(None, args.faults.split(",")):
            self.end += LOOK_AHEAD_S + args.diverge_s
            self.faults.append((fault, self.end))
            self.end += args.down_s + args.rejoin_s

    def add(self, phase: str, after_s: float, seconds: float) -> None:
        self.phases[phase] = (self.end + after_s, self.end + after_s + seconds)
        self.end += after_s + seconds


def status(args: argparse.Namespace, name: str = "") -> Any:
    command = ["tideline", "status", "--json", "--config", args.config]
    report = json.loads(subprocess.run(command, capture_output=True, text=True).stdout)
    return next(node for node in report["nodes"] if node["name"] == name) if name else report


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def seconds_until(holds: Callable[[], bool], began: float, limit_s: float) -> float | None:
    while not holds():
        if time.time() > began + limit_s:
            return None
        time.sleep(0.02)
    return round(time.time() - began, 2)


def freeze(pid: int, until: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    try:
        sleep_until(until)
    finally:
        os.kill(pid, signal.SIGCONT)


def start_node(args: argparse.Namespace) -> None:
    with args.pid_file.with_suffix(".log").open("a") as log:
        serve = ["tideline", "serve", "--config", args.config]
        node = subprocess.Popen(
            serve, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
        )
    args.pid_file.write_text(str(node.pid))


def node_pid(args: argparse.Namespace) -> int:
    pid = int(args.pid_file.read_text().split()[0])
    if "serve" not in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
        raise ProcessLookupError(f"{args.pid_file} does not name a running `tideline serve`")
    return pid


def play(args: argparse.Namespace, name: str, fault: str, at: float) -> Figures:
    """Does this node's part. The one that is hit also times its return."""
    who, how = fault.split(":")
    sleep_until(at - args.diverge_s - LOOK_AHEAD_S)
    report = status(args)
    me = next(node for node in report["nodes"] if node["name"] == name)
    pid = node_pid(args)
    roles = {"primary": report["primary"], "sync": next(iter(report["sync_set"]), None)}
    roles["archiver"] = next(
        filter(None, (node.get("archiver") for node in report["nodes"])), report["primary"]
    )
    sleep_until(at - args.diverge_s)
    if roles.get(who, who) != name:
        if how == "diverge":
            freeze(pid, at)
        return {}

    job = workload.start_batch_job(me["conninfo"], args.diverge_rows) if how == "diverge" else None
    sleep_until(at)
    back_at = at + args.down_s
    if how == "hang":
        freeze(pid, back_at)
    elif how == "limp":
        while time.time() < back_at:
            freeze(pid, time.time() + 0.19)
            time.sleep(0.01)
    else:
        os.kill(pid, signal.SIGKILL)
        sleep_until(back_at)
        start_node(args)
    rejoin_s = seconds_until(lambda: lag_s(me["conninfo"]) < 1, back_at, args.rejoin_s)
    if job:
        job.wait()
    return {"node": name, "rejoin_s": rejoin_s, "rejoin_detail": status(args, name).get("last_rejoin")}


def as_felt(args: argparse.Namespace, load: Generator, fault: str, at: float) -> Figures:
    """A client's outage counts from its last unanswered request, so it includes a freeze before the kill."""
    back_at = at + args.down_s
    outages = [each for each in load.summary["outages"] if at - args.diverge_s - 1 < each["time"] < back_at]
    return {
        "fault": fault,
        "outages": outages,
        "away": load.spans(at, back_at),
        "back": load.spans(back_at, back_at + args.rejoin_s),
        # Only the node knows how long its return took; the report picks that window.
        "return": [load.window(back_at, back_at + seconds + 1) for seconds in range(int(args.rejoin_s))],
    }
