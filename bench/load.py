"""The clients of the drill: its load, and a clock row by which any node's lag can be read."""

import argparse
import json
import re
import shlex
import signal
import subprocess
import tempfile
import threading
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from itertools import accumulate
from pathlib import Path
from typing import Any, NamedTuple

from shards import sql

PERCENTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}
SPAN_S = 5


class Sample(NamedTuple):
    """Transactions that were acknowledged at about one time, with about one latency."""

    at: float
    wait_ms: float
    transactions: int


def percentile(waits: Counter[float], share: float) -> float:
    ordered, rank = sorted(waits), share * waits.total()
    totals = accumulate(waits[wait] for wait in ordered)
    return next((round(wait, 2) for wait, total in zip(ordered, totals, strict=True) if total > rank), 0)


class Load:
    """A running program. With a rate, latency counts from when a transaction was due."""

    follows_failovers = False
    stop_signal = signal.SIGINT

    def __init__(self, command: list[str]) -> None:
        self.command, self.latest, self.complaint = command, "", ""
        self.samples: list[Sample] = []  # In the order of their times.
        self.so_far = 0  # The acknowledgements, for a program that tells them while it runs.
        self.began = self.ended = time.time()
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self) -> None:
        raise NotImplementedError

    def finish(self) -> None:
        """Waits for the end of a run in which no client may fail."""
        self.listener.join()
        if self.process.wait() != 0:
            raise subprocess.CalledProcessError(
                self.process.returncode, self.command[0], stderr=self.complaint
            )

    def stop(self) -> None:
        self.process.send_signal(self.stop_signal)
        self.listener.join()
        self.process.wait()

    @property
    def acknowledged(self) -> int:
        return sum(sample.transactions for sample in self.samples)

    def window(self, start: float = 0, end: float = float("inf")) -> dict[str, float]:
        """Figures for the transactions that were acknowledged between two times. Read it after the run."""
        waits: Counter[float] = Counter()
        first, last = (bisect_left(self.samples, at, key=lambda sample: sample.at) for at in (start, end))
        for sample in self.samples[first:last]:
            waits[sample.wait_ms] += sample.transactions
        seconds = max(min(end, self.ended) - max(start, self.began), 1e-3)
        figures = {"acknowledged": waits.total(), "tps": round(waits.total() / seconds)}
        return figures | {name: percentile(waits, share) for name, share in PERCENTILES.items()}

    def spans(self, start: float, end: float) -> dict[str, Any]:
        """The same, with the rate and p99 of every few seconds, since a bad moment hides in a long window."""
        starts = [start + SPAN_S * index for index in range(round((end - start) / SPAN_S))]
        each = [self.window(at, min(at + SPAN_S, end)) for at in starts]
        return self.window(start, end) | {
            f"{name}_by_span": [round(span[name]) for span in each] for name in ("tps", "p99_ms")
        }


class Pgbench(Load):
    stop_signal = signal.SIGALRM  # Its own end-of-run signal: logs are flushed.

    def __init__(
        self,
        args: argparse.Namespace,
        conninfo: str,
        seconds: int,
        rate: int = 0,
        by_gateway: bool = False,
        scripts: Sequence[Path] = (),
    ) -> None:
        self.follows_failovers = by_gateway
        self.logs = tempfile.TemporaryDirectory(dir=args.dir)
        command = ["pgbench", "-n", "-M", "prepared", "-c", str(args.clients), "-j", str(args.threads)]
        command += ["-T", str(seconds), "-P", "1", "-l", f"--log-prefix={self.logs.name}/tx"]
        command += [f"-D{variable}" for variable in args.var]
        command += [f"-f{script}" for script in scripts or sorted(args.workload.glob("load*.sql"))]
        command += ["-R", str(rate)] if rate else []
        command += ["--max-tries=10"] if by_gateway else []  # A move rolls back what is open, with 40001.
        super().__init__([*command, conninfo])

    def listen(self) -> None:
        for line in self.process.stdout or []:
            if progress := re.match(r"progress: \S+ s, (\S+) tps, lat (\S+) ms", line):
                self.latest = (
                    f"{float(progress[1]):,.0f} payments/s, mean latency {float(progress[2]):.1f} ms"
                )
            elif "error" in line:
                self.complaint = self.complaint or line.strip()
        self.latest = ""
        with self.logs:
            self.samples = sorted(self.read_logs())
        if self.samples:
            self.began, self.ended = min(self.samples).at, max(self.samples).at

    def read_logs(self) -> Iterator[Sample]:
        for log in Path(self.logs.name).iterdir():
            for fields in map(str.split, log.read_text().splitlines()):
                if len(fields) >= 6 and fields[2].isdigit():
                    yield Sample(int(fields[4]) + int(fields[5]) / 1e6, int(fields[2]) / 1000, 1)


