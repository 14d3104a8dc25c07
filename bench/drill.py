#!/usr/bin/env python3
"""The peak drill, measured from the client's side, on Tideline or on PostgreSQL.

Load a shard, find its top rate, then hold a fixed rate through a full backup, the loss of a
diverged primary, and that node's return by rewind; then restore. Prints one JSON object.
"""

import argparse
import copy
import json
import os
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import tools
from load import Generator, Heartbeat, Load, Pgbench, beat, lag_s, series, uses_generator
from screen import Result, Screen
from shards import Postgres, Shard, Tideline, process_tree
from workload import WORKLOADS, count, fill, invariants_hold, start_batch_job

CHECKS = ("invariants_hold", "nothing_lost", "divergence_gone", "restore_whole")


def signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def last_lines(log: Path, count: int = 3) -> list[str]:
    return [line[:240] for line in log.read_text(errors="replace").splitlines()[-count:]]


class Drill:
    checks: tuple[str, ...] = CHECKS

    def __init__(self, args: argparse.Namespace, screen: Screen) -> None:
        self.args, self.screen = args, screen
        self.shard: Shard = Tideline(args, args.repo_dir) if args.system == "tideline" else Postgres(args)
        self.result: Result = {"system": args.system, "workload": args.workload.name}
        self.loads: list[Load] = []
        self.steady_loads: list[Load] = []  # Those of them that hold the fixed rate.
        self.ended = float("inf")
        self.heartbeats: list[Heartbeat] = []
        self.spans: dict[str, tuple[float, float]] = {}
        screen.detail = lambda: self.loads[-1].latest if self.loads else ""

    def wait_until(self, what: str, holds: Callable[[], bool]) -> None:
        deadline = time.time() + self.args.limit
        while not holds():
            if time.time() > deadline:
                raise TimeoutError(f"{what}: not within {self.args.limit} s")
            time.sleep(0.05)

    def conninfos(self) -> list[str]:
        return [self.shard.conninfo(name) for name in self.shard.names()]

    def await_standbys(self) -> None:
        self.wait_until("all nodes caught up", lambda: all(lag_s(node) < 1 for node in self.conninfos()))

    def find_primary(self) -> None:
        self.primary = self.shard.conninfo(self.shard.primary())
        self.heartbeats.append(Heartbeat(self.primary))

    def start_load(self, seconds: int, rate: int = 0, *flags: str) -> Load:
        gateway = self.shard.gateway if isinstance(self.shard, Tideline) else ""
        if uses_generator(self.args):
            conninfo = gateway or " ".join([self.primary, self.shard.all_hosts()])
            self.loads.append(Generator(self.args, conninfo, seconds, rate, *flags))
        else:
            self.loads.append(Pgbench(self.args, gateway or self.primary, seconds, rate, bool(gateway)))
        return self.loads[-1]

    def hold_rate(self, seconds: int) -> None:
        self.steady_loads.append(self.start_load(seconds, self.result["rate"]))

    def timed(self, name: str, work: Callable[[], object]) -> float:
        began = time.time()
        work()
        self.spans[name] = (began, time.time())
        return round(time.time() - began, 2)

    @contextmanager
    def watching_lag(self, down: str = "") -> Iterator[None]:
        """Keeps the worst delays of the standbys and the archive, looking once a second."""
        nodes = [self.shard.conninfo(name) for name in self.shard.names() if name != down]
        worst = self.result.setdefault("worst_lag_s", {})
        stopped = threading.Event()

        def watch() -> None:
            while not stopped.wait(1):
                delays = {"standbys": max(map(lag_s, nodes)), "archive": self.shard.archive_delay_s()}
                for what, delay in delays.items():
                    if delay is not None:
                        worst[what] = max(worst.get(what, 0), round(delay, 2))

        watcher = threading.Thread(target=watch, daemon=True)
        watcher.start()
        try:
            yield
        finally:
            stopped.set()
            watcher.join()

    def fill(self, conninfo: str) -> None:
        fill(self.args, conninfo)

    def start_shard(self) -> None:
        self.screen.step(f"Starting a primary and {self.args.standbys} standbys, and loading accounts")
        self.shard.up(self.fill)
        self.find_primary()
        self.await_standbys()
        self.screen.done(f"{count(self.primary, 'accounts'):,} accounts")

    def warm_up(self) -> None:
        """The first seconds after a fill are slow."""
        if self.args.warm_s:
            self.screen.step("Warming up")
            self.start_load(self.args.warm_s).finish()
            self.screen.done(f"{self.loads[-1].window()['tps']:,} a second")

    def find_top_rate(self) -> None:
        self.screen.step(f"Paying flat out from {self.args.clients} clients")
        pid, position = self.shard.pid(self.shard.primary()), self.shard.log_position()
        load = self.start_load(self.args.seconds)
        began, spent = time.time(), tools.processor_s(process_tree(pid))
        time.sleep(self.args.seconds * 0.9)
        ended, spent = time.time(), tools.processor_s(process_tree(pid)) - spent
        self.spans["top"] = (began, ended)
        lag = round(max(map(lag_s, self.conninfos())), 1)
        load.finish()
        top = self.result["top"] = load.window() | {
            "log_mb_s": round((self.shard.log_position() - position) / 1e6 / self.args.seconds),
            "primary_cpu_us": round(spent * 1e6 / max(1, load.window(began, ended)["acknowledged"])),
            "worst_standby_lag_s": lag,
        }
        self.await_standbys()
        self.result["rate"] = self.args.rate or max(1, int(self.args.share * top["tps"]))
        self.screen.done(f"{top['tps']:,} a second")

    def take_backup(self) -> None:
        self.shard.backup()

    def back_up(self) -> None:
        self.screen.step(f"Holding {self.result['rate']:,} a second, then taking a full backup")
        self.hold_rate(self.args.seconds + 3 * self.args.limit + int(self.args.down_s))
        time.sleep(3)
        with self.watching_lag():
            self.timed("quiet", lambda: time.sleep(self.args.seconds))
            self.screen.done(f"complete in {self.timed('backup', self.take_backup)} s")
        time.sleep(2)

    def standbys_frozen(self) -> None:
        pass

    def lose_primary(self) -> str:
        """Freezes the standbys, lets the primary run ahead with a batch job, and kills it."""
        shard, old = self.shard, self.shard.primary()
        self.screen.step(f"Freezing the standbys, letting {old} run ahead, and killing it")
        self.heartbeats[-1].stop()
        doomed = shard.pid(old)
        frozen = [pid for name in shard.names() if name != old for pid in process_tree(shard.pid(name))]
        try:
            frozen_at = time.time()
            signal_all(frozen, signal.SIGSTOP)
            job = start_batch_job(self.primary, self.args.diverge_rows)
            self.standbys_frozen()
            time.sleep(max(0, frozen_at + self.args.diverge_s - time.time()))
            signal_all(process_tree(doomed), signal.SIGKILL)
        finally:
            signal_all(frozen, signal.SIGCONT)
        job.wait()
        self.spans["frozen"] = (frozen_at, time.time())

        def fail_over() -> None:
            shard.fail_over(old)
            self.wait_until("a new primary", lambda: beat(shard.conninfo()))

        outage = self.result["write_outage_s"] = self.timed("failover", fail_over)
        self.screen.done(f"{shard.primary()} took writes {outage} s later")
        return old

    def serves_again(self, old: str) -> None:
        pass

    def bring_back(self, old: str) -> None:
        self.screen.step(f"Paying on for {self.args.down_s:g} s, then starting {old} under that load")
        self.find_primary()
        if not self.loads[-1].follows_failovers:
            self.hold_rate(self.args.limit + 60)

        def restart() -> None:
            began = time.time()
            self.shard.restart(old)
            self.wait_until("the old primary caught up", lambda: lag_s(self.shard.conninfo(old)) < 1)
            self.result["serves_s"] = round(time.time() - began, 2)
            self.serves_again(old)
            self.wait_until("the old primary is whole", lambda: self.shard.is_whole(old))

        with self.watching_lag(down=old):
            time.sleep(self.args.down_s)
            seconds = self.timed("rejoin", restart)
        time.sleep(2)
        self.result["rejoin_detail"] = self.shard.rejoin_detail(old)
        self.screen.done(
            f"serves in {self.result['serves_s']} s, whole in {seconds} s, by {self.shard.rejoin_method(old)}"
        )
        self.screen.picture(self.shard.picture)

    def compare(self) -> None:
        self.ended = time.time()
        self.screen.step("Comparing pages under load, then checking every node's books")
        pool = ThreadPoolExecutor()
        same = pool.submit(self.same_pages)
        pool.shutdown(wait=False)
        while not same.done() and self.has_room_for_load():
            time.sleep(0.05)
        if not same.done():
            self.result["compare_loaded_s"] = round(time.time() - self.ended, 1)
        for load in self.steady_loads:
            load.stop()
        self.result["same_pages"] = same.result()

    def same_pages(self) -> bool | None:
        same = self.shard.same_pages()
        self.result["compare_s"] = round(time.time() - self.ended, 1)
        return same

    def has_room_for_load(self) -> bool:
        return True

    def check_books(self) -> bool:
        """Whether every node balances and has each acknowledged payment. The loads must have ended."""
        time.sleep(2)
        self.await_standbys()
        self.heartbeats[-1].stop()
        nodes = self.conninfos()
        acknowledged = sum(load.acknowledged for load in self.loads)
        with ThreadPoolExecutor() as pool:
            verdicts = pool.map(lambda node: invariants_hold(self.args, node), nodes)
            self.counts = set(pool.map(count, nodes))
            self.result["invariants_hold"] = all(verdicts)
        self.result["nothing_lost"] = len(self.counts) == 1 and min(self.counts) >= acknowledged
        sound = bool(self.result["invariants_hold"] and self.result["nothing_lost"])
        self.screen.done(
            f"{acknowledged:,} payments acknowledged, {min(self.counts):,} stored", "✓" if sound else "✗"
        )
        return sound

    def check(self) -> None:
        self.check_books()
        self.result["divergence_gone"] = not any(count(node, "drill_batch") for node in self.conninfos())
        self.result["peak_memory_gib"] = self.shard.peak_memory_gib()

    def stop_shard(self) -> None:
        self.wait_until("the archive caught up", self.shard.archived)
        self.shard.down()

    def restore(self) -> None:
        self.screen.step("Stopping the shard, and restoring one node from the backup and the archive")
        self.stop_shard()
        began = time.time()
        restored = self.shard.restore()
        self.wait_until("the restored node takes writes", lambda: beat(restored))
        self.result["restore_s"] = round(time.time() - began, 1)
        whole = invariants_hold(self.args, restored) and self.counts == {count(restored)}
        self.result["restore_whole"] = whole
        self.screen.done(f"took writes after {self.result['restore_s']} s", "✓" if whole else "✗")

    def summarise(self) -> None:
        """Adds the clients' figures for each phase that ended."""
        if "quiet" not in self.spans:
            return
        before, after = self.steady_loads[0], self.steady_loads[-1]
        if isinstance(after, Generator) and "outages" in after.summary:
            self.result["client_outages"] = after.summary["outages"]
        for name, load in (("quiet", before), ("backup", before), ("rejoin", after)):
            if name in self.spans:
                start, end = self.spans[name]
                self.result[name] = load.window(start, end) | {"seconds": round(end - start, 2)}
        origin = self.spans["quiet"][0]
        self.result["series"] = series(self.steady_loads, origin, min(self.ended, time.time()))
        self.result["spans"] = {
            name: [round(at - origin, 2) for at in span] for name, span in self.spans.items()
        }

    def note_failure(self, error: Exception) -> None:
        detail = str(getattr(error, "stderr", None) or "")[-600:]
        self.result.setdefault("failed", f"{type(error).__name__}: {error} {detail}".strip())
        self.result["failed_while"] = self.screen.title
        logs = sorted(self.args.dir.glob("*.log")) + sorted(self.args.dir.glob("*/*.log"))
        self.result["last_logged"] = {str(log.relative_to(self.args.dir)): last_lines(log) for log in logs}
        self.screen.done(self.result["failed"], "✗")

    def stop_clients(self) -> None:
        for heartbeat in self.heartbeats:
            heartbeat.stopped.set()
        for load in self.loads:
            load.process.kill()
            load.listener.join()

    def stop(self) -> None:
        self.stop_clients()
        self.shard.down()

    def take_steps(self) -> None:
        self.start_shard()
        self.warm_up()
        self.find_top_rate()
        self.back_up()
        self.bring_back(self.lose_primary())
        self.compare()
        self.check()
        self.restore()

    def run(self) -> Result:
        """A run that fails gives the figures that it has, and the reason."""
        try:
            self.take_steps()
        except Exception as error:
            self.note_failure(error)
        self.stop_clients()
        if not passed(self.result, self.checks):
            self.result["logs"] = str(tools.keep_logs(self.args.dir))
        self.summarise()
        return self.result


