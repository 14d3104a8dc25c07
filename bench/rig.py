#!/usr/bin/env python3
"""The rigs: `full-size`, `rows` and `drill`. Each has its own --help, and a quick form with --small.

Prints one JSON object, and then the main figures as lines.
$TIDELINE_BIN names a folder with another build's programs.
"""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import drill
import one_machine
import rig_report
import tools
import yardstick
from disk_account import Trace
from load import Load
from meters import finish_times
from screen import Result, Screen
from shards import sql
from workload import fill_aged_rows


class Rig(one_machine.OneMachine):
    defaults: dict[str, Any] = {}
    small: dict[str, Any] = {}

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        add = parser.add_argument
        add("--on-disk", choices=one_machine.DISK_NODES, default="primary", help="the node that has the disk")
        add(
            "--disk-dir",
            type=Path,
            default=tools.SCRATCH / one_machine.FOLDER,
            help="a new folder on that disk",
        )
        add(
            "--archive-s",
            type=float,
            default=20,
            help="how long archived log stays, until a restore needs it",
        )
        add("--accounts", type=int, help="a million make 2.6 GB, or 0.8 GB of aged rows")
        add("--small", action="store_true", help="a trial of the rig itself, which measures nothing")
        add("--fio-mib", type=int, default=24 << 10, help="the size of fio's file of pages")
        add("--fio-s", type=int, default=30, help="how long fio measures the disk afterwards")

    def __init__(self, args: argparse.Namespace, screen: Screen) -> None:
        super().__init__(args, screen)
        self.measured: dict[str, Load] = {}  # The load of each phase that is reported.
        self.traces: dict[str, Trace] = {}

    def describe(self, phase: str) -> Result:
        start, end = self.spans[phase]
        seen: Result = {"seconds": round(end - start, 1), "finished_s": finish_times(self.meters, start, end)}
        if phase in self.measured:
            seen |= self.measured[phase].spans(start, end)
            seen["a_payment"] = {name: it.costs(start, end, seen["tps"]) for name, it in self.meters.items()}
        return seen | {"busy": {name: it.occupation(start, end) for name, it in self.meters.items()}}

    def summarise(self) -> None:
        super().summarise()
        self.result["phases"] = {phase: self.describe(phase) for phase in self.spans if phase != "frozen"}


class OneDisk(Rig):
    """A primary and one standby under a steady load."""

    checks = ("invariants_hold", "nothing_lost", "same_pages")
    TRACE_START_S = 2  # `perf` takes a moment to begin.

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        Rig.add_options(parser)
        parser.add_argument(
            "--account", action="store_true", help="trace each transfer to its cause, as root"
        )

    def start_trace(self, phase: str) -> None:
        if self.args.account:
            record = self.args.dir / f"{len(self.traces)}.perf"
            self.traces[phase] = Trace(self.data_dir(self.disk_node), record)
        time.sleep(self.TRACE_START_S)

    def note_phase(self, phase: str, began: float) -> None:
        self.spans[phase], self.measured[phase] = (began, time.time()), self.loads[-1]
        if self.loads[-1].process.poll() is not None:
            self.loads[-1].finish()
        if phase in self.traces:
            self.traces[phase].stop()
        node = self.shard.status(self.disk_node or "n1")
        self.result.setdefault("data_gb", {})[phase] = round(node["data_bytes"] / 1e9, 2)

    def measure(self, phase: str, seconds: float) -> None:
        began = time.time()
        time.sleep(seconds)
        self.note_phase(phase, began)

    def pay(self, payments: float, least_s: float) -> None:
        load, until = self.loads[-1], time.time() + least_s
        goal = load.so_far + payments
        while load.process.poll() is None and (load.so_far < goal or time.time() < until):
            time.sleep(0.1)

    def account(self) -> None:
        tables = sql(self.primary, "SELECT relfilenode, relname FROM pg_class WHERE relkind = 'r'") or ""
        names = {int(serial): name for serial, name in (row.split("|") for row in tables.splitlines())}
        for phase, trace in self.traces.items():
            paid = self.measured[phase].window(*self.spans[phase])["acknowledged"]
            self.result.setdefault("accounts", {})[phase] = trace.account(
                *self.spans[phase], int(paid), names
            )

    def check(self) -> None:
        """The last load checks its own payments meanwhile."""
        self.screen.step("Checking every node's books, and comparing their pages")
        self.result["room_gb"] = round(tools.bytes_in_files(self.data_dir(self.disk_node or "n1")) / 1e9, 1)
        self.result["room_gib_by_kind"] = one_machine.gib_in_files(self.data_dir(self.disk_node or "n1"))
        self.ended = time.time()
        with ThreadPoolExecutor() as pool:
            stopped, account = pool.submit(self.loads[-1].stop), pool.submit(self.account)
            self.await_standbys()  # A comparison gives up on a node that is far behind.
            same = pool.submit(self.same_pages)
            stopped.result()
            self.check_books()
            self.result["same_pages"] = same.result()
            account.result()
        self.result["check_s"] = round(time.time() - self.ended)

    def stop_clients(self) -> None:
        super().stop_clients()
        for trace in self.traces.values():
            trace.stop()


