"""One node's disk, as `shim.cpp` presents it: its knobs, and what a power loss does to it."""

import contextlib
import mmap
import os
import random
import shutil
import struct
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

KNOBS = """disk_full failing_sync delay_microseconds bytes_per_second clock_seconds repository_errno
           repository_hangs repository_elsewhere log_stalls disk_stalls bad_inode bad_offset
           evicts_at_once journaling generation""".split()
WRITE, CREATE, RENAME, REMOVE = range(4)
ENTRY = struct.Struct("4q")
SECTOR = 512
BLOCK = 4096
FATES = ("keep", "drop", "tear")

Entry = tuple[int, int, int, bytes]  # Kind, offset, the file's size before, and the bytes that follow.


class Disk:
    def __init__(self, data: Path, repository: str, shim: Path) -> None:
        self.data = data
        self._journals = Path(tempfile.mkdtemp(prefix="tideline-torture-", dir="/dev/shm"))
        self._victims = data.with_suffix(".victims")
        self._victims.mkdir()
        with (self._journals / "control").open("w+b") as file:
            file.truncate(8 * len(KNOBS))
            self._knobs = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self["journaling"] = 1
        self.environment = {
            "LD_PRELOAD": str(shim),
            "TIDELINE_IO": "sync",
            "TORTURE_DATA": str(data),
            "TORTURE_REPOSITORY": repository,
            "TORTURE_JOURNALS": str(self._journals),
            "TORTURE_VICTIMS": str(self._victims),
        }

    def __getitem__(self, knob: str) -> int:
        return self._knobs[KNOBS.index(knob)]

    def __setitem__(self, knob: str, value: int) -> None:
        self._knobs[KNOBS.index(knob)] = value

    def mend(self) -> None:
        for knob in KNOBS[: KNOBS.index("journaling")]:
            self[knob] = 0

    def close(self) -> None:
        shutil.rmtree(self._journals)

    def settle(self) -> None:
        """All that was written counts as synced, unless its sync failed. The node must be down."""
        self._empty_cache()
        for file in [*self._journals.glob("*.*"), *self._victims.iterdir()]:
            file.unlink()

    def _empty_cache(self) -> None:
        if not any(self._journals.glob("unstored-*")):
            return
        for folder, _, names in os.walk(self.data):
            for path in (Path(folder, name) for name in names):
                with contextlib.suppress(FileNotFoundError):  # Litter comes and goes.
                    for stored in self._journals.glob(f"unstored-{path.stat().st_ino}-*"):
                        offset = int(stored.name.split("-")[2])
                        with path.open("r+b") as file:
                            room = max(path.stat().st_size - offset, 0)
                            os.pwrite(file.fileno(), stored.read_bytes()[:room], offset)
        for stored in self._journals.glob("unstored-*"):
            stored.unlink()

    def fail_to_store(self, earlier: dict[Path, bytes]) -> None:
        """What these files have gained is only in the cache, as after failed syncs. The node must be down."""
        for path, old in earlier.items():
            for at in range(0, path.stat().st_size, BLOCK):
                stored = self._journals / f"unstored-{path.stat().st_ino}-{at}"
                stored.write_bytes(old[at : at + BLOCK].ljust(BLOCK, b"\0"))

    def spoil(self, path: Path, offset: int) -> None:
        """That block cannot be read until it is written. Reads through io_uring do not notice."""
        self["bad_offset"] = offset // BLOCK * BLOCK
        self["bad_inode"] = path.stat().st_ino

    def contents(self, pattern: str) -> dict[Path, bytes]:
        found = {}
        for path in sorted(self.data.glob(pattern))[-8:]:
            with contextlib.suppress(FileNotFoundError):  # The node may be deleting log.
                found[path] = path.read_bytes()
        return found

    def turn_back(self, earlier: dict[Path, bytes], rng: random.Random) -> None:
        """One of these files that has changed, or one block of it, is as it was. The node must be down."""
        self.settle()
        changed = [path for path, old in earlier.items() if path.exists() and path.read_bytes() != old]
        if not changed:
            return
        path = rng.choice(changed)
        old, new = earlier[path], path.read_bytes()
        blocks = [at for at in range(0, len(old), BLOCK) if old[at : at + BLOCK] != new[at : at + BLOCK]]
        if blocks and rng.random() < 0.5:
            at = rng.choice(blocks)
            old = new[:at] + old[at : at + BLOCK] + new[at + BLOCK :]
        path.write_bytes(old)

    def lose_power(self, rng: random.Random, fates: tuple[str, ...] = FATES) -> int:
        """Gives each unsynced operation one of `fates`, and counts them. The node must be down."""
        journals: dict[int, list[Entry]] = defaultdict(list)
        for file in sorted(self._journals.glob("*.*")):
            journals[int(file.stem)] += entries_in(file.read_bytes())
        for entries in journals.values():
            if entries and entries[0][0] != WRITE:
                kept = {"keep": len(entries), "drop": 0, "tear": rng.randint(0, len(entries))}
                for entry in reversed(entries[kept[rng.choice(fates)] :]):
                    undo_in_folder(entry)
        for folder, _, names in os.walk(self.data):
            for path in (Path(folder, name) for name in names):
                with contextlib.suppress(FileNotFoundError):  # Litter comes and goes.
                    if writes := [entry for entry in journals[path.stat().st_ino] if entry[0] == WRITE]:
                        undo_writes(path, writes, rng, fates)
        self.settle()
        return sum(map(len, journals.values()))


def entries_in(journal: bytes) -> Iterator[Entry]:
    at = 0
    while at + ENTRY.size <= len(journal):
        kind, offset, old_size, length = ENTRY.unpack_from(journal, at)
        at += ENTRY.size + length
        if at <= len(journal):
            yield kind, offset, old_size, journal[at - length : at]


def undo_in_folder(entry: Entry) -> None:
    origin, target, victim, _ = entry[3].decode().split("\0")
    with contextlib.suppress(FileNotFoundError):  # Its folder's creation may have been undone.
        if entry[0] == RENAME:
            os.rename(target, origin)
        elif entry[0] == CREATE:
            (shutil.rmtree if os.path.isdir(target) else os.unlink)(target)
        if victim:
            os.rename(victim, target)


def undo_writes(path: Path, writes: list[Entry], rng: random.Random, fates: tuple[str, ...]) -> None:
    """Each sector ends as one of the versions that it had since the last sync."""
    kept: set[int] = set()
    with path.open("r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        for _, offset, _, old in reversed(writes):
            chance_to_keep = {"keep": 1, "drop": 0, "tear": rng.random()}[rng.choice(fates)]
            data = bytearray(old)
            current = os.pread(file.fileno(), len(old), offset).ljust(len(old), b"\0")
            for sector in range(offset // SECTOR, -(-(offset + len(old)) // SECTOR)):
                if sector in kept or rng.random() < chance_to_keep:
                    kept.add(sector)
                    part = slice(max(sector * SECTOR - offset, 0), (sector + 1) * SECTOR - offset)
                    data[part] = current[part]
            os.pwrite(file.fileno(), data, offset)
        sizes = {"keep": size, "drop": writes[0][2], "tear": rng.choice(writes)[2]}
        file.truncate(sizes[rng.choice(fates)])
