"""Orphans that create, half-write, rename and delete files in a data folder, as stray helpers do."""

import contextlib
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

SUFFIXES = [".partial", ".prefetch", ".ready", ".tmp", "~"]
MOST_FILES = 30


@contextlib.contextmanager
def littering(folder: Path, seed: int, orphans: int) -> Iterator[list[int]]:
    """Their parent has exited before the block starts. Afterwards the list has each one's operations."""
    counts: list[int] = []
    command = [sys.executable, __file__, str(folder), str(seed), str(orphans)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert parent.stdin and parent.stdout
        parent.wait()
        try:
            yield counts
        finally:
            parent.stdin.close()
            counts += map(int, parent.stdout)


def act(rng: random.Random, folder: Path, mine: list[Path]) -> None:
    place = rng.choice([folder, *(path for path in folder.iterdir() if path.is_dir())])
    neighbour = rng.choice([path.name[:24] for path in place.iterdir()] or ["spool"])
    name = place / f"{neighbour}.{os.getpid()}{rng.choice(SUFFIXES)}"
    action = rng.random()
    if len(mine) > MOST_FILES or mine and action < 0.3:
        mine.pop(rng.randrange(len(mine))).unlink()
    elif mine and action < 0.6:
        mine.append(mine.pop(rng.randrange(len(mine))).rename(name))
    else:
        mine.append(name)
        with name.open("wb", buffering=0) as file:
            file.write(rng.randbytes(rng.randrange(20_000)))
            time.sleep(0.002)
            file.truncate(rng.randrange(100_000))


def orphan(folder: Path, rng: random.Random) -> None:
    """Runs until its standard input closes, and leaves its last files behind."""
    os.setsid()
    os.set_blocking(0, False)
    mine: list[Path] = []
    operations = 0
    while sys.stdin.buffer.read(1) is None:
        with contextlib.suppress(OSError):
            os.chdir(folder)
            act(rng, folder, mine)
            operations += 1
        time.sleep(0.001)
    os.write(1, b"%d\n" % operations)


if __name__ == "__main__":
    for number in range(int(sys.argv[3])):
        if os.fork() == 0:
            orphan(Path(sys.argv[1]), random.Random(f"{sys.argv[2]} {number}"))
            break