class Generator(Load):
    """tideline-load. It fails if an answer was wrong, or a payment that it saw acknowledged is gone."""

    follows_failovers = True

    def __init__(
        self, args: argparse.Namespace, conninfo: str, seconds: float, rate: int, *flags: str
    ) -> None:
        self.summary: dict[str, Any] = {}
        self.started = threading.Event()
        command = ["tideline-load", "pay", conninfo, *(f"--{variable}" for variable in args.var)]
        command += [f"-c{args.clients}", f"-j{args.threads}", f"-T{seconds}", f"-R{rate}"]
        super().__init__([*command, "--interval=0.05", "--histograms", *shlex.split(args.load_flags), *flags])
        self.started.wait()

    def listen(self) -> None:
        for text in self.process.stdout or []:
            line: Any = json.loads(text) if text.startswith("{") else {"event": "complaint"}
            if line["event"] == "start":
                self.began = line["time"]
                self.started.set()
            elif line["event"] == "interval":
                self.ended = line["time"]
                self.so_far += line["acknowledged"]
                self.samples += [
                    Sample(self.ended - line["seconds"] / 2, *each) for each in line["histogram"]
                ]
                self.latest = f"{line['tps']:,} payments/s, p99 {line.get('p99_ms', 0):.1f} ms"
            else:
                self.summary |= line
                self.complaint += text
        self.latest = ""
        self.started.set()

    def stop(self) -> None:
        super().stop()
        self.finish()

    @property
    def acknowledged(self) -> int:
        return int(self.summary.get("acknowledged", 0))


def uses_generator(args: argparse.Namespace) -> bool:
    return args.workload.name == "payments" and not args.pgbench


def series(loads: list[Load], start: float, end: float, step_s: float = 0.25) -> list[list[float]]:
    """For each step of time: its seconds since `start`, the rate and the p99 latency."""
    steps: dict[int, Counter[float]] = defaultdict(Counter)
    for load in loads:
        for sample in load.samples:
            steps[int((sample.at - start) // step_s)][sample.wait_ms] += sample.transactions
    return [
        [step * step_s, steps[step].total() / step_s, percentile(steps[step], 0.99)]
        for step in range(int((end - start) // step_s))
    ]


class Heartbeat(threading.Thread):
    """Writes the time on the primary ten times a second."""

    def __init__(self, conninfo: str) -> None:
        super().__init__(daemon=True)
        self.conninfo, self.stopped = conninfo, threading.Event()
        self.start()

    def run(self) -> None:
        while not self.stopped.wait(0.1):
            beat(self.conninfo)

    def stop(self) -> None:
        self.stopped.set()
        self.join()


def beat(conninfo: str) -> bool:
    statement = f"UPDATE drill_clock SET ms = {int(time.time() * 1000)} WHERE id = 1"
    return sql(conninfo, statement, check=False) is not None


def lag_s(conninfo: str) -> float:
    ms = sql(conninfo, "SELECT ms FROM drill_clock WHERE id = 1", check=False)
    return time.time() - int(ms) / 1000 if ms else float("inf")
