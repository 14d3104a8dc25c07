"""Faults for a local shard. Each begins with every node serving, and undoes itself."""

import random
import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Event, Lock, Thread

import psycopg

from tests.support.harness import LocalShard, eventually, position

from .clients import connect
from .record import Hold, Record

ALL = (
    "kill_primary diverge freeze_primary switch_over restart_primary kill_two kill_all kill_while_rejoining "
    "empty_primary empty_standby replace_standby long_absence fill_log lose_repository lose_etcd"
).split()


@dataclass
class Faults:
    record: Record
    shard: LocalShard
    repo_present: Lock

    def __post_init__(self) -> None:
        self.draw = random.Random(f"{self.record.seed}/faults")

    def inflict(self, name: str) -> None:
        status = self.shard.status()
        self.primary = status["primary"]
        self.standbys = [node["name"] for node in status["nodes"] if node["name"] != self.primary]
        self.draw.shuffle(self.standbys)
        getattr(self, name)()
        self.shard.run("status", "--wait", "90s")
        if not name.startswith(("empty", "replace")):
            earlier = {node["name"]: node["last_rejoin"] for node in status["nodes"]}
            for node in self.shard.status()["nodes"]:
                if (
                    (rejoin := node["last_rejoin"]) != earlier[node["name"]]
                    and rejoin
                    and rejoin["method"] == "resync"
                ):
                    self.record.complain("needless resync", f"{node['name']} after {name}")

    def linger(self, most: float) -> None:
        time.sleep(self.draw.uniform(0, most))

    def start(self, *names: str) -> None:
        for name in names:
            self.shard.run("cluster", "start", name)

    def kill(self, *names: str) -> None:
        nodes = [Path("/proc", (self.shard.dir / f"{name}.pid").read_text().split()[0]) for name in names]
        self.shard.kill(*names)
        eventually("the killed processes end", lambda: all(has_ended(node) for node in nodes))

    @contextmanager
    def dead(self, *names: str) -> Iterator[None]:
        self.kill(*names)
        yield
        self.start(*names)

    @contextmanager
    def frozen(self, *names: str) -> Iterator[None]:
        for name in names:
            self.shard.signal(name, signal.SIGSTOP)
        try:
            yield
        finally:
            for name in names:
                self.shard.signal(name, signal.SIGCONT)

    def kill_primary(self) -> None:
        with self.dead(self.primary):
            self.linger(2)

    def diverge(self) -> None:
        """The primary dies with more unsaved changes than its cache or the sockets can hold."""
        with churning(self.shard.conninfo(self.primary)), self.frozen(*self.standbys):
            time.sleep(0.3)
            self.linger(0.6)
            self.kill(self.primary)
        self.shard.primary(other_than=self.primary)
        self.linger(1)
        self.start(self.primary)

    def freeze_primary(self) -> None:
        with self.frozen(self.primary):
            time.sleep(0.8)
            self.linger(3)

    def switch_over(self) -> None:
        done = self.shard.run("switchover", "--to", self.standbys[0], check=False)
        self.record.counts["switchovers refused"] += done.returncode != 0

    def restart_primary(self) -> None:
        self.shard.run("cluster", "stop", self.primary)
        self.start(self.primary)

    def kill_two(self) -> None:
        with self.dead(self.primary, self.standbys[0]):
            self.linger(2)

    def kill_all(self) -> None:
        names = [self.primary, *self.standbys]
        self.kill(*names)
        self.start(*self.draw.sample(names, len(names)))

    def kill_while_rejoining(self) -> None:
        self.diverge()
        for _ in range(3):
            self.linger(0.3)
            with self.dead(self.primary, *self.standbys[: self.draw.randint(0, 1)]):
                pass

    def empty(self, name: str) -> None:
        with self.dead(name):
            shutil.rmtree(self.shard.dir / name)
            self.linger(0.5)

    def empty_primary(self) -> None:
        self.empty(self.primary)

    def empty_standby(self) -> None:
        self.empty(self.standbys[0])

    def replace_standby(self) -> None:
        self.shard.run("node", "replace", self.standbys[0])

    def watch_log(self, holder: str, seconds: float, until_full: bool = False) -> None:
        """`holder` has just gone away, so it has no log beyond what the nodes have now."""
        needed = max(position(node["flushed_lsn"] or "0/0") for node in self.shard.status()["nodes"])
        refusals, deadline = self.record.counts["error 53100"], time.time() + seconds
        while time.time() < deadline and not (
            until_full and self.record.counts["error 53100"] > refusals + 50
        ):
            time.sleep(0.3)
            for node in self.shard.status()["nodes"]:
                if node["state"] in ("primary", "standby"):
                    self.record.holds.append(
                        Hold(holder, node["name"], needed, position(node["log"]["start_lsn"]))
                    )
        if self.record.counts["error 53100"] > refusals:
            self.record.counts["times the log was full"] += 1
            self.shard.sql("SELECT count(*) FROM accounts")

    def long_absence(self) -> None:
        with self.dead(self.standbys[0]):
            self.watch_log(self.standbys[0], 4)
        self.linger(0.5)
        if self.draw.random() < 0.5:
            self.kill_primary()

    def fill_log(self) -> None:
        with self.dead(self.standbys[0]):
            with churning(self.shard.conninfo()):
                self.watch_log(self.standbys[0], 25, until_full=True)
            if self.draw.random() < 0.5:
                self.kill_primary()

    def lose_repository(self) -> None:
        repo, away = self.shard.dir / "repo", self.shard.dir / "repo-away"
        with self.repo_present:
            repo.rename(away)
            self.watch_log("archive", 4)
            self.kill_primary()
            away.rename(repo)

    def lose_etcd(self) -> None:
        with self.dead("etcd"):
            self.linger(2)
            self.kill_primary()


def has_ended(process: Path) -> bool:
    try:
        return "zombie" in (process / "status").read_text() and len(list((process / "task").iterdir())) == 1
    except OSError:
        return True


@contextmanager
def churning(conninfo: str) -> Iterator[None]:
    """Writes much log and many pages, in transactions that are rolled back."""
    stop, db = Event(), connect(conninfo)

    def churn() -> None:
        with suppress(psycopg.Error), closing(db):
            while not stop.is_set():
                db.execute(
                    "BEGIN; INSERT INTO documents SELECT -n, decode(repeat(md5(n::text), 60000), 'hex') "
                    "FROM generate_series(1, 48) AS n; ROLLBACK"
                )

    Thread(target=churn, daemon=True).start()
    try:
        yield
    finally:
        stop.set()
