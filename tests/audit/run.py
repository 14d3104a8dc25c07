"""One audit: clients, backups and faults side by side, then a last look at every node."""

import math
import random
import secrets
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from statistics import median_low
from threading import Event, Thread

from bench.tools import free_ports
from tests.support.harness import PATIENCE_S, LocalShard, Shard, eventually, position, set_flags
from tests.support.stalls import Steps

from . import clients, faults, ledger, loads
from .backups import Archivist
from .record import Hold, Record

# Small enough that pages are evicted unsaved, an absent node catches up by pages, and the log fills.
TIGHT = ["cache_size=16MiB", "log_buffer=8MiB", "redo_distance=32MiB", "log_limit=512MiB"]
ROOMY = ["cache_size=4GiB"]


@dataclass
class Options:
    seed: int
    scratch: Path
    seconds: float = 120  # At least; each of `faults` is inflicted once in any case.
    faults: list[str] = field(default_factory=lambda: faults.ALL)
    standbys: int = 4
    clients: int = 32
    rows: int = 100_000
    peak: int = 0  # Receipts a second, beside the other clients, and with default settings but for the cache.
    port: int | None = None
    settings: list[str] = field(default_factory=list)
    config: Path | None = None  # A running, empty shard, whose faults come from outside.
    clock_error: float = 0
    step_limit: float = 900  # Seconds. Longer than a step's own waits, whose messages say more.


