"""The benchmarks at the load that Tideline is built for, which PostgreSQL cannot reach."""

import shutil
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import tools
from workload import WORKLOADS

LOAD = {"workload": WORKLOADS / "receipts", "rate": 40_000, "clients": 256, "threads": 8}
CORES = 16
SPACE_GB = 60
LOG_BYTES_A_RECEIPT = 7500


@dataclass(frozen=True)
class Variant:
    title: str
    settings: dict[str, Any] = field(default_factory=dict)


VARIANTS = {
    "peak": Variant("the drill at peak"),
    "diverged": Variant(
        "at peak, with a batch job that outgrows the cache, so that 1 GB of pages diverge",
        {"cache_mb": 1024, "diverge_rows": 12_000_000, "diverge_s": 8},
    ),
    "away_60": Variant("the old primary away for 60 s", {"down_s": 60}),
    "away_300": Variant("the old primary away for 300 s", {"down_s": 300, "limit": 600}),
}


def free_bytes(folder: Path) -> int:
    return shutil.disk_usage(folder.parent).free


def lacks(folder: Path) -> str:
    """What this machine would need to run them, or nothing."""
    if tools.cores() >= CORES and free_bytes(folder) >= SPACE_GB * 10**9:
        return ""
    return f"{CORES} cores, and {SPACE_GB} GB free in {folder.parent}"


def rate_that_fits(folder: Path, down_s: float) -> int:
    """Four nodes and the archive keep all the log of an absence, and of about half a minute around it."""
    rate = 0.6 * free_bytes(folder) / (5 * LOG_BYTES_A_RECEIPT * (down_s + 30))
    return int(min(40_000, rate // 1000 * 1000))


def settings(variant: Variant, folder: Path) -> dict[str, Any]:
    chosen = LOAD | {"system": "tideline", "dir": folder} | variant.settings
    if "down_s" in variant.settings:
        chosen["rate"] = rate_that_fits(folder, variant.settings["down_s"])
    return chosen
