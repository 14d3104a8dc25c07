"""Takes, interrupts and expires backups, and restores each one that is listed as complete."""

import contextlib
import datetime
import math
import os
import random
import select
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import psycopg

from .clients import Load, Reader, Watchdog, connect
from .record import Event, lsn_text, position
from .shard import Observer, Shard, Stuck, all_serve, fault_points
from .turnover import Turnover, differences


@dataclass
class Target:
    flags: list[str]
    between: tuple[float, float]  # All acknowledged before the first is in; all begun after the second, out.
    position: int | None = None


class Restorer:
    def __init__(self, shard: Shard, observer: Observer, folder: Path, port: int) -> None:
        self.source, self.observer, self.folder, self.port = shard, observer, folder, port
        self.copy = Shard(["--dir", str(folder)], shard.recorder, shard.patience)
        self.repository = shard.require("status", "--json").json()["repo"]
        self.watchdog = Watchdog()
        self.on_demand: random.Random | None = None  # If set, it draws which restores are on demand.

    def at_position(self, offset: int) -> Target:
        samples = [(position(sample["saved_lsn"]), sample) for sample in self.observer.samples]
        earliest = [sample["began"] for saved, sample in samples if saved <= offset and all_serve(sample)]
        latest = [sample["ended"] for saved, sample in samples if saved >= offset]
        between = (max(earliest, default=-math.inf), min(latest, default=math.inf))
        return Target(["--to-lsn", lsn_text(offset)], between, offset)

    def restore(
        self, target: Target, backup: str | None, crash: dict[str, str] | None = None, repository: str = ""
    ) -> None:
        """With `crash`, a first attempt runs in that environment."""
        flags = [*target.flags, *(["--backup", backup] if backup else [])]
        flags += ["--from-repo", repository or self.repository, "--without-other-repository"]
        flags += ["--standbys", "0", "--port", str(self.port), "--set", "cache_size=64MiB"]
        facts: Event = {"backup": backup, "target_between": target.between}
        facts |= {} if target.position is None else {"target_position": target.position}
        try:
            if self.on_demand and self.on_demand.random() < 0.4:
                self._kill_while_filling(flags, batch=self.on_demand.randint(1, 3))
                flags = []
            elif crash:
                self.copy.run("cluster", "up", *flags, env=crash)
            if self.copy.run("cluster", "up", *flags, must=True):
                with contextlib.closing(connect(self.copy.conninfos()["n1"])) as connection:
                    name = f"the restore of {backup} {' '.join(target.flags)}"
                    reader = Reader(name, 0, self.copy.recorder, self.watchdog)
                    reader.audit(connection, self.copy.patience, **facts)
                    if not connection.closed:
                        with self.watchdog.limit(connection, self.copy.patience):
                            for difference in differences(connection):
                                self.copy.recorder.add("unmet", what=f"{name} {difference}")
        finally:
            if (self.folder / "n1.log").exists():
                self.copy.run("cluster", "down")
                self.copy.recorder.add("messages", node="restored", text=(self.folder / "n1.log").read_text())
            shutil.rmtree(self.folder, ignore_errors=True)

    def _kill_while_filling(self, flags: list[str], batch: int) -> None:
        stall = {"TIDELINE_FAULTS": f"fill.batch=sleep:60000@{batch}"}
        if self.copy.run("cluster", "up", *flags, "--on-demand", env=stall, must=True):
            [node] = self.copy.require("status", "--json").json()["nodes"]
            handle = os.pidfd_open(node["pid"])
            signal.pidfd_send_signal(handle, signal.SIGKILL)
            select.select([handle], [], [], self.copy.patience)
            os.close(handle)
            self.copy.recorder.add("figures", **{"restores killed in filling": int(node["absent_bytes"] > 0)})


