"""Every byte and transfer that one node sends to its disk, by cause. It needs root, `perf` and ext4.

The kernel tells which thread queued each transfer, and which file and offset that thread had just asked for.
A page's own header then tells its table. The whole device is traced, so nothing else may use it.
"""

import os
import re
import signal
import struct
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

from meters import Figures, Series, device_of, thread_kind

FILE_EVENTS = ("iomap:iomap_dio_rw_begin", "ext4:ext4_writepages", "ext4:ext4_sync_file_enter")
EVENT = re.compile(r"\s*(.+?)\s+(\d+)\s+([\d.]+):\s+\w+:(\w+): (.*)")
DIRECT = re.compile(r"ino (\w+) size \w+ offset (\w+) length (\w+)")
INODE = re.compile(r"ino (\d+)")
PAGE_BYTES = 8192
PAGES_SAMPLED = 10_000  # For each cause. That gives a table's share to within a hundredth.
PAGE_HEADER = struct.Struct("<24xBBxxI")  # Its kind, its level in a tree, and the tree's serial number.
TREE_NODE = 2
PAGE_KINDS = {0: "not-stored", 1: "space-map", 3: "large-value", 4: "row-versions", 5: "meta", 6: "lanes"}
FILE_KINDS = {".pages": "pages", ".kept": "kept", ".log": "log", ".retired": "spare", ".patches": "patches"}
FILE_BEGINNINGS = {
    "position-changes": "version-journal",
    "position": "versions",
    "pack": "kept",
    "next": "new-log",
}


class Cause(NamedTuple):
    way: str  # read, write or sync
    what: str
    thread: str


class Asked(NamedTuple):
    """What a thread last asked of a file."""

    file: Path | None
    offset: int = 0
    bytes_left: float = float("inf")


path_of = cache(Path)  # A trace names the same few files millions of times.


@cache
def kind_of_file(path: Path | None) -> str:
    if path is None:
        return "unknown"
    beginnings = (kind for beginning, kind in FILE_BEGINNINGS.items() if path.name.startswith(beginning))
    return FILE_KINDS.get(path.suffix) or next(beginnings, path.name.partition(".")[0])


def page_owner(file: Path, offset: int, tables: dict[int, str]) -> str:
    with file.open("rb", buffering=0) as pages:
        header = os.pread(pages.fileno(), PAGE_HEADER.size, offset).ljust(PAGE_HEADER.size, b"\0")
    kind, level, serial = PAGE_HEADER.unpack(header)
    if kind != TREE_NODE:
        return PAGE_KINDS.get(kind, "other-page")
    return "inner-pages" if level else tables.get(serial, "other-tree")


def events_of_device(folder: Path) -> list[str]:
    """Options for `perf`. Files are traced by their partition, and transfers by its disk."""
    volume = device_of(folder)
    disk = volume.parent if (volume / "partition").exists() else volume
    options = []
    for device, events in ((volume, FILE_EVENTS), (disk, ["block:block_bio_queue"])):
        major, minor = map(int, (device / "dev").read_text().split(":"))
        for event in events:
            options += [f"-e{event}", f"--filter=dev == {major << 20 | minor}"]
    return options


