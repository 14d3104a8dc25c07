"""What the rigs share: a shard on one large machine, of which at most one node has the disk.

Five nodes on one disk would measure only that disk. So the other nodes and the repository are in memory.
"""

import argparse
import copy
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple, TypeVar, cast

import drill
import tools
from disk_account import FILE_KINDS
from meters import Meter, checkpointed_until
from screen import Result, Screen
from shards import Tideline

SPARE_MEMORY = 2**30
SHARE_FOR_CHECKS = 5  # With less than this part of the memory free, pages are compared without load.
FOLDER = f"tideline-rig-{os.getpid()}"
DISK_NODES = {"primary": "n1", "standby": "n2", "none": ""}
LOG_LINE = re.compile(r'time=(\S+) level=(\w+) event=(\S+) message="?(.*?)"?$')

interrupted = threading.Event()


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
    interrupted.set()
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


def hollow(archive: Path, before: float) -> None:
    """Frees the memory of earlier chunks, and leaves their names and sizes. Nothing restores from them."""
    for chunk in archive.glob("*/**/*"):
        with suppress(FileNotFoundError):
            about = chunk.stat()
            if about.st_blocks * 512 > 2**16 and about.st_mtime < before:
                subprocess.run(
                    ["fallocate", "--punch-hole", "-o4096", f"-l{about.st_size}", chunk], check=False
                )


class OneMachine(drill.Drill):
    """n1 leads until the run itself takes it away. Nothing else may run on the machine."""

    shard: Tideline

    def __init__(self, args: argparse.Namespace, screen: Screen) -> None:
        super().__init__(args, screen)
        self.disk_node = DISK_NODES[args.on_disk]
        self.meters: dict[str, Meter] = {}
        self.needs_archive = threading.Event()
        self.result |= {"on_disk": args.on_disk, "program": shutil.which("tideline")}
        self.result["least_free_gib"] = tools.available_memory() >> 30
        self.result["files_then_gib"] = {}
        self.node_mib: list[tuple[float, str, int]] = []  # When, which node, and its memory.
        self.loaded_at = self.stopped_at = float("inf")
        self.first_ticks = processor_ticks()
        self.planned_elections: list[tuple[float, float]] = []

    def data_dir(self, node: str) -> Path:
        return Path(self.args.disk_dir if node == self.disk_node else self.shard.dir, node)

    def keep_n1_leading(self) -> None:
        """Beside disks in memory a real one limps, so its node would hand its role over."""
        if self.shard.primary() != "n1":
            self.shard.run("switchover", "--to", "n1")
        self.shard.run("pause")

    def fill(self, conninfo: str) -> None:
        self.keep_n1_leading()
        token = (self.shard.dir / "secrets/monitor_token").read_text().strip()
        for node in self.shard.status()["nodes"]:
            name, port = node["name"], int(node["admin_address"].rpartition(":")[2])
            self.meters[name] = Meter(self.shard.dir / f"{name}.pid", self.data_dir(name), port, token)
        threading.Thread(target=self.keep_archive_small, daemon=True).start()
        self.timed("fill", lambda: self.fill_tables(conninfo))

    def fill_tables(self, conninfo: str) -> None:
        super().fill(conninfo)

    def keep_archive_small(self) -> None:
        """At peak it would take a GiB in three seconds."""
        while not self.needs_archive.wait(1):
            before = min(time.time() - self.args.archive_s, checkpointed_until(self.meters, "n1"))
            hollow(Path(self.shard.repo, "log"), before)

    def start_shard(self) -> None:
        super().start_shard()
        self.loaded_at = time.time()

    def standbys_frozen(self) -> None:
        """Only now, since n1 could otherwise give way before it is lost."""
        self.shard.run("resume")

    def lose_primary(self) -> str:
        lost = super().lose_primary()
        self.planned_elections.append((self.spans["frozen"][0], time.time()))
        return lost

    def has_room_for_load(self) -> bool:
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
        self.needs_archive.set()
        for meter in self.meters.values():
            meter.stopped.set()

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
        self.note_troubles()
        self.note_memory()

    def run(self) -> Result:
        threading.Thread(target=self.watch_memory, daemon=True).start()
        return super().run()


Kind = TypeVar("Kind", bound=OneMachine)


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = drill.make_parser(description)
    parser.set_defaults(system="tideline", dir=Path("/dev/shm", FOLDER), cache_mb=1024, clients=64)
    parser.set_defaults(load_flags="-b8 --scram-iterations=1", warm_s=8, seconds=12, limit=90)
    return parser


@contextmanager
def prepared(args: argparse.Namespace, kind: type[Kind]) -> Iterator[Kind]:
    """Whatever it starts is stopped afterwards, and its folders are removed."""
    tools.prepare_path()
    args = copy.copy(args)
    args.disk_dir = args.disk_dir.resolve()
    if node := DISK_NODES[args.on_disk]:
        args.set = [*args.set, f"{node}.data_dir={args.disk_dir / node}"]
    on_stop_signals(fail_by_signal)
    with (
        drill.new_folders([args.disk_dir], args.keep),
        drill.prepared(args, Screen(), 8_000_000, kind) as rig,
    ):
        yield cast(Kind, rig)
