#!/usr/bin/env python3
"""What a payment costs each node's disk where hardly a leaf changes twice between checkpoints, as at 2 TB.

The defaults shrink the cache and the redo distance until a ledger of 3 GB behaves so. It needs root: each
node gets a loop device with direct I/O, whose transfers are counted in the last two thirds of the run.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import tools
from shards import Tideline, position

ADMIN_PORTS = 60  # Where they begin, from the shard's first port.


def run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def own_disk(folder: Path) -> Iterator[None]:
    image = folder.with_suffix(".img")
    folder.mkdir()
    run("truncate", "-s", "16G", image)
    run("mkfs.ext4", "-q", "-E", "lazy_itable_init=0", "-N", 10_000, image)
    device = run("losetup", "--find", "--show", "--direct-io=on", image).strip()
    with ExitStack() as stack:
        stack.callback(run, "losetup", "--detach", device)
        run("mount", device, folder)
        stack.callback(run, "umount", folder)
        (folder / "lost+found").rmdir()
        yield


def waits(shard: Tideline, name: str) -> dict[str, float]:
    token = (shard.dir / "secrets/monitor_token").read_text().strip()
    url = f"http://127.0.0.1:{shard.args.port + ADMIN_PORTS + shard.names().index(name)}/metrics"
    with urlopen(Request(url, headers={"Authorization": f"Bearer {token}"})) as reply:
        found = re.findall(r'waited_seconds_total.*for="(\w+)".* (\S+)', reply.read().decode())
    return {f"{kind}_wait_us": float(seconds) * 1e6 for kind, seconds in found if float(seconds) > 0}


def counters(shard: Tideline, name: str, pid: int) -> dict[str, float]:
    return tools.node_spent(shard.dir / name, pid) | waits(shard, name)


def fill(shard: Tideline, accounts: int) -> None:
    try:
        shard.up(lambda conninfo: None)
        run("tideline-load", "fill", shard.conninfo(), "-a", accounts)
        end = shard.log_position()
        while any(position(node["redo_lsn"]) < end for node in shard.status()["nodes"]):
            time.sleep(0.5)
    finally:
        shard.down()


def copy(part: Path, into: Path) -> None:
    run("cp", "-aT", "--sparse=never", part, into / part.name)


def measure(args: argparse.Namespace, shard: Tideline) -> dict[str, Any]:
    primary = shard.primary()
    pids = {name: shard.pid(name) for name in shard.names()}
    start = time.time() + 2
    command = ["tideline-load", "pay", shard.conninfo(), "-a", args.accounts, "-T", args.seconds]
    command += ["--start-at", start, *args.load_flags.split()]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as load:
        skipped, samples = args.seconds // 3, []
        for moment in (skipped, args.seconds):
            time.sleep(max(0, start + moment - time.time()))
            samples.append({name: counters(shard, name, pid) for name, pid in pids.items()})
        memory = {name: tools.peak_memory(pid) >> 20 for name, pid in pids.items()}
        lines = [json.loads(line) for line in load.communicate()[0].splitlines()]
    if load.returncode != 0:
        raise SystemExit(f"the load failed: {lines[-1:]}")
    seconds = [line for line in lines if line["event"] == "interval"][skipped : args.seconds]
    payments = sum(line["tps"] for line in seconds)
    result: dict[str, Any] = {
        "tps": round(payments / len(seconds)),
        "median_p99_ms": sorted(line["p99_ms"] or 0 for line in seconds)[len(seconds) // 2],
    }
    for name in pids:
        before, after = (sample[name] for sample in samples)
        costs = {key: round((after[key] - before.get(key, 0)) / payments, 2) for key in after}
        files = sum(file.stat().st_blocks for file in (shard.dir / name / "pages").iterdir()) >> 11
        result["primary" if name == primary else name] = costs | {
            "memory_mb": memory[name],
            "pages_mb": files,
        }
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=1_200_000)
    parser.add_argument("--standbys", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--cache-mb", type=int, default=16)
    parser.add_argument("--redo-mb", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], help="another setting, as key=value")
    parser.add_argument("--load-flags", default="-c 32 -b 8 --receipts none", help="for `tideline-load pay`")
    parser.add_argument(
        "--one-disk",
        action="store_true",
        help="no loop devices, which lower the rate; counts are the whole disk's",
    )
    parser.add_argument("--filled", type=Path, help="keeps the filled shard in this folder, for later runs")
    parser.add_argument("--port", type=int, default=7400)
    args = parser.parse_args()
    tools.prepare_path()
    args.dir = tools.SCRATCH / "tideline-scale-model"  # The shard's settings name its folder.
    args.dir.mkdir()
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, args.dir)
        shard = Tideline(argparse.Namespace(**vars(args) | {"cache_mb": 1024, "set": ["redo_time=1s"]}))
        filled = args.filled or args.dir / "filled"
        if not filled.exists():
            fill(shard, args.accounts)
            shutil.move(shard.dir, filled)
        shard.dir.mkdir(mode=0o700)
        for node in [] if args.one_disk else range(args.standbys + 1):
            stack.enter_context(own_disk(shard.dir / f"n{node + 1}"))
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda part: copy(part, shard.dir), filled.iterdir()))
        if not args.filled:
            shutil.rmtree(filled)
        os.sync()
        stack.callback(shard.down)
        small = [
            f"cache_size={args.cache_mb}MiB",
            f"redo_distance={args.redo_mb}MiB",
            "redo_time=10s",
            *args.set,
        ]
        shard.settings = [f"--set={setting}" for setting in small]
        shard.repo = ""
        shard.up(lambda conninfo: None)
        print(json.dumps(measure(args, shard)))


if __name__ == "__main__":
    main()
