#!/usr/bin/env python3
"""The peak drill on one large machine, with no disk shared between nodes.

The `memory` rig keeps every node and the repository in memory. The `disk` rig gives the machine's disk to n1
alone, which leads through the backup, is lost, and rejoins. Prints one JSON object, and then a line with the
main figures. $TIDELINE_BIN names a folder with another build's programs.
"""

import argparse
import json
import os
import re
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import drill
import tools
from screen import Result, Screen

SPARE_MEMORY = 2**30
SHARE_FOR_CHECKS = 5  # With less than this part of the memory free, pages are compared without load.
SIZE = "accounts=2000000"
FOLDER = f"tideline-rig-{os.getpid()}"
FILE_KINDS = {".pages": "pages", ".kept": "kept", ".log": "log", ".retired": "spare"}
LOG_LINE = re.compile(r'time=(\S+) level=(\w+) event=(\S+) message="?(.*?)"?$')
# For the last line: each figure's place in the result.
MAIN_FIGURES = {
    "top": "top.tps",
    "rate": "rate",
    "quiet": "quiet.tps",
    "backup": "backup.tps",
    "rejoin": "rejoin.tps",
    "p99_quiet": "quiet.p99_ms",
    "p99_backup": "backup.p99_ms",
    "p99_rejoin": "rejoin.p99_ms",
    "outage_s": "write_outage_s",
    "rejoin_s": "rejoin.seconds",
    "backup_s": "backup.seconds",
    "compare_s": "compare_s",
    "compare_loaded_s": "compare_loaded_s",
    "rejoin_by": "rejoin_detail.method",
    "primary_us": "top.primary_cpu_us",
    "machine_us": "a_payment.machine_us",
    "disk_kb": "a_payment.kb",
    "transfers": "a_payment.transfers",
    "free_gib": "least_free_gib",
    "node_mib": "most_node_mib",
    "stolen_percent": "stolen_percent",
    "unplanned_primaries": "unplanned_primaries",
    "logs": "logs",
}


class Event(NamedTuple):
    at_s: float
    node: str
    level: str
    kind: str
    message: str

    def is_election(self) -> bool:
        return self.kind == "role.changed" and "-> primary" in self.message

    def describe(self) -> str:
        return f"{self.node} at {self.at_s} s: {self.message}"


def on_stop_signals(handler: Callable[[int, object], None]) -> None:
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, handler)


def fail_by_signal(number: int, _: object) -> None:
    on_stop_signals(lambda *_: None)
    raise RuntimeError(f"stopped by {signal.Signals(number).name}")


def gib_in_files(folder: Path) -> dict[str, float]:
    """By the kind of a node's file, or the part of the repository."""
    sizes: Counter[str] = Counter()
    for parent, _, names in os.walk(folder):
        inside = Path(parent).relative_to(folder).parts
        part = "/".join(inside[inside.index("repo") :][:2]) if "repo" in inside else ""
        for path in (Path(parent, name) for name in names):
            with suppress(FileNotFoundError):
                sizes[part or FILE_KINDS.get(path.suffix, "other")] += path.stat().st_blocks * 512
    return {kind: round(size / 2**30, 1) for kind, size in sizes.most_common() if size >= 2**26}


def events_in(folder: Path, start: float, end: float) -> list[Event]:
    """What the nodes logged between two times, in order."""
    events = []
    for log in folder.glob("n*.log"):
        for line in filter(None, map(LOG_LINE.match, log.read_text(errors="replace").splitlines())):
            if start <= (at := datetime.fromisoformat(line[1]).timestamp()) < end:
                events.append(Event(round(at - start, 1), log.stem, line[2], line[3], line[4]))
    return sorted(events)