class FullSize(OneDisk):
    """20 GB with a tenth of it cached, and receipts from the clients: flat out, and then at a fixed rate."""

    defaults = {"accounts": 7_700_000, "cache_mb": 2048, "standbys": 1, "clients": 128, "limit": 300}
    defaults |= {"rest_s": 15, "warm_s": 45, "top_s": 15, "settle_s": 20, "seconds": 40, "rate": 40_000}
    defaults |= {"load_flags": "-b8 --scram-iterations=1 --receipts=client"}
    small = {"rest_s": 0, "top_s": 2, "settle_s": 1}

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        OneDisk.add_options(parser)
        add = parser.add_argument
        add("--rest-s", type=int, help="the pause after loading")
        add("--top-s", type=int, help="how long the top rate is counted, after --warm-s")
        add("--settle-s", type=int, help="how long --rate is offered before --seconds are counted")

    def back_up_on_standby(self) -> None:
        """For as long as the other phases, since only its rate matters."""
        command = [
            "tideline",
            "backup",
            "create",
            "--from=n2",
            "--max-rate=300MB/s",
            f"--dir={self.shard.dir}",
        ]
        self.start_trace("backup")
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as backup:
            self.measure("backup", self.args.seconds)
            if backup.poll():
                raise subprocess.CalledProcessError(
                    backup.returncode, command, stderr=backup.communicate()[1]
                )
            subprocess.run(["tideline", "backup", "cancel", f"--dir={self.shard.dir}"], capture_output=True)
        left = self.meters["n2"].metrics.values("copy_left_bytes.backup", *self.spans["backup"]) or [0]
        self.result["backup_mb_s"] = round((max(left) - left[-1]) / 1e6 / self.args.seconds)

    def take_steps(self) -> None:
        args = self.args
        self.start_shard()
        time.sleep(args.rest_s)
        self.screen.step(f"Paying flat out from {args.clients} clients")
        self.start_load(0, 0, "--no-check")  # A search for its keys would empty the cache.
        self.measure("first", args.warm_s)
        self.measure("top", args.top_s)
        self.loads[-1].stop()
        self.screen.step(f"Offering {args.rate:,} a second")
        self.result["rate"] = args.rate
        self.start_load(0, args.rate)
        time.sleep(max(0, args.settle_s - self.TRACE_START_S))
        self.start_trace("peak")
        with self.watching_lag():
            self.measure("peak", args.seconds)
            if args.on_disk == "standby":
                self.back_up_on_standby()
        self.check()


