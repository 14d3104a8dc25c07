"""The clients of the drill: pgbench for the load, and a clock row by which any node's lag can be read."""

import argparse
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from functools import cached_property
from pathlib import Path

from shards import sql

PERCENTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999}


def percentile(ordered: list[float], share: float) -> float:
    return round(ordered[int(share * len(ordered))], 2)


class Load:
    """One pgbench run. With a rate, latency counts from when a transaction was due."""

    def __init__(self, args: argparse.Namespace, conninfo: str, seconds: int, rate: int = 0) -> None:
        self.logs = Path(tempfile.mkdtemp(dir=args.dir))
        command = ["pgbench", "-n", "-M", "prepared", "-c", str(args.clients), "-j", str(args.threads)]
        command += ["-T", str(seconds), "-P", "1", "-l", f"--log-prefix={self.logs}/tx"]
        command += [f"-D{variable}" for variable in args.var]
        command += [f"-f{script}" for script in sorted(args.workload.glob("load*.sql"))]
        command += ["-R", str(rate)] if rate else []
        self.process = subprocess.Popen(
            [*command, conninfo], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        self.latest, self.complaint = "", ""
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self) -> None:
        for line in self.process.stderr or []:
            if progress := re.match(r"progress: \S+ s, (\S+) tps, lat (\S+) ms", line):
                self.latest = (
                    f"{float(progress[1]):,.0f} payments/s, mean latency {float(progress[2]):.1f} ms"
                )
            elif "error" in line:
                self.complaint = self.complaint or line.strip()
        self.latest = ""

    def finish(self) -> None:
        """Waits for the end of a run in which no client may fail."""
        self.listener.join()
        if self.process.wait() != 0:
            raise subprocess.CalledProcessError(self.process.returncode, "pgbench", stderr=self.complaint)

    def stop(self) -> None:
        self.process.send_signal(signal.SIGALRM)  # pgbench's own end-of-run signal: logs are flushed
        self.process.wait()

    @cached_property
    def acknowledged(self) -> list[tuple[float, float]]:
        """When each transaction was acknowledged, and its latency in milliseconds. Read it after the run."""
        return [
            (int(fields[4]) + int(fields[5]) / 1e6, int(fields[2]) / 1000)
            for log in self.logs.iterdir()
            for fields in map(str.split, log.read_text().splitlines())
            if len(fields) >= 6 and fields[2].isdigit()
        ]

    def window(self, start: float = 0, end: float = float("inf")) -> dict[str, float]:
        """Figures for the transactions that were acknowledged between two times."""
        done = [(at, wait) for at, wait in self.acknowledged if start <= at < end]
        if len(done) < 2:
            return {"acknowledged": len(done)}
        waits = sorted(wait for _, wait in done)
        figures = {"acknowledged": len(done), "tps": round(len(done) / (max(done)[0] - min(done)[0]))}
        return figures | {name: percentile(waits, share) for name, share in PERCENTILES.items()}


def series(loads: list[Load], start: float, end: float, step_s: float = 0.25) -> list[list[float]]:
    """For each step of time: its seconds since `start`, the rate and the p99 latency."""
    steps = defaultdict(list)
    for load in loads:
        for at, wait in load.acknowledged:
            steps[int((at - start) // step_s)].append(wait)
    return [
        [step * step_s, len(steps[step]) / step_s, percentile(sorted(steps[step] or [0]), 0.99)]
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