class Backups:
    def __init__(self, restorer: Restorer, load: Load, seed: int) -> None:
        self.restorer, self.shard, self.observer = restorer, restorer.source, restorer.observer
        self.load, self.rng = load, random.Random(f"{seed} backups")
        self.clocks_are_true = True
        self.stopping, self.reading = threading.Event(), threading.Lock()
        self._restored: set[str] = set()
        self._pool = ThreadPoolExecutor()

    @contextlib.contextmanager
    def running(self) -> Iterator["Backups"]:
        """One last backup, which no fault disturbs, follows the block."""
        running = self._pool.submit(self._run)
        try:
            yield self
        finally:
            self.stopping.set()
            running.result()
        self.shard.run("backup", "create", must=True)
        self.restore_what_is_new()

    def _run(self) -> None:
        with contextlib.closing(Turnover(self.shard, self.restorer.watchdog, self.rng)) as turnover:
            while not self.stopping.wait(self.rng.uniform(0.5, 3)):
                self._create(incremental=turnover.step() or self.rng.random() < 0.2)
                self._use()

    def _use(self) -> None:
        with self.reading:
            self.restore_what_is_new()
            self._expire()
            if self._restored and self.rng.random() < 0.2:
                self.shard.run("backup", "verify", "--work-dir", self.restorer.folder.parent, must=True)

    def _create(self, incremental: bool) -> None:
        rng = self.rng
        flags = ["--incremental"] if incremental else []
        flags += ["--from", rng.choice(list(self.load.nodes))] if rng.random() < 0.5 else []
        flags += ["--max-rate", rng.choice(["15MB/s", "40MB/s"])] if rng.random() < 0.6 else []
        flags += ["--checkpoint-spread", "3s"] if rng.random() < 0.2 else []
        interrupt = (rng.uniform(0.05, 2), rng.choice([signal.SIGINT, signal.SIGKILL]))
        interrupted, beside_expiry = rng.random() < 0.2, rng.random() < 0.4
        creating = self._pool.submit(
            self.shard.run, "backup", "create", "--json", *flags, interrupt=interrupt if interrupted else None
        )
        if beside_expiry:
            time.sleep(rng.random())
            self.listing()
            self._expire()
        if outcome := creating.result():
            self.shard.recorder.add("backup", id=outcome.json()["id"])

    def _expire(self) -> None:
        interrupt = (self.rng.uniform(0.005, 0.05), signal.SIGKILL) if self.rng.random() < 0.3 else None
        self.shard.run("backup", "expire", "--keep", 2, interrupt=interrupt, env=self._crash_in("expire."))

    def _crash_in(self, area: str) -> dict[str, str]:
        """Sometimes, the environment that crashes a command at one of its fault points."""
        point = f"{self.rng.choice(fault_points(area))}=crash@{self.rng.choice([1, 1, 3])}"
        return {"TIDELINE_FAULTS": point} if self.rng.random() < 0.3 else {}

    def listing(self) -> list[Event]:
        began, outcome = time.monotonic(), self.shard.run("backup", "list", "--json", must=True)
        backups: list[Event] = outcome.json() if outcome else []
        self.shard.recorder.add("backups", began=began, listed=backups)
        return backups

    def restore_what_is_new(self) -> None:
        complete = [backup for backup in self.listing() if backup["state"] == "complete"]
        fresh = [backup for backup in complete if backup["id"] not in self._restored]
        for backup in fresh:
            self._restored.add(backup["id"])
            self.restorer.restore(self.restorer.at_position(position(backup["end_lsn"])), backup["id"])
        if fresh:
            # The oldest has been through expiry. Both must give the very same state.
            target = self._later_target(max(position(backup["end_lsn"]) for backup in complete))
            for identity in {complete[0]["id"], complete[-1]["id"]}:
                self.restorer.restore(target, identity, self._crash_in("restore."))

    def _later_target(self, end_mark: int) -> Target:
        kind = self.rng.choice(["position", "name", "time"])
        if kind != "position" and (target := self._quiet_target(by_time=kind == "time")):
            return target
        archived = max(position(sample["archived_lsn"]) for sample in self.observer.samples)
        return self.restorer.at_position(self.rng.randint(end_mark, max(end_mark, archived)))

    def _quiet_target(self, by_time: bool) -> Target | None:
        name = f"point-{self.rng.getrandbits(32)}"
        with self.load.at_rest():
            began, now = time.monotonic(), self._primary_clock()
            made = self.shard.run("restore-point", name, "--json")
            between = (began, time.monotonic())
        if not made:
            return None
        if by_time and now and self.clocks_are_true and self._archive_passes(now):
            return Target(["--to-time", now.isoformat()], between)
        return Target(["--to-name", name], between, position(made.json()["lsn"]))

    def _primary_clock(self) -> datetime.datetime | None:
        """Commits carry the primary's time, and on another machine that is not ours."""
        try:
            anywhere = self.shard.require("status", "--json").json()["conninfo"]
            with (
                contextlib.closing(connect(anywhere)) as connection,
                self.restorer.watchdog.limit(connection, self.shard.patience),
            ):
                [(now,)] = connection.execute("SELECT clock_timestamp()")
        except (Stuck, psycopg.Error):
            return None
        return now

    def _archive_passes(self, moment: datetime.datetime) -> bool:
        """A time is a valid target only once a later commit is archived."""
        for _ in range(10):
            time.sleep(0.3)
            plan = self.shard.run("restore", "--dry-run", "--json", "--without-other-repository", must=True)
            last = plan.json()["last_commit"] if plan else None
            if last and datetime.datetime.fromisoformat(last["time"]) > moment:
                return self.clocks_are_true
        return False
