#!/usr/bin/env python3
"""What a payment costs n1 once every receipt has been replaced several times, and when receipts are added."""

import argparse
import sys

import rig
from one_machine import gib_in_files
from workload import count


class Values(rig.OneDisk):
    __doc__ = __doc__
    defaults = {"accounts": 2_000_000, "standbys": 1, "rounds": 3}
    small = {"rounds": 0.5}

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        rig.OneDisk.add_options(parser)
        parser.add_argument("--rounds", type=float, help="how often a receipt is replaced beforehand")

    def take_steps(self) -> None:
        self.start_shard()
        self.screen.step("Replacing receipts")
        self.start_load(0)
        self.pay(self.args.rounds * count(self.primary, "receipts"), 0)
        for phase, flags in (("replaced", []), ("appended", [f"--append-from={2**40}"])):
            self.loads[-1].stop()
            self.start_load(0, self.args.rate, *flags)
            self.start_trace(phase)
            self.measure(phase, self.args.seconds)
            self.result.setdefault("files_gib", {})[phase] = gib_in_files(
                self.data_dir(self.disk_node or "n1")
            )
        self.check()


if __name__ == "__main__":
    sys.exit(rig.run("values", Values, sys.argv[1:]))
