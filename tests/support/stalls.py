"""Bounds each step of a fault run, whatever it waits for, and keeps evidence of a stall."""

import contextlib
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from pathlib import Path

NOTICE_S = 60
DEBUGGER_S = 60


class Stalled(Exception):
    """Raised in the main thread, wherever it is, when a step has outlasted its limit."""


class Steps:
    """Watches while it is entered. The run's local shards are the folders in `folder`."""

    def __init__(self, folder: Path, limit: float) -> None:
        self.folder, self.limit = folder, limit
        self._ended, self._first_stall = threading.Event(), threading.Lock()
        self.begin("setting up")

    def begin(self, name: str, limit: float | None = None) -> None:
        self._step = (name, time.monotonic(), limit or self.limit)

    def __enter__(self) -> "Steps":
        self._handler = signal.signal(signal.SIGUSR1, self._interrupt)
        self._watcher = threading.Thread(target=self._watch, daemon=True)
        self._watcher.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._watcher.join()
        signal.signal(signal.SIGUSR1, self._handler)

    def describe(self) -> str:
        name, began, _ = self._step
        return f"{name} has taken {time.monotonic() - began:.0f} s"

    def save_evidence(self) -> None:
        """Only the first call counts, since what follows a stall is seldom its cause."""
        if not self._first_stall.acquire(blocking=False):
            return
        nodes = dict(running_nodes(self.folder))
        lines = [self.describe(), f"{shutil.disk_usage(self.folder).free >> 20} MiB are free"]
        lines += [f"{name}: pid {pid}, {state}" for name, (pid, state) in nodes.items()]
        lines += [f"\nThread {ident}\n{''.join(own_stack(ident))}" for ident in sys._current_frames()]
        report = "\n".join(lines)
        print(report, flush=True)  # The disk may be full, or be lost with its machine.
        with contextlib.suppress(OSError):
            (self.folder / "stall.txt").write_text(report)
            for name, (pid, _) in nodes.items():
                save_stacks(pid, self.folder / f"{name}.stacks")

    def _watch(self) -> None:
        main, noticed = threading.main_thread().ident, time.monotonic()
        while not self._ended.wait(0.2):
            name, began, limit = self._step
            if time.monotonic() > began + limit:
                self._verdict = self.describe()
                self.save_evidence()
                self.begin(f"cleaning up after {name}")
                signal.pthread_kill(main, signal.SIGUSR1)
            elif time.monotonic() > max(began, noticed) + NOTICE_S:
                noticed = time.monotonic()
                print(time.strftime("%T"), f"{self.describe()}, and is at\n{own_stack(main)[-1]}", flush=True)

    def _interrupt(self, *_: object) -> None:
        raise Stalled(f"{self._verdict}; see {self.folder / 'stall.txt'}")


def own_stack(thread: int) -> list[str]:
    """Without the libraries' frames."""
    frame, tests = sys._current_frames().get(thread), str(Path(__file__).parents[1])
    return [entry for entry in traceback.format_stack(frame) if tests in entry] if frame else []


def running_nodes(folder: Path) -> Iterator[tuple[str, tuple[int, str]]]:
    for file in sorted(folder.glob("*/*.pid")):
        with contextlib.suppress(OSError, IndexError):
            process = Path("/proc", file.read_text().split()[0])
            # A dead node's pid may be a stranger's by now.
            if str(file.resolve().with_suffix(".toml")) in (process / "cmdline").read_text():
                state = (process / "status").read_text().split("State:")[1].splitlines()[0].strip()
                yield f"{file.parent.name}-{file.stem}", (int(process.name), state)


def save_stacks(pid: int, file: Path) -> None:
    if debugger := shutil.which("gdb"):
        command = [debugger, "-iex", "set debuginfod enabled off", "-p", str(pid), "-batch"]
        with file.open("w") as out, contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(
                [*command, "-ex", "thread apply all bt"], stdout=out, stderr=out, timeout=DEBUGGER_S
            )