class Trace:
    """Records from its making until `stop()`."""

    def __init__(self, data: Path, record: Path) -> None:
        self.data, self.record = data, record
        self.listings = Series()  # The index of each inode's name, since files are renamed and used again.
        self.names: list[dict[int, str]] = []
        self.threads: dict[str, str] = {}
        self.stopped = threading.Event()
        command = ["perf", "record", "-aqBN", "-m8M", "-kCLOCK_MONOTONIC", "--no-bpf-event", f"-o{record}"]
        self.perf = subprocess.Popen([*command, *events_of_device(data)])
        self.clock_offset = time.time() - time.monotonic()
        threading.Thread(target=self.list_files, daemon=True).start()

    def list_files(self) -> None:
        while not self.stopped.wait(0.1):
            folders = [self.data, *(path for path in self.data.iterdir() if path.is_dir())]
            names = {folder.stat().st_ino: "folder" for folder in folders}
            for folder in folders:
                with suppress(FileNotFoundError):
                    names |= {each.inode(): each.path for each in os.scandir(folder) if each.is_file()}
            self.names.append(names)
            self.listings.note({})

    def stop(self) -> None:
        self.stopped.set()
        self.perf.send_signal(signal.SIGINT)
        self.perf.wait()

    def file_at(self, moment: float, inode: int) -> Path | None:
        after = self.listings.index(moment)
        found = None
        for names in self.names[max(0, after - 1) : after + 1]:
            # A file that was retired in between was used under its earlier name.
            if inode in names and not (found and names[inode].endswith(".retired")):
                found = names[inode]
        return path_of(found) if found else None

    def events(self, start: float, end: float) -> Iterator[tuple[str, str, float, str, str]]:
        command = ["perf", "script", "-Fcomm,tid,time,event,trace", f"-i{self.record}"]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        ) as script:
            for line in filter(None, map(EVENT.match, script.stdout or [])):
                name, thread, at, event, text = line.groups()
                # The kernel's helpers are named after the thread that they work for.
                name = self.threads.setdefault(thread, self.threads.get(name.removeprefix("iou-wrk-"), name))
                if start <= (moment := float(at) + self.clock_offset) < end:
                    yield thread_kind(name), thread, moment, event, text
        if script.returncode:
            raise subprocess.CalledProcessError(script.returncode, command)

    def transfers(self, start: float, end: float) -> Iterator[tuple[Cause, Asked, int]]:
        """Each with its bytes. A call to sync counts as one without any."""
        asked: dict[str, Asked] = defaultdict(lambda: Asked(None))
        for kind, thread, moment, event, text in self.events(start, end):
            if direct := DIRECT.search(text):
                inode, offset, length = (int(number, 16) for number in direct.groups())
                asked[thread] = Asked(self.file_at(moment, inode), offset, length)
            elif buffered := INODE.search(text):
                asked[thread] = Asked(self.file_at(moment, int(buffered[1])))
                if event == "ext4_sync_file_enter":
                    yield Cause("sync", kind_of_file(asked[thread].file), kind), asked[thread], 0
            elif event == "block_bio_queue":
                _, flags, _, _, sectors, *_ = text.split()
                size, way = int(sectors) * 512, "write" if "W" in flags else "read"
                if not size or "D" in flags:
                    continue
                file, offset, left = asked[thread]
                if "M" in flags or size > left:
                    yield Cause(way, "file-system" if "M" in flags else "unknown", kind), Asked(None), size
                    continue
                yield Cause(way, kind_of_file(file), kind), asked[thread], size
                asked[thread] = Asked(file, offset + size, left - size)

    def account(self, start: float, end: float, payments: int, tables: dict[int, str]) -> dict[str, Figures]:
        """KB and transfers for a payment, by cause, the largest first.

        `tables` names the trees' serial numbers. This reads pages, so call it once nothing is being measured.
        """
        sizes: dict[Cause, float] = defaultdict(float)
        counts: dict[Cause, float] = defaultdict(float)
        pages: dict[Cause, list[tuple[Path, int, float]]] = defaultdict(list)
        for cause, (file, offset, _), size in self.transfers(start, end):
            sizes[cause] += size
            counts[cause] += 1
            if file and cause.what == "pages" and size:
                places = range(offset // PAGE_BYTES * PAGE_BYTES, offset + size, PAGE_BYTES)
                pages[cause] += [(file, place, 1 / len(places)) for place in places]
        for cause, touched in pages.items():
            sample = touched[:: len(touched) // PAGES_SAMPLED + 1]
            with ThreadPoolExecutor(16) as pool:
                owners = list(pool.map(lambda page: page_owner(page[0], page[1], tables), sample))
            size_each, count_each = (
                sizes.pop(cause) / len(sample),
                counts.pop(cause) / sum(p[2] for p in sample),
            )
            for owner, (_, _, share) in zip(owners, sample, strict=True):
                sizes[cause._replace(what=owner)] += size_each
                counts[cause._replace(what=owner)] += share * count_each
        return {
            "/".join(cause): {
                "kb": round(size / 1e3 / payments, 3),
                "transfers": round(counts[cause] / payments, 4),
            }
            for cause, size in Counter(sizes).most_common()
        }
