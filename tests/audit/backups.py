"""Takes, restores and expires backups while the faults go on."""

import json
import math
import random
import shutil
import time
from dataclasses import dataclass, field
from pathlib import Path
from threading import Event, Lock

from bench.tools import free_ports
from tests.support.harness import LocalShard, Shard, eventually, position, set_flags

from . import clients, ledger
from .record import Record


@dataclass
class Archivist:
    record: Record
    shard: Shard
    scratch: Path
    settings: list[str]  # What a restored copy needs to read the repository.
    port: int | None
    clock_error: float
    slow_rate: str
    caches: list[str]  # A restore draws its cache_size from these.
    repo_present: Lock = field(default_factory=Lock)

    def __post_init__(self) -> None:
        self.draw = random.Random(f"{self.record.seed}/backups")
        self.draw_cache = random.Random(f"{self.record.seed}/caches")
        self.repo = self.shard.status()["repo"]
        self.complete: list[dict] = []
        self.calm_since = math.inf  # When the last fault's effects ended, if no other has begun.
        self.ledger_made = 0  # A position. A scheduled backup may end before it, and hold no ledger.

    def work(self, stop: Event) -> None:
        while not stop.wait(0.5):
            self.back_up()
            with self.repo_present:
                self.expire()
                if self.complete:
                    self.restore_to_end_mark(self.draw.choice(self.complete))
            if self.complete and not stop.is_set():
                self.restore_to_now(stop)

    def back_up(self) -> None:
        flags = ["--incremental"] if self.draw.random() < 0.6 else []
        flags += self.draw.choice([[], ["--max-rate", self.slow_rate], ["--checkpoint-spread", "2s"]])
        if self.draw.random() < 0.5 and (standbys := self.shard.standbys()):
            flags += ["--from", self.draw.choice(standbys)]
        timeline, began = self.shard.status()["timeline"], time.time()
        done = self.shard.run("backup", "create", "--json", *flags, check=False)
        if done.returncode == 0:
            # If the repository has just gone away, the command knows nothing but the id.
            name = json.loads(done.stdout)["id"]
            self.complete.append({"id": name, "began": began, "returned": time.time()})
        else:
            print("backup failed:", done.stderr.strip()[-300:], flush=True)
            self.record.counts["backups that failed"] += 1
            if self.shard.status()["timeline"] == timeline and self.calm_since < began:
                self.record.complain("backup failed", done.stderr)

    def review(self) -> dict[str, dict]:
        """Gives the backups listed as complete. One that no command vouched for must restore all the same."""
        listing = self.shard.json("backup", "list")
        listed = {backup["id"]: backup for backup in listing if backup["state"] == "complete"}
        for backup in self.complete:
            if backup["id"] not in listed:
                self.record.complain("backup not listed", backup)
            elif "kind" not in backup:
                backup |= listed[backup["id"]]
                self.record.counts[f"backups, {backup['kind']}"] += 1
        known, now = {backup["id"] for backup in self.complete}, time.time()
        for name in sorted(listed.keys() - known):
            if position(listed[name]["end_lsn"]) < self.ledger_made:
                continue
            self.complete.append(listed[name] | {"began": None, "returned": now})
            self.record.counts["backups that ended with no command waiting"] += 1
            self.restore_to_end_mark(self.complete[-1])
        return listed

    def expire(self) -> None:
        due = min(3, len(self.review()))
        removed = {backup["id"] for backup in self.shard.json("backup", "expire", "--keep", 3)["removed"]}
        self.record.counts["backups expired"] += len(removed)
        self.complete = [backup for backup in self.complete if backup["id"] not in removed]
        if len(listed := self.review()) < due:
            self.record.complain("expired too much", list(listed))

    def restore_to_end_mark(self, backup: dict) -> None:
        target = ["--backup", backup["id"], "--to-lsn", backup["end_lsn"]]
        self.restore("an end mark", target, backup["began"], backup["returned"])

    def restore_to_now(self, stop: Event) -> None:
        before = time.time()
        name = f"point-{before}"
        done = self.shard.run("restore-point", name, "--json", check=False)
        if done.returncode != 0:
            return
        after, lsn = time.time(), json.loads(done.stdout)["lsn"]
        kind = self.draw.choice(["a name", "a position", "a time"])
        if kind == "a time":
            # A time is refused until a later commit is archived.
            moment = int(after) + 1
            while not any(
                (a.commit_sent or 0) > moment + 1 and a.outcome == "saved" for a in self.record.attempts[-50:]
            ):
                if stop.wait(0.1):
                    return
            before, after = moment - self.clock_error, moment + self.clock_error
            target = ["--to-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))]
            lsn = eventually("a primary", lambda: (s := self.shard.status())["primary"] and s["saved_lsn"])
        else:
            target = ["--to-name", name] if kind == "a name" else ["--to-lsn", lsn]
        self.await_archive(lsn)
        with self.repo_present:
            self.restore(kind, [*target, "--backup", self.draw.choice(self.complete)["id"]], before, after)

    def await_archive(self, lsn: str) -> None:
        eventually(
            f"{lsn} is archived",
            lambda: position(self.shard.status()["archived_lsn"] or "0/0") >= position(lsn),
        )

    def restore(self, kind: str, target: list[str], earliest: float | None, latest: float | None) -> None:
        copy = LocalShard(self.scratch / "copy")
        settings = [f"cache_size={self.draw_cache.choice(self.caches)}", *self.settings]
        flags = ["--standbys", 0, "--port", self.port or free_ports(), *set_flags(settings)]
        try:
            done = copy.run("cluster", "up", "--from-repo", self.repo, *flags, *target, check=False)
            if done.returncode != 0:
                self.record.complain("restore refused", f"{target}: {done.stderr[-600:]}")
                return
            with clients.connect(f"{copy.conninfo()} {ledger.AUDITOR}") as db:
                view = clients.look_at_all(db, f"restore {target} at {time.time()}")
            view.holds_acknowledged_by, view.lacks_sent_after = earliest, latest
            self.record.views.append(view)
            self.record.counts[f"restores to {kind}"] += 1
        finally:
            copy.down()
            shutil.rmtree(copy.dir, ignore_errors=True)
