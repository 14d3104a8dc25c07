"""The record of a run: a folder with one file of JSON lines for each process that reports.

Times are `time.monotonic()` of the one machine on which all reporting processes run.
"""

import json
import os
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Events = dict[str, list[Event]]  # By type, each in the order of `ended`.


class Recorder:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self._file = (folder / f"{os.getpid()}.jsonl").open("a", buffering=1)
        self._lock = threading.Lock()

    def add(self, type: str, **fields: Any) -> Event:
        event = {"type": type, "ended": time.monotonic(), **fields}
        line = json.dumps(event, separators=(",", ":"), default=int)  # Sums arrive as Decimal.
        with self._lock:
            self._file.write(line + "\n")
        return event


def by_type(events: list[Event]) -> Events:
    grouped: Events = defaultdict(list)
    for event in sorted(events, key=lambda event: event["ended"]):
        grouped[event["type"]].append(event)
    return grouped


def load(folder: Path) -> Events:
    return by_type([json.loads(line) for file in folder.glob("*.jsonl") for line in file.open()])


def position(lsn: str) -> int:
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


def lsn_text(offset: int) -> str:
    return f"{offset >> 32:X}/{offset & 0xFFFFFFFF:X}"
