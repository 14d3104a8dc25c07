"""Finds programs, ports and space, and measures their use, for the demo, the benchmarks and the tests."""

import os
import random
import shutil
import socket
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SCRATCH = Path(os.environ.get("TMPDIR", "/var/tmp"))
PORTS_A_BLOCK = 100

reservations: list[ExitStack] = []  # This process's ports, the oldest first.


def prepare_path() -> None:
    """Puts $TIDELINE_BIN and this checkout's programs first on PATH, then the newest PostgreSQL's."""
    other = os.environ.get("TIDELINE_BIN")
    if other and not os.access(Path(other, "tideline"), os.X_OK):
        raise SystemExit(f"TIDELINE_BIN is {other}, which holds no program named tideline.")
    debian = sorted(Path("/usr/lib/postgresql").glob("*/bin"), reverse=True)
    folders = [other and Path(other).resolve(), ROOT / "build/bin", os.environ.get("TIDELINE_PG_BIN")]
    folders += [*debian, os.environ["PATH"]]
    os.environ["PATH"] = os.pathsep.join(str(folder) for folder in folders if folder)


def free_ports(count: int = PORTS_A_BLOCK) -> int:
    """The first of a run of free ports, below those that the kernel gives to outgoing connections.

    No other caller gets them, even while nothing listens there, until this process ends or leaves
    `ports_returned()`. If all are taken, its own oldest ones are used again.
    """
    outgoing = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    end = min(32000, max(16000, outgoing)) // PORTS_A_BLOCK * PORTS_A_BLOCK
    firsts = range(end // 2 // PORTS_A_BLOCK * PORTS_A_BLOCK, end - count + 1, PORTS_A_BLOCK)
    while True:
        for first in random.SystemRandom().sample(firsts, len(firsts)):
            with suppress(OSError):
                reservations.append(reserve_ports(range(first, first + count)))
                return first
        if not reservations:
            raise OSError(f"found no {count} free ports in a row")
        reservations.pop(0).close()


def reserve_ports(ports: range) -> ExitStack:
    """An abstract socket's name is a lock with the same scope as a port, which a crash cannot leave held."""
    with ExitStack() as locks:
        for block in ports[::PORTS_A_BLOCK]:
            locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0tideline-ports-{block}")
        for port in ports:
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # As servers do, for TIME_WAIT.
                probe.bind(("127.0.0.1", port))
        return locks.pop_all()


@contextmanager
def ports_returned() -> Iterator[None]:
    """On leaving, gives back the ports that were taken inside."""
    earlier = list(reservations)
    try:
        yield
    finally:
        while reservations and reservations[-1] not in earlier:
            reservations.pop().close()


def cores() -> int:
    return len(os.sched_getaffinity(0))


def peak_memory(pid: int) -> int:
    """The most bytes that the process has held."""
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024


def resident_memory(pid: int) -> int:
    """The bytes that the process holds now; 0 if it has ended."""
    with suppress(OSError):
        return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
    return 0


def memory_bound_mib(cache_size: int, log_buffer: int, query_memory: int, connections: int) -> int:
    """What docs/getting-started.md#memory allows a node with these settings, which are in MiB."""
    return cache_size + log_buffer + query_memory * 9 // 8 + connections + 1024


def bytes_in_files(folder: Path) -> int:
    """The space that they take. Files may come and go meanwhile."""
    total = 0
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def keep_logs(folder: Path) -> Path:
    """Copies the logs of the servers under `folder` to a new folder, which outlasts the run."""
    kept = Path(tempfile.mkdtemp(prefix="tideline-failed-", dir=SCRATCH))
    for log in [*folder.glob("*.log*"), *folder.glob("*/*.log*")]:
        shutil.copy(log, kept / "-".join(log.relative_to(folder).parts))
    return kept


def processor_s(pids: list[int]) -> float:
    """What those of the processes that still run have used."""
    ticks = 0
    for pid in pids:
        with suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def memory_mb() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20


def available_memory() -> int:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) * 1024
