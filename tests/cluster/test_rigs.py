"""The rigs give the headline figures, so their small forms must run, and their sums must be right."""

import importlib
import json
import struct
import subprocess
import sys
import time

import pytest
from harness import ROOT, require_tool

from bench.tools import free_ports


@pytest.fixture
def run_rig(folder):
    def run(*words):
        require_tool("fio")
        # On a crowded machine a silent second is no fault.
        options = ["--small", "--set=failover_timeout=10s", f"--port={free_ports()}"]
        command = [sys.executable, ROOT / "bench/rig.py", *words, *options, f"--disk-dir={folder / 'disk'}"]
        done = subprocess.run(command, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout[-3000:] + done.stderr[-3000:]
        first, *_, last = done.stdout.splitlines()
        assert "disk_carries=" in last and last.endswith(" passed")
        assert not (folder / "disk").exists()
        result = json.loads(first)
        assert result["invariants_hold"] and result["nothing_lost"] and result["same_pages"]
        return result

    return run


@pytest.fixture
def bench(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "bench")
    return importlib.import_module


def test_full_size_with_the_standby_on_the_disk(run_rig):
    result = run_rig("full-size", "--on-disk=standby")
    assert list(result["phases"]) == ["fill", "first", "top", "peak", "backup"]
    assert set(result["phases"]["peak"]["a_payment"]) == {"n1", "n2"}
    assert "kb" not in result["phases"]["peak"]["a_payment"]["n1"]


def test_rows_are_measured_with_each_share_cached(run_rig):
    result = run_rig("rows")
    assert list(result["phases"]) == ["fill", "1/16", "1/32"]
    assert all(result["phases"][share]["tps_by_span"] for share in ("1/16", "1/32"))


def test_the_drill_loses_n1_and_restores(run_rig):
    result = run_rig("drill")
    assert result["restore_whole"] and result["divergence_gone"]
    assert result["new_primaries"] and not result["new_primaries"][0].startswith("n1")
    assert len(result["phases"]["rejoin"]["a_payment"]) == 5


def test_a_counter_goes_on_across_a_restart(bench):
    series = bench("meters").Series()
    series.readings = [(at, {"reads": reads}) for at, reads in enumerate([0, 100, 130, 20, 50, 900])]
    assert series.rates(1, 5) == {"reads": (30 + 20 + 30) / 3}


def test_the_account_follows_each_transfer_to_its_table(bench, folder):
    disk_account = bench("disk_account")
    pages = folder / "000000.pages"
    leaves = [(2, 0, 7), (2, 0, 8), (2, 1, 8)]  # A leaf of each of two trees, and an inner page.
    pages.write_bytes(b"".join(struct.pack("<24xBBxxI", *each).ljust(8192, b"\0") for each in leaves))

    def direct(inode, offset, length):
        return (
            "iomap_dio_rw_begin",
            f"dev 7:0 ino {inode:#x} size 0x6000 offset {offset:#x} length {length:#x}",
        )

    def queued(flags, sectors):
        return "block_bio_queue", f"7,0 {flags} 4096 + {sectors} [any]"

    events = [
        ("worker", direct(10, 0, 8192)),
        ("log-flusher", direct(11, 0, 4096)),
        ("worker", queued("R", 16)),
        ("log-flusher", queued("WS", 8)),
        ("log-flusher", ("ext4_sync_file_enter", "dev 7,0 ino 11 parent 2 datasync 1")),
        ("log-flusher", queued("FWS", 0)),
        ("evictor", direct(10, 8192, 16384)),
        ("evictor", queued("WS", 32)),
        ("evictor", queued("WS", 8)),  # More than it asked of that file.
    ]

    class Canned(disk_account.Trace):
        def __init__(self):
            self.listings, self.names = bench("meters").Series(), [{10: str(pages), 11: "0.log"}]
            self.listings.note({})

        def events(self, start, end):
            return [(thread, thread, time.time(), *event) for thread, event in events]

    assert Canned().account(0, 0, 1, {7: "accounts", 8: "entries"}) == {
        "read/accounts/worker": {"kb": 8.192, "transfers": 1},
        "write/entries/evictor": {"kb": 8.192, "transfers": 0.5},
        "write/inner-pages/evictor": {"kb": 8.192, "transfers": 0.5},
        "write/log/log-flusher": {"kb": 4.096, "transfers": 1},
        "write/unknown/evictor": {"kb": 4.096, "transfers": 1},
        "sync/log/log-flusher": {"kb": 0, "transfers": 1},
    }
