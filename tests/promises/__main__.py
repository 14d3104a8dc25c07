"""Records what clients see while nodes fail, and checks it against the promises. See README.md."""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "support"))

from harness import LocalShard, Shard  # noqa: E402

from .faults import Faults  # noqa: E402
from .rules import violations  # noqa: E402
from .run import Run, tally  # noqa: E402

SETTINGS = ["cache_size=16MiB", "redo_distance=64MiB"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--cells", type=int, default=40_000, help="for each of six writers; 400 bytes each")
    parser.add_argument("--restores", type=int, default=6)
    parser.add_argument(
        "--backup-gap", type=float, default=15, help="the most seconds between backups; 0 takes none"
    )
    parser.add_argument("--standbys", type=int, default=4)
    parser.add_argument(
        "--faults", nargs="*", choices=Faults.ALL, help="by default all, and none with --config"
    )
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--config", help="a running shard, in place of a new local one")
    args = parser.parse_args()
    if args.config and set(args.faults or []) - {"switchover", "rest"}:
        parser.error("only switchover and rest work with --config")

    folder = Path(tempfile.mkdtemp(prefix=f"promises-{args.seed}-"))
    print(f"Working in {folder}, which stays if the check fails.", flush=True)
    shard, faults = Shard("--config", args.config), args.faults or []
    if not args.config:
        shard = LocalShard(folder / "shard").up(standbys=args.standbys, settings=SETTINGS + args.set)
        faults = Faults.ALL if args.faults is None else args.faults
    run = Run(shard, folder, args.seed, args.cells)
    try:
        run.load(args.seconds, faults, args.backup_gap)
        run.read_all_nodes()
        if args.restores and args.backup_gap:
            run.restore_some(args.restores)
    finally:
        (folder / "record.json").write_text(json.dumps(run.events))
        if not args.config:
            shard.down()
    print(json.dumps(tally(run.events, "".join(log.read_text() for log in folder.glob("shard/n*.log")))))
    found = violations(run.events)
    for name, cases in found.items():
        print(f"VIOLATED: {name}, {len(cases)} times", *cases[:3], sep="\n    ")
    if found:
        sys.exit(1)
    shutil.rmtree(folder)
    print("Every promise held.")


main()
