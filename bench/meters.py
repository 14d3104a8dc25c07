"""Watches each node of a local shard from outside, to account for any stretch of a run afterwards."""

import os
import re
import subprocess
import threading
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from statistics import fmean

Figures = dict[str, float]

METRIC = re.compile(r"^tideline_(\w+)\{(.*)\} (\S+)$", re.MULTILINE)
OWN_LABEL = re.compile(r'\b(?!shard=|node=)\w+="([^"]*)"')
PAGE_KB = 8.192
# The fields of a block device's `stat` file, and what turns each into a count, KB or seconds.
DEVICE_FIELDS = {
    "reads": (0, 1),
    "read_kb": (2, 0.512),
    "writes": (4, 1),
    "written_kb": (6, 0.512),
    "busy": (9, 1e-3),
    "queue": (10, 1e-3),
    "discards": (11, 1),
    "discarded_kb": (13, 0.512),
    "flushes": (15, 1),
}


def within(group: str, figures: Figures) -> Figures:
    """Those named `group.x`, by their x."""
    return {name.partition(".")[2]: value for name, value in figures.items() if name.startswith(f"{group}.")}


def thread_kind(name: str) -> str:
    return name.partition("/")[0].rstrip(" -0123456789")


def device_of(folder: Path) -> Path:
    device = folder.stat().st_dev
    return Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()


def device_counters(folder: Path) -> Figures:
    """Those of the whole device under the folder. A file system in memory has none."""
    with suppress(FileNotFoundError):
        stat = (device_of(folder) / "stat").read_text().split()
        return {name: int(stat[at]) * unit for name, (at, unit) in DEVICE_FIELDS.items()}
    return {}


class Series:
    """Readings in the order of their times."""

    def __init__(self) -> None:
        self.readings: list[tuple[float, Figures]] = []

    def note(self, figures: Figures) -> None:
        self.readings.append((time.time(), figures))

    def index(self, moment: float) -> int:
        return bisect_left(self.readings, moment, key=lambda reading: reading[0])

    def between(self, start: float, end: float = float("inf")) -> list[tuple[float, Figures]]:
        return self.readings[self.index(start) : self.index(end)]

    def values(self, name: str, start: float, end: float) -> list[float]:
        return [figures[name] for _, figures in self.between(start, end) if name in figures]

    def rates(self, start: float, end: float) -> Figures:
        """How far each counter rose in a second. One that fell was reset, and counts from zero."""
        readings = self.between(start, end)
        risen: Figures = defaultdict(float)
        for (_, before), (_, after) in zip(readings, readings[1:], strict=False):
            for name, value in after.items():
                last = before.get(name, 0)
                risen[name] += value - last if value >= last else value
        return {name: rise / (readings[-1][0] - readings[0][0]) for name, rise in risen.items()}