@contextmanager
def new_folders(folders: list[Path], keep: bool) -> Iterator[None]:
    with ExitStack() as afterwards:
        for folder in folders:
            folder.mkdir(parents=True)
            if not keep:
                afterwards.callback(shutil.rmtree, folder)
        yield


@contextmanager
def prepared(
    args: argparse.Namespace, screen: Screen, accounts: int, kind: type[Drill] = Drill
) -> Iterator[Drill]:
    """A drill with ports and a folder of its own. Whatever it starts is stopped afterwards."""
    args = copy.copy(args)
    args.var = args.var or [f"accounts={accounts // 4 if args.workload.name == 'payments' else accounts}"]
    args.port = args.port or tools.free_ports()
    with new_folders(list(filter(None, (args.dir, args.repo_dir))), args.keep):
        rig = kind(args, screen)
        try:
            yield rig
        finally:
            rig.stop()


def run(args: argparse.Namespace, screen: Screen) -> Result:
    with prepared(args, screen, accounts=4_000_000, kind=Drill) as rig:
        return rig.run()


def passed(result: Result, checks: tuple[str, ...] = CHECKS) -> bool:
    sound = all(result.get(check) for check in checks) and result.get("same_pages") is not False
    return sound and "failed" not in result


def make_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add(
        "--dir",
        type=Path,
        default=tools.SCRATCH / f"tideline-drill-{os.getpid()}",
        help="a new folder for all data",
    )
    add("--repo-dir", type=Path, help="a new folder for Tideline's repository, such as on another disk")
    add("--keep", action="store_true", help="leave those folders behind")
    add(
        "--workload",
        type=lambda name: WORKLOADS / name,
        default="payments",
        help="payments, ledger, uniform, receipts or a path",
    )
    add("--load-flags", default="", help="for tideline-load, such as --load-flags='-b8 --receipts=none'")
    add("--pgbench", action="store_true", help="offer payments with pgbench, as all other workloads are")
    add("--gateway", action=argparse.BooleanOptionalAction, default=False, help="pay through Tideline's")
    add("--var", action="append", help="NAME=VALUE for the workload, such as accounts=4000000")
    add("--set", action="append", default=[], help="KEY=VALUE for Tideline")
    add("--standbys", type=int, default=4, help="at least 2")
    add("--port", type=int, default=0, help="the first of 100; 0 finds free ones")
    add("--cache-mb", type=int, default=8192, help="page cache of each node")
    add("--log-gb", type=int, default=6, help="max_wal_size, for PostgreSQL")
    add("--clients", type=int, default=128, help="connections of the load")
    add("--threads", type=int, default=4, help="threads of the load")
    add("--warm-s", type=int, default=0, help="how long clients run before anything is measured")
    add("--seconds", type=int, default=20, help="length of the top-rate and quiet phases")
    add("--rate", type=int, default=0, help="fixed rate; 0 takes a share of the top rate")
    add("--share", type=float, default=0.7, help="that share")
    add("--diverge-rows", type=int, default=500_000, help="rows of the doomed batch job")
    add("--diverge-s", type=float, default=1.5, help="how long the primary runs ahead")
    add("--down-s", type=float, default=10, help="how long the old primary stays down")
    add("--limit", type=int, default=300, help="seconds after which a phase has failed")
    return parser


def main() -> int:
    parser = make_parser(__doc__)
    parser.add_argument("system", choices=["tideline", "postgres"])
    parser.set_defaults(gateway=True)
    tools.prepare_path()
    result = run(parser.parse_args(), Screen())
    print(json.dumps({key: value for key, value in result.items() if key not in ("series", "spans")}))
    return 0 if passed(result) else 1


if __name__ == "__main__":
    sys.exit(main())
