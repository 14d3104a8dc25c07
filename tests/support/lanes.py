"""Sorts the Python tests by what they need of the machine. .ci/run gives each lane its own workers."""

import os
import shutil
from pathlib import Path

from bench.tools import SCRATCH, cores, memory_mb

MEMORY = Path("/dev/shm")

# No clock decides these, so they may run beside the compilers. Each entry is the start of a test's id.
UNHURRIED = (
    "tests/differential/",
    "tests/scripts/",
    "tests/shard/",
    "tests/torture/test_checker.py",
)
# The fault runs and the tests of storage need a real disk. All other tests keep their files in memory, since
# nodes judge each other by the second, and one test's writes can stall a shared disk for longer than that.
# In memory a node reads without io_uring, frees log sooner, and never gets an inode's number a second time.
ON_DISK = (
    "tests/audit/test_audit.py",
    "tests/promises/",
    "tests/stored/",
    "tests/torture/",
    "tests/witness/",
    "tests/known_issues/test_open_storage.py",
    "tests/audit/test_repository.py",
    "tests/cluster/test_backup.py",
    "tests/cluster/test_bulk_delete.py",
    "tests/cluster/test_catch_up.py",
    "tests/cluster/test_free_pages.py",
    "tests/cluster/test_hazards.py",
    "tests/cluster/test_health.py",
    "tests/cluster/test_histories.py",
    "tests/cluster/test_lagging_standby.py",
    "tests/cluster/test_large_values.py",
    "tests/cluster/test_last_writes.py",
    "tests/cluster/test_limping.py",
    "tests/cluster/test_lost_versions.py",
    "tests/cluster/test_mending",
    "tests/cluster/test_moved_shard.py",
    "tests/cluster/test_on_demand.py",
    "tests/cluster/test_room",
    "tests/cluster/test_stale_blocks.py",
    "tests/cluster/test_upgrade.py",
)
# The last two lanes run together. A test mostly waits, and uses about half a core.
WORKERS_A_CORE = {"unhurried": 1 / 3, "disk": 1 / 4, "memory": 5 / 8, None: 1 / 3}
# A test may run five nodes and their load, and write a few GB.
MEMORY_MB_A_CORE, FILE_BYTES_A_WORKER = 3072, 3 * 10**9


def lane_of(test):
    if test.startswith(UNHURRIED):
        return "unhurried"
    return "disk" if test.startswith(ON_DISK) else "memory"


def has_room_in_memory():
    """A container's /dev/shm is often tiny, or runs no programs. Before Linux 6.6 it refuses direct I/O."""
    try:
        os.close(os.open(MEMORY, os.O_TMPFILE | os.O_WRONLY | os.O_DIRECT))
    except OSError:
        return False
    if os.statvfs(MEMORY).f_flag & os.ST_NOEXEC:
        return False
    return shutil.disk_usage(MEMORY).free >= max(2, cores() * WORKERS_A_CORE[None]) * FILE_BYTES_A_WORKER


def scratch_for(test):
    return MEMORY if not test.startswith(ON_DISK) and has_room_in_memory() else SCRATCH


def workers_for(lane):
    """Each place that the lane uses has room for all of them."""
    if lane == "memory" and not has_room_in_memory():
        lane = "disk"  # A disk stalls under as many tests as memory can take.
    places = [] if lane == "memory" else [SCRATCH]
    places += [MEMORY] if lane != "disk" and has_room_in_memory() else []
    room = min(shutil.disk_usage(place).free for place in places)
    wanted = int(min(cores(), memory_mb() // MEMORY_MB_A_CORE) * WORKERS_A_CORE[lane])
    return max(1, min(wanted, room // FILE_BYTES_A_WORKER))