class Meter:
    """One node's metrics and device ten times a second, and its threads once a second."""

    def __init__(self, pid_file: Path, data: Path, admin_port: int, token: str) -> None:
        self.pid_file, self.data, self.admin_port, self.token = pid_file, data, admin_port, token
        self.metrics, self.device, self.threads = Series(), Series(), Series()
        self.thread_totals: Figures = defaultdict(float)
        self.last_times: dict[str, list[int]] = {}
        self.stopped = threading.Event()
        for look, pause_s in ((self.read_metrics, 0.1), (self.read_device, 0.1), (self.read_threads, 1)):
            threading.Thread(target=self.repeat, args=(look, pause_s), daemon=True).start()

    def repeat(self, look: Callable[[], None], pause_s: float) -> None:
        while not self.stopped.wait(pause_s):
            with suppress(OSError, HTTPException, IndexError):  # The node is down or frozen.
                look()

    def pid(self) -> int:
        return int(self.pid_file.read_text().split()[0])

    def read_metrics(self) -> None:
        link = HTTPConnection("127.0.0.1", self.admin_port, timeout=5)
        try:
            link.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.token}"})
            text = link.getresponse().read().decode()
        finally:
            link.close()
        found = [each for each in METRIC.findall(text) if not each[0].endswith("_bucket")]
        if found:
            self.metrics.note(
                {".".join([name, *OWN_LABEL.findall(labels)]): float(value) for name, labels, value in found}
            )

    def read_device(self) -> None:
        if counters := device_counters(self.data):
            self.device.note(counters)

    def read_threads(self) -> None:
        """One child reads all the files. Here each would wait for the thread that parses the load."""
        pid, kinds = self.pid(), {}
        files = f"/proc/{pid}/task/*/comm /proc/{pid}/task/*/schedstat /proc/{pid}/stat"
        for line in subprocess.getoutput(f"grep -s . {files}").splitlines():
            path, _, text = line.partition(":")
            *_, thread, file = path.split("/")
            if file == "comm":
                kinds[thread] = thread_kind(text)
            elif file == "stat":
                ticks = text.rpartition(")")[2].split()[11:13]
                for name, spent in zip(("user", "kernel"), ticks, strict=True):
                    self.thread_totals[name] = int(spent) / os.sysconf("SC_CLK_TCK")
            elif thread in kinds:
                times, before = list(map(int, text.split())), self.last_times.get(thread, [0, 0])
                self.thread_totals[f"ran.{kinds[thread]}"] += max(0, times[0] - before[0]) / 1e9
                self.thread_totals["queued"] += max(0, times[1] - before[1]) / 1e9
                self.last_times[thread] = times
        if kinds:
            self.threads.note(dict(self.thread_totals))

    def costs(self, start: float, end: float, tps: float) -> Figures:
        """For each payment. `own_kb` is what the node itself counts; one in memory can tell no more."""
        own, device = self.metrics.rates(start, end), self.device.rates(start, end)
        # A node that has only begun to start says zero.
        logged = list(filter(None, self.metrics.values("log_position_bytes.flushed", start, end))) or [0]
        rates = {
            "page_reads": own.get("pages_read_total", 0),
            "page_writes": own.get("pages_written_total", 0),
            "log_kb": (logged[-1] - logged[0]) / 1e3 / (end - start),
            "collected_kb": own.get("kept_log_moved_bytes_total", 0) / 1e3,
        }
        pages = rates["page_reads"] + rates["page_writes"]
        rates["own_kb"] = pages * PAGE_KB + rates["log_kb"] + 2 * rates["collected_kb"]
        if device:
            rates["kb"] = device["read_kb"] + device["written_kb"]
            rates["transfers"] = device["reads"] + device["writes"]
            rates |= {name: rate for name, rate in device.items() if name not in ("busy", "queue")}
        threads = self.threads.rates(start, end)
        if threads:
            rates["cpu_us"] = (threads["user"] + threads["kernel"]) * 1e6
        return {name: round(rate / max(1, tps), 3) for name, rate in rates.items()}

    def occupation(self, start: float, end: float) -> dict[str, Figures]:
        """How many cores ran, sessions waited and transfers were under way, on average."""
        threads, device = self.threads.rates(start, end), self.device.rates(start, end)
        waits = within("waited_seconds_total", self.metrics.rates(start, end))
        # No counter has the waits for rows, so these are sampled.
        waits["lock"] = fmean(self.metrics.values("sessions_waiting.lock", start, end) or [0])
        groups: dict[str, Figures] = {
            "cores": {name: threads.get(name, 0) for name in ("user", "kernel", "queued")},
            "threads": within("ran", threads),
            "waits": waits,
            "disk": {name: device[name] for name in ("busy", "queue") if name in device},
            "state": {"limping": fmean(self.metrics.values("limping", start, end) or [0])},
        }
        return {
            group: {name: round(value, 2) for name, value in Counter(figures).most_common() if value >= 0.01}
            for group, figures in groups.items()
        }

    def serves(self, figures: Figures) -> bool:
        return bool(figures.get("state.primary") or figures.get("state.standby"))

    def reached(self, since: float, timeline: float, position: float) -> float | None:
        """When the node first served with that much log replayed."""
        for at, figures in self.metrics.between(since):
            far_enough = figures.get("log_position_bytes.replayed", 0) >= position
            if far_enough and self.serves(figures) and figures["timeline"] >= timeline:
                return at
        return None


def checkpointed_until(meters: dict[str, Meter], primary: str) -> float:
    """A time before which no log was written that a start or a backup could still need."""
    latest = [meter.metrics.readings[-1][1] if meter.metrics.readings else {} for meter in meters.values()]
    redo = min(figures.get("log_position_bytes.redo", 0) for figures in latest)
    for at, figures in reversed(meters[primary].metrics.readings):
        if 0 < figures.get("log_position_bytes.flushed", 0) <= redo:
            return at
    return 0


def finish_times(meters: dict[str, Meter], start: float, end: float) -> Figures:
    """The seconds from a phase's start until each node served all that was saved at its end."""
    leading = [
        (at, figures["timeline"], figures["log_position_bytes.saved"])
        for meter in meters.values()
        for at, figures in meter.metrics.between(end, end + 2)
        if figures.get("state.primary") and "log_position_bytes.saved" in figures
    ]
    if not leading:
        return {}
    at, timeline, position = min(leading)
    times = {name: meter.reached(at, timeline, position) for name, meter in meters.items()}
    return {name: round(at - start, 1) for name, at in times.items() if at is not None}