class Rows(OneDisk):
    """Aged rows without receipts, flat out, with a sixteenth of them cached and then a thirty-second."""

    defaults = {"accounts": 8_000_000, "cache_mb": 2048, "standbys": 1, "clients": 128, "limit": 300}
    defaults |= {"seconds": 30, "load_flags": "-b8 --scram-iterations=1 --receipts=none"}
    small = {"turnovers": 0.02, "rate": 0}

    BYTES_A_PAYMENT = 200  # By which the rows grow.
    CACHE_BYTES_A_PAYMENT = 440  # The memory for edits turns over once in a payment for each so many.
    LEAST_CACHE_MB = 16

    @staticmethod
    def add_options(parser: argparse.ArgumentParser) -> None:
        OneDisk.add_options(parser)
        add = parser.add_argument
        add("--shares", type=int, nargs="+", default=[16, 32], help="how many times the cache the rows are")
        add("--turnovers", type=float, default=1, help="scales the payments before and in each count")

    def fill_tables(self, conninfo: str) -> None:
        fill_aged_rows(conninfo, self.args.accounts)

    def restart_with_cache(self, cache_mb: int) -> None:
        began = time.time()
        self.shard.run("resume")
        self.shard.down()
        self.shard.run("cluster", "up", f"--set=cache_size={cache_mb}MiB")
        self.keep_n1_leading()
        self.await_standbys()
        self.planned_elections.append((began, time.time()))

    def take_steps(self) -> None:
        self.start_shard()
        for share in self.args.shares:
            if self.loads:
                self.loads[-1].stop()
            rows = self.shard.status("n1")["data_bytes"]
            turnover = rows / share / self.CACHE_BYTES_A_PAYMENT * self.args.turnovers
            rows += 2.75 * turnover * self.BYTES_A_PAYMENT  # As they will be, in the middle of the count.
            phase, cache_mb = f"1/{share}", max(self.LEAST_CACHE_MB, int(rows / share) >> 20)
            self.screen.step(f"Paying with {cache_mb} MiB of cache")
            self.result.setdefault("cache_mb", {})[phase] = cache_mb
            self.restart_with_cache(cache_mb)
            self.start_load(0, self.args.rate)
            self.pay(2 * turnover, 0)
            self.start_trace(phase)
            began = time.time()
            self.pay(1.5 * turnover, self.args.seconds)
            self.note_phase(phase, began)
        self.check()


class FiveNodes(Rig):
    """The drill on five nodes. The one with the disk leads through the backup, is lost, and rejoins."""

    defaults = {"accounts": 2_000_000, "rate": 40_000, "limit": 150}
    defaults |= {"load_flags": "-b8 --scram-iterations=1 --receipts=client"}
    small = {"diverge_rows": 200_000, "down_s": 2}

    def take_backup(self) -> None:
        """With a node's settings the command reads standbys, as in a real shard. With --dir it would not."""
        self.needs_archive.set()
        command = ["tideline", "backup", "create", "--json", f"--config={self.shard.dir / 'n1.toml'}"]
        done = subprocess.run(command, check=True, capture_output=True, text=True)
        self.result["backup_detail"] = json.loads(done.stdout)

    def find_top_rate(self) -> None:
        super().find_top_rate()
        self.measured["top"] = self.loads[-1]

    def summarise(self) -> None:
        drill.Drill.summarise(self)
        for phase, load in (("quiet", 0), ("backup", 0), ("rejoin", -1)):
            if phase in self.spans:
                self.measured[phase] = self.steady_loads[load]
        super().summarise()


RIGS: dict[str, type[Rig]] = {"full-size": FullSize, "rows": Rows, "drill": FiveNodes}
SMALL = {
    "accounts": 20_000,
    "cache_mb": 64,
    "clients": 8,
    "threads": 2,
    "warm_s": 1,
    "seconds": 3,
    "rate": 500,
}
SMALL |= {"fio_mib": 64, "fio_s": 1}


def parse(kind: type[Rig], words: list[str]) -> argparse.Namespace:
    parser = one_machine.make_parser(kind.__doc__)
    kind.add_options(parser)
    parser.set_defaults(**kind.defaults | (SMALL | kind.small if "--small" in words else {}))
    args = parser.parse_args(words)
    if getattr(args, "account", False) and args.on_disk == "none":
        parser.error("--account needs a node on the disk")
    args.var = [f"accounts={args.accounts}", *(args.var or [])]
    return args


def run(name: str, kind: type[Rig], words: list[str]) -> int:
    args = parse(kind, words)
    with one_machine.prepared(args, kind) as rig:
        result = {"rig": name, "accounts_loaded": args.accounts} | rig.run()
    if args.on_disk != "none" and not one_machine.interrupted.is_set():
        one_machine.on_stop_signals(one_machine.fail_by_signal)
        try:
            result["fio"] = yardstick.measure(args.disk_dir.parent, args.fio_mib, args.fio_s)
        except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
            result.setdefault("failed", f"fio did not measure the disk: {getattr(error, 'stderr', error)}")
    print(json.dumps({key: value for key, value in result.items() if key not in ("series", "spans")}))
    print("\n".join(rig_report.lines(result, kind.checks)))
    return 0 if drill.passed(result, kind.checks) else 1


if __name__ == "__main__":
    chooser = argparse.ArgumentParser(description=__doc__)
    chooser.add_argument("rig", choices=RIGS)
    chosen = chooser.parse_args(sys.argv[1:2]).rig
    sys.exit(run(chosen, RIGS[chosen], sys.argv[2:]))