def processor_ticks() -> tuple[int, int]:
    """Those that a virtual machine's host withheld, and all."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return ticks[-1], sum(ticks)


class Rig(drill.Drill):
    """Also counts what the whole machine spends, so nothing else may run on it."""

    def __init__(self, args: argparse.Namespace, screen: Screen) -> None:
        super().__init__(args, screen)
        self.costs: dict[str, tools.Spent] = {}
        self.result |= {"rig": args.rig, "program": shutil.which("tideline")}
        self.result["least_free_gib"] = tools.available_memory() >> 30
        self.result["files_then_gib"] = {}
        self.node_mib: list[tuple[float, str, int]] = []  # When, which node, and its memory.
        self.loaded_at = self.stopped_at = float("inf")
        self.first_ticks = processor_ticks()
        self.planned_elections: list[tuple[float, float]] = []

    def start_shard(self) -> None:
        super().start_shard()
        self.loaded_at = time.time()

    def lose_primary(self) -> str:
        lost = super().lose_primary()
        self.planned_elections.append((self.spans["frozen"][0], time.time()))
        return lost

    def timed(self, name: str, work: Callable[[], object]) -> float:
        before = tools.machine_spent()
        seconds = super().timed(name, work)
        self.costs[name] = tools.machine_spent().since(before)
        return seconds

    def has_room_for_load(self) -> bool:
        """The archive keeps all log, which at peak is a GiB in three seconds."""
        return tools.available_memory() >> 20 > tools.memory_mb() // SHARE_FOR_CHECKS

    def sample_nodes(self) -> None:
        for file in self.args.dir.glob("shard/n*.pid"):
            with suppress(OSError, IndexError):
                mib = tools.resident_memory(int(file.read_text().split()[0])) >> 20
                self.node_mib.append((time.time(), file.stem, mib))

    def note_memory(self) -> None:
        """Each node's most, in each phase and in the whole run."""
        phases = self.result["node_mib"] = {}
        for phase, (start, end) in (self.spans | {"all": (0.0, float("inf"))}).items():
            samples = sorted((node, mib) for at, node, mib in self.node_mib if start <= at <= end)
            phases[phase] = dict(samples)
        self.result["most_node_mib"] = max(phases["all"].values(), default=None)

    def watch_memory(self) -> None:
        """Files in memory cannot be paged out, so this ends the run before the kernel ends some process."""
        while (available := tools.available_memory()) > SPARE_MEMORY:
            self.sample_nodes()
            if available >> 30 < self.result["least_free_gib"]:
                self.result["least_free_gib"] = available >> 30
                self.result["files_then_gib"] = gib_in_files(self.args.dir)
            time.sleep(0.2)
        self.result["least_free_gib"] = 0
        held = ", ".join(f"{kind} {gib}" for kind, gib in self.result["files_then_gib"].items())
        self.result.setdefault("failed", f"the machine is out of memory; GiB in files: {held}")
        os.kill(os.getpid(), signal.SIGTERM)

    def stop_shard(self) -> None:
        """The restored node needs their memory."""
        self.stopped_at = time.time()
        super().stop_shard()
        for node in self.args.dir.glob("shard/n[0-9]"):
            shutil.rmtree(node)

    def stop_clients(self) -> None:
        on_stop_signals(lambda *_: None)  # Nothing may interrupt the report, or giving the memory back.
        super().stop_clients()

    def note_troubles(self) -> None:
        """What may explain a bad run."""
        events = events_in(self.args.dir / "shard", self.loaded_at, self.stopped_at)
        elected = list(filter(Event.is_election, events))
        planned = sum(
            any(map(Event.is_election, events_in(self.args.dir / "shard", *span)))
            for span in self.planned_elections
        )
        self.result["new_primaries"] = [each.describe() for each in elected]
        if len(elected) > planned:
            self.result["unplanned_primaries"] = len(elected) - planned
            self.result["logs"] = self.result.get("logs") or str(tools.keep_logs(self.args.dir))
        warnings = self.result["warnings"] = {}
        for each in events:
            if each.level != "info" or each.kind == "flow.limited":
                warnings.setdefault(each.kind, {"times": 0, "first": each.describe()})["times"] += 1
        self.result["began_s"] = {
            name: round(span[0] - self.loaded_at, 1) for name, span in self.spans.items()
        }
        stolen, ticks = (now - then for now, then in zip(processor_ticks(), self.first_ticks, strict=True))
        self.result["stolen_percent"] = round(100 * stolen / max(1, ticks), 1)

    def summarise(self) -> None:
        super().summarise()
        self.note_troubles()
        self.note_memory()
        on_disk = self.args.rig == "disk"
        if paid := self.result.get("quiet", {}).get("acknowledged"):
            cost = self.costs["quiet"]
            each = self.result["a_payment"] = {"machine_us": round(cost.processor_s * 1e6 / paid, 1)}
            if on_disk:
                each |= {
                    "kb": round(cost.bytes / 1e3 / paid, 1),
                    "transfers": round(cost.transfers / paid, 2),
                }
        if on_disk and "rejoin" in self.costs:
            self.result["rejoin_disk_gb"] = round(self.costs["rejoin"].bytes / 1e9, 1)

    def run(self) -> Result:
        on_stop_signals(fail_by_signal)
        threading.Thread(target=self.watch_memory, daemon=True).start()
        return super().run()


def last_line(result: Result) -> str:
    """Leaves out the figures that the run did not reach."""
    words = [f"rig={result['rig']}"]
    for name, place in MAIN_FIGURES.items():
        group, _, field = place.rpartition(".")
        if (value := ((result.get(group) or {}) if group else result).get(field)) is not None:
            words.append(f"{name}={value}")
    wrong = [check for check in (*drill.CHECKS, "same_pages") if result.get(check) is False]
    reasons = [f"not {check}" for check in wrong] + result.get("failed", "").splitlines()[:1]
    return " ".join([*words, "passed" if drill.passed(result) else f"FAILED: {'; '.join(reasons)[:300]}"])


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = drill.make_parser(description)
    parser.set_defaults(system="tideline", dir=Path("/dev/shm", FOLDER), cache_mb=1024, clients=64)
    parser.set_defaults(load_flags="-b8 --scram-iterations=1", warm_s=8, seconds=12, limit=90)
    return parser


def parse_with_rig(parser: argparse.ArgumentParser) -> tuple[argparse.Namespace, list[Path]]:
    """Also gives the folders that the rig needs on the disk."""
    parser.add_argument("rig", choices=["memory", "disk"])
    parser.add_argument("--disk-dir", type=Path, default=tools.SCRATCH / FOLDER, help="a new folder for n1")
    args = parser.parse_args()
    args.var = args.var or [SIZE]
    folders = [args.disk_dir] if args.rig == "disk" else []
    args.set += [f"n1.data_dir={folder.resolve() / 'n1'}" for folder in folders]
    return args, folders


def run_and_report(args: argparse.Namespace, folders: list[Path], kind: type[Rig]) -> int:
    tools.prepare_path()
    with drill.new_folders(folders, args.keep), drill.prepared(args, Screen(), 0, kind) as rig:
        result = rig.run()
    print(json.dumps({key: value for key, value in result.items() if key not in ("series", "spans")}))
    print(last_line(result))
    return 0 if drill.passed(result) else 1


if __name__ == "__main__":
    sys.exit(run_and_report(*parse_with_rig(make_parser(__doc__)), Rig))
