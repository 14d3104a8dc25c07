#!/usr/bin/env python3
"""Prints the share of a fixed mix that the disk under a folder carries now."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

# What 0.6.0 would ask of a disk at peak. It stays fixed, so that the figures of all releases compare.
LOG_MIB_S, READS_A_SECOND, WRITES_A_SECOND = 330, 48_000, 18_000
OFFERED_BYTES_A_SECOND = LOG_MIB_S * 2**20 + READS_A_SECOND * 8192 + WRITES_A_SECOND * 16_384


def measure(parent: Path, pages_mib: int = 24 << 10, seconds: int = 30) -> dict[str, float]:
    """Needs one and a half times `pages_mib` of room."""
    pages = f"--filename=pages --size={pages_mib}m"
    log_file = f"--filename=log --size={pages_mib // 2}m"
    jobs = [
        f"--name=log {log_file} --rw=write --bs=1m --rate={LOG_MIB_S}m --fdatasync=1",
        f"--name=reads {pages} --rw=randread --bs=8k --iodepth=32 --rate_iops={READS_A_SECOND}",
        f"--name=writes {pages} --rw=randwrite --bs=16k --iodepth=8 --rate_iops={WRITES_A_SECOND}",
    ]
    with tempfile.TemporaryDirectory(dir=parent) as folder:

        def fio(options: str) -> str:
            command = ["fio", "--direct=1", "--ioengine=io_uring", "--output-format=json", *options.split()]
            return subprocess.run(command, cwd=folder, check=True, capture_output=True, text=True).stdout

        fio(f"--name=fill {pages} --rw=write --bs=1m --iodepth=4")
        time.sleep(seconds / 3)
        report = fio(f"--time_based --runtime={seconds} {' '.join(jobs)}")
    log, reads, writes = json.loads(report[report.index("{") :])["jobs"]
    moved = log["write"]["bw_bytes"] + reads["read"]["bw_bytes"] + writes["write"]["bw_bytes"]
    return {
        "disk_carries": round(moved / OFFERED_BYTES_A_SECOND, 2),
        "log_mb_s": round(log["write"]["bw_bytes"] / 1e6),
        "reads_s": round(reads["read"]["iops"]),
        "writes_s": round(writes["write"]["iops"]),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="with 39 GB free")
    print(json.dumps(measure(parser.parse_args().folder)))
