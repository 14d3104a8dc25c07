#!/usr/bin/env python3
"""What a payment costs a node when receipts are replaced, added, or added and dropped by partition."""

import argparse
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import rig
from load import Load
from one_machine import gib_in_files
from shards import sql
from workload import count

KEPT_PARTITIONS = 8  # Together they hold as many receipts as the table did at first.
PARTITIONS_AHEAD = 16
PHASES = ("replaced", "appended", "dropped")


class Values(rig.OneDisk):
    __doc__ = __doc__
    defaults = {"accounts": 2_000_000, "standbys": 1, "rounds": 3}
    small = {"rounds": 0.5}

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        rig.OneDisk.add_options(parser)
        parser.add_argument("--rounds", type=float, help="how often the receipts turn over beforehand")
        parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES, help="which to run")

    def count_costs(self, phase: str) -> None:
        self.start_trace(phase)
        self.measure(phase, self.args.seconds)
        self.result.setdefault("files_gib", {})[phase] = gib_in_files(self.data_dir(self.disk_node or "n1"))

    def restart_load(self, rate: int, *flags: str) -> Load:
        if self.loads:
            self.loads[-1].stop()
        return self.start_load(0, rate, *flags)

    def add_partition(self, number: int, slots: int) -> None:
        bounds = f"FROM ({number * slots}) TO ({(number + 1) * slots})"
        sql(self.primary, f"CREATE TABLE receipts_{number} PARTITION OF receipts FOR VALUES {bounds}")

    def rotate_partitions(self, load: Load, slots: int, done: threading.Event) -> None:
        filled = 0
        while not done.wait(0.1):
            while load.so_far >= (filled + 1) * slots:
                self.add_partition(filled + PARTITIONS_AHEAD, slots)
                filled += 1
                if filled > KEPT_PARTITIONS:
                    sql(self.primary, f"DROP TABLE receipts_{filled - KEPT_PARTITIONS - 1}")

    def drop_by_partition(self, receipts: int) -> None:
        self.screen.step("Adding receipts, and dropping the oldest")
        if self.loads:
            self.loads[-1].stop()
        slots = receipts // KEPT_PARTITIONS
        sql(self.primary, "DROP TABLE receipts")
        sql(
            self.primary,
            "CREATE TABLE receipts (slot bigint PRIMARY KEY, body bytea NOT NULL) PARTITION BY RANGE (slot)",
        )
        for number in range(PARTITIONS_AHEAD):
            self.add_partition(number, slots)
        load = self.start_load(0, self.args.rate, "--append-from=1")
        done = threading.Event()
        with ThreadPoolExecutor() as pool:
            rotation = pool.submit(self.rotate_partitions, load, slots, done)
            try:
                self.pay(self.args.rounds * receipts, 0)
                self.count_costs("dropped")
            finally:
                done.set()
            rotation.result()

    def take_steps(self) -> None:
        self.start_shard()
        receipts = count(self.primary, "receipts")
        if "replaced" in self.args.phases:
            self.screen.step("Replacing receipts")
            self.restart_load(0)
            self.pay(self.args.rounds * receipts, 0)
            self.restart_load(self.args.rate)
            self.count_costs("replaced")
        if "appended" in self.args.phases:
            self.restart_load(self.args.rate, f"--append-from={2**40}")
            self.count_costs("appended")
        if "dropped" in self.args.phases:
            self.drop_by_partition(receipts)
        self.check()


if __name__ == "__main__":
    sys.exit(rig.run("values", Values, sys.argv[1:]))
