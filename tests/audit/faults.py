"""Faults for a local shard. Each begins with every node serving, and undoes itself."""

import os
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
    "empty_primary empty_standby replace_standby long_absence fill_log lose_repository lose_etcd "
    "forget_writes lose_control older_copy"
).split()
PAGE = 8192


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
        damaged, self.record.damaged = self.record.damaged, []
        if not name.startswith(("empty", "replace")):
            earlier = {node["name"]: node["last_rejoin"] for node in status["nodes"]}
            for node in self.shard.status()["nodes"]:
                if (
                    (rejoin := node["last_rejoin"]) != earlier[node["name"]]
                    and rejoin
                    and rejoin["method"] == "resync"
                    and node["name"] not in damaged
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

    def damage_one(self) -> tuple[str, Path]:
        name = self.draw.choice([self.primary, self.standbys[0]])
        self.record.damaged = [name]
        return name, self.shard.dir / name

    def forget_writes(self) -> None:
        """A disk goes back to older versions of some pages, or to zeros, while its node runs or is down."""
        name, folder = self.damage_one()
        file = min((folder / "pages").glob("*.pages"))
        with self.frozen(name), file.open("rb") as pages:
            places = range(0, file.stat().st_size, PAGE)
            chosen = random.Random(self.draw.random()).sample(places, min(len(places), 2000))
            old = {place: os.pread(pages.fileno(), PAGE, place) for place in chosen}
        time.sleep(1)
        self.linger(3)
        zeros = self.draw.random() < 0.25
        with self.draw.choice([self.frozen, self.dead])(name), file.open("r+b") as pages:
            for place, page in old.items():
                os.pwrite(pages.fileno(), bytes(PAGE) if zeros else page, place)
            os.fsync(pages.fileno())
        time.sleep(2)
        self.record.counts["damage that a node noticed"] += self.shard.node(name)["state"] == "unusable"
        if self.shard.primary() == name:
            self.shard.run("switchover", "--to", self.standbys[1], check=False)
        self.shard.primary(other_than=name)
        self.shard.run("resync", name)

    def lose_control(self) -> None:
        name, folder = self.damage_one()
        with self.dead(name):
            (folder / "control").unlink()
        self.shard.await_state(name, "unusable")
        self.shard.primary(other_than=name)
        self.shard.run("resync", name)

    def older_copy(self) -> None:
        name, folder = self.damage_one()
        with self.dead(name):
            shutil.copytree(folder, self.shard.dir / "snapshot")
        self.shard.run("status", "--wait", "90s")
        if self.draw.random() < 0.5:
            self.shard.run("switchover", "--to", name, check=False)
        self.linger(2)
        with self.dead(name):
            shutil.rmtree(folder)
            (self.shard.dir / "snapshot").rename(folder)

    def replace_standby(self) -> None:
        self.shard.run("node", "replace", self.standbys[0])
        for kept in self.shard.dir.glob("*.removed-*"):
            shutil.rmtree(kept)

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
            self.shard.sql("SELECT count(*) FROM wallets")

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
            if repo.exists():
                self.record.complain("repository begun anew", [str(path) for path in repo.rglob("*")][:9])
                repo.rename(self.shard.dir / "repo-false")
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
