"""A shard as its operator sees it: through the documented commands alone."""

import atexit
import functools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .record import Event, Recorder

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("TIDELINE_PROGRAM", ROOT / "build/bin/tideline"))
SANITIZER_OPTIONS = {"TSAN_OPTIONS": f"suppressions={Path(__file__).with_name('tsan.supp')}"}
SERVING = ("primary", "standby")
SHARD_FACTS = "primary timeline saved_lsn archived_lsn restorable sync_set paused etcd_error".split()
NODE_FACTS = (
    "name state reason pid timeline flushed_lsn replayed_lsn last_rejoin refusing_writes sync".split()
)


@functools.cache
def private_copy(built: Path) -> Path:
    """Made once, so that a build during the run changes nothing."""
    folder = tempfile.mkdtemp(prefix="tideline-torture-")
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    return Path(shutil.copy(built, folder))


class Stuck(Exception):
    """The shard did not do, in time, what it must do unaided."""


@dataclass
class Outcome:
    code: int
    output: str
    errors: str

    def __bool__(self) -> bool:
        return self.code == 0

    def json(self) -> Any:
        return json.loads(self.output)


class Shard:
    def __init__(self, flags: list[str], recorder: Recorder, patience: float) -> None:
        self.flags, self.recorder, self.patience = flags, recorder, patience
        self.program = private_copy(PROGRAM)

    def run(
        self,
        *words: object,
        must: bool = False,
        env: dict[str, str] | None = None,
        interrupt: tuple[float, signal.Signals] | None = None,
    ) -> Outcome:
        """`must`: no fault excuses a failure. `interrupt`: when to send the command which signal."""
        command, began = [*map(str, words), *self.flags], time.monotonic()
        after, number = interrupt or (self.patience, signal.SIGKILL)
        pipes: Any = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        env = SANITIZER_OPTIONS | dict(os.environ) | (env or {})
        with subprocess.Popen([self.program, *command], text=True, env=env, **pipes) as process:
            try:
                output, errors = process.communicate(timeout=after)
                interrupted = False
            except subprocess.TimeoutExpired:
                process.send_signal(number)
                output, errors = process.communicate()
                interrupted = True
        outcome = Outcome(process.returncode, output, errors)
        if command[0] != "status" or not outcome:
            facts = {"code": outcome.code, "errors": errors[-3000:], "interrupted": interrupted, "must": must}
            self.recorder.add("command", words=command, began=began, **facts)
        return outcome

    def require(self, *words: object) -> Outcome:
        if outcome := self.run(*words):
            return outcome
        raise Stuck(f"tideline {' '.join(map(str, words))}: {outcome.errors}")

    def conninfos(self) -> dict[str, str]:
        return {node["name"]: node["conninfo"] for node in self.require("status", "--json").json()["nodes"]}


class Observer(threading.Thread):
    """Records `status` a few times a second."""

    def __init__(self, shard: Shard) -> None:
        super().__init__(daemon=True)
        self.shard, self.stopping = shard, threading.Event()
        self.samples: list[Event] = []
        self.last_look = 0.0  # When the last `status` that has ended began.
        self.start()

    def run(self) -> None:
        while not self.stopping.wait(0.15):
            began = time.monotonic()
            if outcome := self.shard.run("status", "--json"):
                status = outcome.json()
                facts = {key: status[key] for key in SHARD_FACTS}
                facts["second_lsn"] = (status.get("second_repo") or {}).get("archived_lsn")
                facts["nodes"] = {node["name"]: node_facts(node) for node in status["nodes"]}
                self.samples.append(self.shard.recorder.add("status", began=began, **facts))
            self.last_look = began

    def until(
        self, holds: Callable[[Event], Any], seconds: float, at_least_one: bool = False
    ) -> Event | None:
        """The first status from now on of which it holds. On a slow machine, one may outlast `seconds`."""
        asked = time.monotonic()
        while True:
            is_last = time.monotonic() >= asked + seconds and (not at_least_one or self.last_look > asked)
            if not self.is_alive():
                raise RuntimeError("the observer failed, so the record is not whole")
            if self.samples and (sample := self.samples[-1])["began"] > asked and holds(sample):
                return sample
            if is_last:
                return None
            time.sleep(0.02)


def node_facts(node: Event) -> Event:
    """Where the data folder is in reach, the log's start is taken from its files too."""
    facts = {key: node.get(key) for key in NODE_FACTS}
    facts["log_start_lsn"] = node.get("log", {}).get("start_lsn")
    segments = Path(node["data_dir"] or os.devnull).glob("log/" + "[0-9a-f]" * 16 + ".log")
    try:
        facts["oldest_segment"] = min((int(segment.stem, 16) for segment in segments), default=None)
    except OSError:
        facts["oldest_segment"] = None
    return facts


def all_serve(sample: Event) -> bool:
    states = [node["state"] for node in sample["nodes"].values()]
    return bool(sample["primary"]) and states.count("primary") == 1 and set(states) <= set(SERVING)


def is_whole(sample: Event) -> bool:
    """A standby may serve while it still copies pages."""
    rejoins = [node["last_rejoin"] or {} for node in sample["nodes"].values()]
    return all_serve(sample) and all(rejoin.get("whole_seconds", 0) is not None for rejoin in rejoins)


@functools.cache
def known_settings(program: Path) -> set[str]:
    listing = subprocess.run([program, "settings"], capture_output=True, text=True, check=True).stdout
    known = set(re.findall(r"^\| `(\w+)` \|", listing, re.MULTILINE))
    assert "cache_size" in known, "the listing was not understood, so no drawn setting would apply"
    return known


def has_gateway(program: Path) -> bool:
    return "gateway" in subprocess.run([program, "--help"], capture_output=True, text=True).stdout


@functools.cache
def fault_points(prefix: str = "") -> list[str]:
    sources = "".join(path.read_text() for path in ROOT.glob("src/**/*.cpp"))
    return sorted(set(re.findall(rf'fault_point\("({prefix}[a-z_.]+)"\)', sources)))
