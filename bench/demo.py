#!/usr/bin/env python3
"""The peak drill on a small local shard: load, backup, failover, rewind and restore, all checked."""

import sys

import drill
import tools
from screen import Screen, table


def main() -> int:
    cores = tools.cores()
    parser = drill.make_parser(__doc__)
    parser.set_defaults(system="tideline", cache_mb=128 if cores < 8 else 512, seconds=5, down_s=3, share=0.5)
    parser.set_defaults(clients=min(4 * cores, 64), threads=max(1, min(cores // 4, 4)), diverge_rows=200_000)
    parser.set_defaults(gateway=True)
    args = parser.parse_args()
    args.var = args.var or ["accounts=40000"]
    args.set = ["log_buffer=32MiB", *args.set]
    tools.prepare_path()

    print(f"Tideline's peak drill, scaled down, on {cores} cores. It takes about a minute.\n", flush=True)
    result = drill.run(args, Screen(shows_pictures=True))
    print(f"\n{table([result])}\n")
    succeeded = drill.passed(result) and result["rejoin_detail"]["method"] == "rewind"
    if not succeeded:
        print("The demo FAILED. Run `make demo ARGS=--keep` to keep the nodes' logs.")
        return 1
    print("All checks passed. Next: build/bin/tideline cluster up --dir /var/tmp/shard")
    return 0


if __name__ == "__main__":
    sys.exit(main())