class Audit:
    def __init__(self, options: Options, shard: Shard, restore_settings: list[str]) -> None:
        self.options, self.shard = options, shard
        self.record, self.stop = Record(options.seed), Event()
        self.steps = Steps(options.scratch, options.step_limit)
        self.threads: list[Thread] = []
        self.conninfos = {"primary": shard.conninfo()}
        self.rejoins: set[tuple] = set()
        self.log_starts: dict[str, int] = {}
        port = options.port and options.port + 100
        slow_rate, caches = ("500MB/s", ["1GiB"]) if options.peak else ("30MB/s", ["16MiB", "256MiB"])
        self.archivist = Archivist(
            self.record,
            shard,
            options.scratch,
            restore_settings,
            port,
            options.clock_error,
            slow_rate,
            caches,
        )
        self.loads = [loads.bulk(options.clients, options.rows)] if options.clients else []

    def guarded(self, work: Callable, *arguments: object) -> None:
        try:
            work(*arguments)
        except Exception:
            self.give_up(traceback.format_exc()[-2000:])

    def give_up(self, why: str) -> None:
        self.record.complain("stuck or failed", why)
        self.steps.save_evidence()

    def spawn(self, work: Callable, *arguments: object) -> None:
        self.threads.append(Thread(target=self.guarded, args=(work, *arguments), daemon=True))
        self.threads[-1].start()

    def spawn_client(self, client: Callable, *arguments: object) -> None:
        self.spawn(client, self.record, self.stop, self.conninfos, *arguments)

    def note_log_starts(self, status: dict) -> None:
        """What the nodes had deleted by the last survey must be in the repository by this one."""
        if status["restorable"]:
            archived = position(status["restorable"]["to_lsn"])
            self.record.holds += [Hold("archive", name, archived, at) for name, at in self.log_starts.items()]
        serving = [node for node in status["nodes"] if node["state"] in ("primary", "standby")]
        self.log_starts = {node["name"]: position(node["log"]["start_lsn"]) for node in serving}

    def survey(self) -> None:
        """Gives new nodes their readers, and counts rejoins."""
        status = self.shard.status()
        self.note_log_starts(status)
        nodes = {node["name"]: node for node in status["nodes"]}
        if status["etcd_error"]:
            return
        self.conninfos["primary"] = status["conninfo"]
        for name in self.conninfos.keys() - nodes.keys() - {"primary"}:
            del self.conninfos[name]
        for name, node in nodes.items():
            is_new = name not in self.conninfos
            self.conninfos[name] = node["conninfo"]
            for deep in (False, True) if is_new else ():
                self.spawn_client(clients.read, name, deep)
            if node["state"] == "unusable":
                self.record.complain("unusable without damage", node)
            if (rejoin := node.get("last_rejoin")) and (key := (name, *rejoin.values())) not in self.rejoins:
                self.rejoins.add(key)
                copied = ", with pages" if rejoin["bytes_copied"] else ""
                self.record.counts[f"rejoins by {rejoin['method']}{copied}"] += 1

    def await_payments(self) -> None:
        since = time.time()
        eventually(
            "writes resume",
            lambda: any(a.outcome == "saved" and a.answered > since for a in self.record.attempts[-50:]),
        )

    def disturb(self) -> None:
        deadline = time.time() + self.options.seconds
        if not isinstance(self.shard, LocalShard):
            while time.time() < deadline:
                self.steps.begin("a survey")
                self.survey()
                time.sleep(0.5)
            return
        hand = faults.Faults(self.record, self.shard, self.archivist.repo_present)
        draw, names = random.Random(self.options.seed), self.options.faults
        pending = draw.sample(names, len(names))
        while (pending or time.time() < deadline) and not self.record.complaints:
            name = pending.pop() if pending else draw.choice(names)
            print(time.strftime("%T"), name, flush=True)
            self.steps.begin(name)
            self.archivist.calm_since = math.inf
            hand.inflict(name)
            self.record.counts["faults"] += 1
            self.survey()
            self.await_payments()
            self.archivist.calm_since = time.time()
            hand.linger(1.5)

    def conclude(self) -> None:
        shard, record = self.shard, self.record
        self.steps.begin("the last look")
        shard.primary()
        record.stored = [
            list(row) for row in shard.sql("SELECT writer, number, attempt, ticket FROM payments")
        ]
        for load in self.loads:
            tally = record.tallies[load.name]
            tally.stored = record.counts[f"{load.name} transactions"] = int(shard.sql(load.count_query)[0][0])
            record.counts[f"{load.name} a second, median"] = median_low(tally.rates or [0])
        shard.run("status", "--wait", "90s")
        if (compared := shard.run("compare", check=False)).returncode != 0:
            record.complain("pages differ", compared.stdout + compared.stderr)
        record.counts["changes of primary"] = len(shard.status()["timelines"]) - 1
        shard.await_replay()
        for node in shard.status()["nodes"]:
            with clients.connect(node["conninfo"]) as db:
                record.views.append(clients.look_at_all(db, node["name"]))
            record.views[-1].holds_acknowledged_by = record.views[-1].asked
        shard.await_archive()
        self.archivist.restore("the archive's end", [], time.time(), None)
        shard.run("backup", "verify", "--work-dir", self.options.scratch)

    def start_load(self) -> None:
        with clients.connect(self.conninfos["primary"]) as db:
            ledger.create(db, self.options.rows)
            if self.options.peak:
                self.loads.append(loads.receipts(db, self.options.peak))
        self.shard.await_replay()
        self.archivist.ledger_made = position(self.shard.status()["saved_lsn"])
        self.archivist.back_up()
        self.survey()
        for writer in range(ledger.WRITERS):
            self.spawn_client(clients.write, writer)
        self.spawn_client(clients.reindex)
        self.spawn_client(clients.read_late, 2 if self.options.peak else 8)
        for load in self.loads:
            self.spawn_client(load.press)
        self.spawn(self.archivist.work, self.stop)

    def stop_load(self) -> None:
        self.steps.begin("stopping the load")
        self.guarded(self.await_payments)
        self.stop.set()
        deadline = time.time() + PATIENCE_S
        for thread in self.threads:
            thread.join(max(0, deadline - time.time()))
            if thread.is_alive():
                self.give_up("a client never got its answer")

    def run(self) -> Record:
        with self.steps:
            self.start_load()
            self.guarded(self.disturb)
            print(time.strftime("%T"), "the faults are over", flush=True)
            self.guarded(self.stop_load)
            self.guarded(self.conclude)
        self.record.counts.update(f"payments {attempt.outcome}" for attempt in self.record.attempts)
        saved = sorted(attempt.answered for attempt in self.record.attempts if attempt.outcome == "saved")
        pause = max((b - a for a, b in pairwise(saved)), default=0)
        self.record.counts["longest pause of payments, ms"] = round(1000 * pause)
        oldest = max((view.held_for for view in self.record.views), default=0)
        self.record.counts["longest snapshot, ms"] = round(1000 * oldest)
        self.record.counts["snapshots"] = len(self.record.views)
        return self.record


def audit(options: Options) -> Record:
    options.scratch.mkdir(parents=True, exist_ok=True)
    if options.config:
        return Audit(options, Shard("--config", options.config), options.settings).run()
    key = options.scratch / "repo_key"
    key.touch(0o600)
    key.write_text(secrets.token_hex(32))
    shard, encrypted = LocalShard(options.scratch / "shard"), [f"repo_key_file={key}"]
    flags = ["--standbys", options.standbys, "--port", options.port or free_ports()]
    try:
        sizes = ROOMY if options.peak else TIGHT
        shard.run("cluster", "up", *flags, *set_flags([*sizes, *encrypted, *options.settings]))
        return Audit(options, shard, encrypted).run()
    finally:
        LocalShard(options.scratch / "copy").down()  # A stalled restore leaves it running.
        shard.down()
