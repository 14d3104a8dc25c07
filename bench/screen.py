"""Live progress on standard error, and the drill's figures as a table."""

import os
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

Result = dict[str, Any]


class Screen:
    """Shows one step at a time: as a live line on a terminal, and elsewhere as a line every few seconds."""

    SPINNER = "⠋⠙⠹⠸⠼⠴⠦⠧⠇⠏"

    def __init__(self, shows_pictures: bool = False) -> None:
        self.shows_pictures, self.live = shows_pictures, sys.stderr.isatty()
        self.title, self.began, self.lock = "", time.time(), threading.Lock()
        self.detail: Callable[[], str] = str
        threading.Thread(target=self.animate, daemon=True).start()

    def write(self, line: str, end: str = "\n") -> None:
        print(("\r\033[K" if self.live else "") + line, end=end, file=sys.stderr, flush=True)

    def animate(self) -> None:
        while True:
            time.sleep(0.1 if self.live else 2)
            with self.lock:
                elapsed = time.time() - self.began
                if self.title and self.live:
                    spinner = self.SPINNER[int(elapsed * 10) % len(self.SPINNER)]
                    line = f"{spinner} {self.title}  {elapsed:.0f} s  {self.detail()}"
                    self.write(line[: os.get_terminal_size(sys.stderr.fileno()).columns - 1], end="")
                elif self.title and elapsed > 1:
                    self.write(f"    {elapsed:.0f} s  {self.detail()}")

    def step(self, title: str) -> None:
        with self.lock:
            self.title, self.began = title, time.time()
            if not self.live:
                self.write(title)

    def done(self, outcome: str, mark: str = "✓") -> None:
        with self.lock:
            self.write(f"{mark} {self.title}: {outcome}" if self.live else f"  {mark} {outcome}")
            self.title = ""

    def picture(self, draw: Callable[[], str]) -> None:
        if self.shows_pictures:
            self.write("\n" + "".join(f"    {line}\n" for line in draw().splitlines()))


def verdict(passed: bool | None) -> str:
    return "-" if passed is None else "yes" if passed else "NO"


ROWS: dict[str, Callable[[Result], str]] = {
    "Top rate": lambda result: f"{result['top']['tps']:,} /s",
    "Log at the top rate": lambda result: f"{result['top']['log_mb_s']} MB/s",
    "Primary's processor time for each": lambda result: f"{result['top']['primary_cpu_us']} us",
    "Fixed rate for the rest": lambda result: f"{result['rate']:,} /s",
    "p99 latency, quiet": lambda result: f"{result['quiet']['p99_ms']} ms",
    "p99 latency, during the backup": lambda result: f"{result['backup']['p99_ms']} ms",
    "Rate held, quiet": lambda result: f"{result['quiet']['tps']:,} /s",
    "Full backup": lambda result: f"{result['backup']['seconds']} s",
    "Write outage at failover": lambda result: f"{result['write_outage_s']} s",
    "Old primary back, under 1 s behind": lambda result: f"{result['serves_s']} s",
    "Old primary whole": lambda result: f"{result['rejoin']['seconds']} s",
    "Rate held meanwhile": lambda result: f"{result['rejoin']['tps']:,} /s",
    "p99 latency meanwhile": lambda result: f"{result['rejoin']['p99_ms']} ms",
    "Restore across the failover": lambda result: f"{result['restore_s']} s",
    "The books balance on every node": lambda result: verdict(result["invariants_hold"]),
    "Every acknowledged payment is there": lambda result: verdict(result["nothing_lost"]),
    "The diverged batch is gone": lambda result: verdict(result["divergence_gone"]),
    "All nodes hold the same pages": lambda result: verdict(result["same_pages"]),
    "The restored copy is whole": lambda result: verdict(result["restore_whole"]),
}


def table(results: list[Result]) -> str:
    def cell(row: Callable[[Result], str], result: Result) -> str:
        try:
            return row(result)
        except KeyError:
            return "-"

    lines = [["", *(result["system"] for result in results)]]
    lines += [[label, *(cell(row, result) for result in results)] for label, row in ROWS.items()]
    text = [f"{label:38}" + "".join(f"{value:>14}" for value in values) for label, *values in lines]
    return "\n".join(
        text + [f"{each['system']} failed: {each['failed']}" for each in results if "failed" in each]
    )
