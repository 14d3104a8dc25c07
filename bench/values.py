#!/usr/bin/env python3
"""What a payment costs n1 once every receipt has been replaced several times, and when receipts are added.

It takes rig.py's options, and any build in $TIDELINE_BIN. Each phase prints a line. The disk's figures are
those of the whole device under n1, so nothing else may use it.
"""

import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import drill
import rig
import tools
from screen import Screen
from shards import Tideline, sql
from workload import count

DIGEST = "SELECT count(*), sum(length(body)), md5(string_agg(md5(body), '' ORDER BY slot)) FROM receipts"


def describe_files(folder: Path, log_end: int) -> str:
    sizes: Counter[str] = Counter()
    for path in folder.rglob("*"):
        unused = path.suffix == ".log" and int(path.stem, 16) > log_end
        kind = "spare" if unused else rig.FILE_KINDS.get(path.suffix, "other")
        with suppress(FileNotFoundError):
            sizes[kind] += path.stat().st_blocks * 512
    return " ".join(f"{kind}={sizes[kind] / 1e9:.2f}" for kind in (*rig.FILE_KINDS.values(), "other"))


def run_phase(run: drill.Drill, folder: Path, name: str, seconds: int, rate: int = 0) -> int:
    """Gives the number of payments."""
    assert isinstance(run.shard, Tideline)
    pid = run.shard.pid("n1")
    load = run.start_load(seconds + 1, rate)
    time.sleep(1)
    began, before = time.time(), tools.node_spent(folder, pid)
    time.sleep(seconds - 0.2)
    ended, after = time.time(), tools.node_spent(folder, pid)
    files = describe_files(folder, run.shard.log_position())
    load.finish()
    if run.shard.primary() != "n1":
        raise RuntimeError("n1 lost its role")
    seen = load.window(began, ended)
    each = {key: (after[key] - before[key]) / max(1, seen["acknowledged"]) for key in after}
    print(
        f"{name} tps={seen['tps']} p99={seen['p99_ms']:.0f}"
        f" kb={each['read_kb']:.1f}r+{each['written_kb']:.1f}w"
        f" transfers={each['reads']:.2f}r+{each['writes']:.2f}w us={each['cpu_us']:.0f} GB: {files}",
        flush=True,
    )
    run.await_standbys()
    return load.acknowledged


def measure(run: drill.Drill, folder: Path) -> bool:
    """Gives whether the books balance, and every node has the same receipts."""
    args = run.args
    run.start_shard()
    left = args.rounds * count(run.primary, "receipts")
    while left > 0:
        left -= run_phase(run, folder, "ageing", args.warm_s)
    run_phase(run, folder, "replaced", args.seconds, args.rate)
    args.load_flags += f" --append-from={2**40}"
    run_phase(run, folder, "appended", args.seconds, args.rate)
    return run.check_books() and len({sql(node, DIGEST) for node in run.conninfos()}) == 1


def main() -> int:
    parser = rig.make_parser(__doc__)
    parser.add_argument("--rounds", type=float, default=3, help="how often a receipt is replaced beforehand")
    args, folders = rig.parse_with_rig(parser)
    if not folders:
        parser.error("only the disk rig has a disk to measure")
    tools.prepare_path()
    rig.on_stop_signals(rig.fail_by_signal)
    with drill.new_folders(folders, args.keep), drill.prepared(args, Screen(), 0) as run:
        right = measure(run, folders[0] / "n1")
    print("passed" if right else "FAILED: the books or the receipts are wrong")
    return 0 if right else 1


if __name__ == "__main__":
    sys.exit(main())
