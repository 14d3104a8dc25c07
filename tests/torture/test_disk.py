"""The simulated disk loses what a real one may lose, and nothing else."""

import errno
import fcntl
import random
import subprocess
import sys

import pytest

from .disk import SECTOR, Disk
from .machines import SHIM

# Python calls the C library's 64-bit variants, so the script calls the plain ones, as C++ does.
PRELUDE = """
import ctypes, os, sys
c = ctypes.CDLL(None, use_errno=True)
def path(name): return os.path.join(os.environ["TORTURE_DATA"], name).encode()
def create(name): return c.open(path(name), os.O_RDWR | os.O_CREAT, 0o600)
def write(file, data, at=0): return c.pwrite(file, data, ctypes.c_size_t(len(data)), ctypes.c_long(at))
def sync_folder(): c.fsync(c.open(path(""), os.O_RDONLY))
def durable(name, data): file = create(name); write(file, data); c.fdatasync(file); sync_folder(); return file
"""


@pytest.fixture
def disk(folder):
    (folder / "data").mkdir()
    disk = Disk(folder / "data", str(folder / "repository"), SHIM)
    yield disk
    disk.close()


def run(disk, script):
    return subprocess.run([sys.executable, "-c", PRELUDE + script], env=disk.environment).returncode


def contents(disk):
    return {path.name: path.read_bytes() for path in disk.data.iterdir()}


@pytest.mark.parametrize("fate, left", [("drop", b"old"), ("keep", b"new and longer")])
def test_unsynced_write(disk, fate, left):
    run(disk, "write(durable('a', b'old'), b'new and longer')")
    disk.lose_power(random.Random(1), (fate,))
    assert contents(disk) == {"a": left}


def test_torn_write_mixes_whole_sectors(disk):
    run(disk, "file = durable('a', b'0' * 65536); write(file, b'1' * 65536); write(file, b'2' * 65536)")
    disk.lose_power(random.Random(5), ("tear",))
    data = contents(disk)["a"]
    assert {data[at : at + SECTOR] for at in range(0, 65536, SECTOR)} == {
        b"%d" % n * SECTOR for n in range(3)
    }


def test_unsynced_names_are_undone(disk):
    run(disk, "durable('a', b'a'); durable('b', b'b'); durable('c', b'c')")
    run(disk, "c.rename(path('a'), path('b')); c.unlink(path('c')); c.fdatasync(create('d'))")
    assert contents(disk) == {"b": b"a", "d": b""}
    disk.lose_power(random.Random(1), ("drop",))
    assert contents(disk) == {"a": b"a", "b": b"b", "c": b"c"}


def test_a_later_process_can_sync_what_an_earlier_one_left(disk):
    run(disk, "write(create('a'), b'a'); write(create('b'), b'b')")
    run(disk, "c.fdatasync(create('a')); sync_folder()")
    disk.lose_power(random.Random(1), ("drop",))
    assert contents(disk) == {"a": b"a", "b": b""}


def fail_a_sync(disk, first="pass"):
    run(disk, "durable('a', b'old')")
    disk["failing_sync"] = 1
    script = f"f = create('a'); {first}; write(f, b'new'); assert [c.fdatasync(f), c.fdatasync(f)] == [-1, 0]"
    assert not run(disk, script)


def test_failed_sync_of_a_direct_file_drops_the_data_though_a_retry_succeeds(disk):
    fail_a_sync(disk, f"c.fcntl(f, {fcntl.F_SETFL}, os.O_DIRECT)")
    assert contents(disk) == {"a": b"old"}


@pytest.mark.parametrize(
    "then, left",
    [
        ("c.fdatasync(f)", b"old"),
        ("write(f, b'N')", b"old"),
        ("write(f, b'N'); c.fdatasync(f)", b"New"),
        ("c.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED); write(f, b'N'); c.fdatasync(f)", b"Nld"),
    ],
)
def test_failed_sync_of_a_cached_file_leaves_the_data_in_the_cache_alone(disk, then, left):
    fail_a_sync(disk)
    assert contents(disk) == {"a": b"new"}
    assert not run(disk, f"f = create('a'); {then}")
    disk.lose_power(random.Random(1), ("drop",))
    assert contents(disk) == {"a": left}


def test_full_disk_refuses_only_growth(disk):
    run(disk, "durable('a', b'old')")
    disk["disk_full"] = 1
    script = "f = create('a'); write(f, b'new'); write(f, b'more', 3); sys.exit(ctypes.get_errno())"
    assert run(disk, script) == errno.ENOSPC
    assert contents(disk) == {"a": b"new"}
