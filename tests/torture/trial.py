"""One trial: a ledger under load, watched, backed up and restored, then audited and judged."""

import contextlib
import random
import re
import shutil
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict

from bench.tools import free_ports
from tests.support import paying
from tests.support.stalls import Stalled, Steps

from . import disasters, episodes, ledger, mounts, predicaments, second_repository
from .backups import Backups, Restorer
from .clients import Load, Reader, Watchdog, connect
from .driver import Driver
from .episodes import Episode
from .machines import Machines
from .record import Event, Recorder, load, position
from .shard import Observer, Shard, Stuck, is_whole, known_settings
from .verdict import Verdict, judge

WEIGHTS = disasters.WEIGHTS | episodes.WEIGHTS | mounts.WEIGHTS | predicaments.WEIGHTS
TRIES_TO_CREATE = 3
WAITS_IN_A_STEP = 15  # More than any step has, so that a wait's own limit comes first, and says more.


@dataclass
class Plan:
    folder: Path
    seed: int = 0
    seconds: float = 0
    port: int = 0  # The first of 200; 0 finds free ones.
    standbys: int = 4
    patience: float = 60  # Seconds after which the shard counts as stuck.
    background_rate: int = 500
    settings: Sequence[str] = ()
    unshimmed: Sequence[str] = ()
    episodes: Sequence[Episode] = ()  # Each is played once. If there are none, they are drawn.
    deck: Sequence[Episode] = ()  # What to draw from; by default, all.
    on_demand: bool = False  # Whether some restores are.
    second_repository: bool = False
    gateway: bool = False  # Whether some pay through one, without keys.


def seeded_settings(rng: random.Random, known: set[str]) -> list[str]:
    """All are drawn, so that a seed means the same to a release that lacks some."""
    choices = {
        "cache_size": ["16MiB"],
        "log_buffer": ["16MiB", "32MiB"],
        "edit_memory": ["0", "64KiB", "512KiB"],
        "log_limit": ["96MiB", "256MiB", "512MiB"],
        "redo_distance": ["2MiB", "16MiB", "64MiB"],
        "redo_time": ["300ms", "2s", "60s"],
        "replay_threads": ["1", "2", "4"],
        "archive_interval": ["100ms", "1s"],
        "failover_timeout": ["400ms", "1s"],
    }
    drawn = {key: rng.choice(values) for key, values in choices.items()}
    # Checking hides the races of an unread leaf, so the usual memory for edits must come without it too.
    is_checked = drawn["edit_memory"] == "0" and drawn["log_buffer"] == "32MiB"
    drawn["leaf_stubs"] = "checked" if is_checked else "on"
    return [f"{key}={value}" for key, value in drawn.items() if key in known]


class Trial:
    """Needs only the documented commands, so it works on any shard, whoever causes the faults."""

    def __init__(self, shard: Shard, plan: Plan) -> None:
        self.shard, self.plan = shard, plan
        self.steps = Steps(plan.folder, WAITS_IN_A_STEP * plan.patience)
        self.observer = Observer(shard)
        self.nodes = shard.conninfos()
        ports = {name: int(conninfo_to_dict(conninfo)["port"]) for name, conninfo in self.nodes.items()}
        shard.recorder.add("ports", of=ports)
        self.restorer = Restorer(shard, self.observer, plan.folder / "restored", plan.port + 100)
        self.restorer.on_demand = random.Random(f"{plan.seed} on demand") if plan.on_demand else None

    @contextlib.contextmanager
    def audited(self) -> Iterator[None]:
        """Makes the ledger, and audits it after the block. Getting stuck after the making is recorded."""
        self.create_ledger()
        try:
            self.steps.begin("the load")
            yield
            self.steps.begin("the last audit")
            self.audit()
        except (Stuck, Stalled, psycopg.Error) as error:
            self.steps.save_evidence()
            self.shard.recorder.add("stuck", why=str(error))

    def await_whole(self) -> Event:
        if sample := self.observer.until(is_whole, self.plan.patience):
            return sample
        raise Stuck(f"not every node serves: {self.observer.samples[-1:]}")

    def on_primary(self) -> contextlib.closing[psycopg.Connection]:
        return contextlib.closing(connect(self.nodes[self.await_whole()["primary"]]))

    def create_ledger(self) -> None:
        """A stall of the machine may replace the primary here too. Nothing else excuses a lost session."""
        for tries_left in reversed(range(TRIES_TO_CREATE)):
            timeline = self.await_whole()["timeline"]
            try:
                with self.on_primary() as connection:
                    undoing = [] if tries_left == TRIES_TO_CREATE - 1 else [ledger.REMOVAL]
                    for statement in undoing + ledger.SETUP + ledger.FOREIGN_KEYS + [paying.LEDGER]:
                        connection.execute(statement)
                break
            except psycopg.OperationalError:
                replaced = self.observer.until(
                    lambda now, old=timeline: now["timeline"] > old, self.plan.patience
                )
                if not (replaced and tries_left):
                    raise
                self.shard.recorder.add("figures", **{"ledgers begun again": 1})
        self.await_replay()

    def start_gateway(self) -> str:
        self.shard.require("cluster", "start", "gateway", "--set", "primary_wait=5min")
        return str(self.shard.require("status", "--json").json()["gateway_conninfo"])

    @contextlib.contextmanager
    def clients(self) -> Iterator[Load]:
        plan = self.plan
        clients = Load(
            self.shard.recorder.folder,
            self.nodes,
            self.start_gateway() if plan.gateway else "",
            plan.seed,
            plan.patience / 20,
            plan.background_rate,
        )
        try:
            yield clients
        finally:
            clients.stop()

    def backups(self, clients: Load) -> contextlib.AbstractContextManager[Backups]:
        return Backups(self.restorer, clients, self.plan.seed).running()

    def await_replay(self) -> int:
        """Until all that is saved by now is replayed everywhere, and archived."""
        goal = position(self.await_whole()["saved_lsn"])

        def reached(sample: Event) -> bool:
            replayed = [node["replayed_lsn"] or "0/0" for node in sample["nodes"].values()]
            replayed += [sample["second_lsn"] or "0/0"] if self.plan.second_repository else []
            return is_whole(sample) and min(map(position, [sample["archived_lsn"], *replayed])) >= goal

        if not self.observer.until(reached, self.plan.patience):
            raise Stuck(f"replay or the archive has not reached {goal:X}: {self.observer.samples[-1]}")
        return goal

    def audit(self) -> None:
        recorder = self.shard.recorder
        with self.on_primary() as connection:
            # This waits for any write that is still running though its client has given up.
            connection.execute(f"SELECT id FROM accounts WHERE id < {ledger.CLIENTS} FOR UPDATE")
            rows = connection.execute(f"SELECT {', '.join(ledger.ENTRY_COLUMNS)} FROM entries").fetchall()
            recorder.add("paid", rows=connection.execute("TABLE paid").fetchall())
        recorder.add("entries", rows=rows)
        end, watchdog = self.await_replay(), Watchdog()
        for name, conninfo in self.nodes.items():
            with contextlib.closing(connect(conninfo)) as connection:
                Reader(name, 0, recorder, watchdog).audit(connection, self.plan.patience)
        if (compared := self.shard.run("compare", "--json", must=True)).output:
            recorder.add("comparison", **compared.json())
        self.restorer.restore(self.restorer.at_position(end), None)
        if self.plan.second_repository:
            second = str(second_repository.repository_in(self.plan.folder))
            self.restorer.restore(self.restorer.at_position(end), None, repository=second)


@contextlib.contextmanager
def noting_last_troubles(folder: Path) -> Iterator[None]:
    """Adds to an exception what the nodes' logs say of its likely cause."""
    try:
        yield
    except Exception as error:
        logs = {log.stem: log.read_text(errors="replace") for log in folder.glob("n*.log")}
        lines = sorted((line, node) for node, text in logs.items() for line in text.splitlines())
        for kind in ("event=(panic|crash)", "primary ->", "level=(warning|error)"):
            for line, node in [each for each in lines if re.search(kind, each[0])][-1:]:
                error.add_note(f"{node}: {line}")
        raise


@contextlib.contextmanager
def local_trial(plan: Plan) -> Iterator[tuple[Trial, Driver]]:
    """A new shard on this machine. If it gets stuck, that is recorded and the block ends."""
    plan.port = plan.port or free_ports(200)
    plan.folder.mkdir(parents=True)
    recorder, rng = Recorder(plan.folder / "record"), random.Random(f"{plan.seed} settings")
    shard = Shard(["--dir", str(plan.folder / "shard")], recorder, plan.patience)
    machines = Machines(shard, plan.folder / "shard")
    machines.unshimmed = set(plan.unshimmed)
    settings = [*seeded_settings(rng, known_settings(shard.program)), *plan.settings]
    second = second_repository.repository_in(plan.folder)
    if plan.second_repository:
        second.mkdir(parents=True)
        settings.append(f"second_repo={second}")
    recorder.add("plan", settings=settings, unshimmed=list(machines.unshimmed), wall_clock=time.time())
    with contextlib.ExitStack() as cleanups:
        cleanups.callback(machines.tear_down)
        cleanups.enter_context(noting_last_troubles(machines.folder))
        machines.set_up(plan.port, plan.standbys, dict(each.split("=") for each in settings))
        trial = Trial(shard, plan)
        cleanups.enter_context(trial.steps)
        cleanups.callback(trial.observer.join)
        cleanups.callback(trial.observer.stopping.set)
        driver = Driver(machines, trial.observer, plan.seed)
        cleanups.callback(driver.pool.shutdown)
        cleanups.enter_context(driver.cleanups)
        with trial.audited():
            yield trial, driver


def draw_episodes(plan: Plan) -> Iterator[Episode]:
    """Deals from a shuffled deck, so that a short run has some of every kind."""
    rng, deadline = random.Random(f"{plan.seed} episodes"), time.monotonic() + plan.seconds
    weights = WEIGHTS | (second_repository.WEIGHTS if plan.second_repository else {})
    deck = [episode for episode, weight in weights.items() for _ in range(weight)]
    deck = [episode for episode in deck if episode in plan.deck or not plan.deck]
    while True:
        for episode in rng.sample(deck, len(deck)):
            if time.monotonic() > deadline:
                return
            yield episode


def torture(plan: Plan, quiet: bool = False) -> Verdict:
    if not plan.episodes and plan.seed % 3 == 0:
        plan.unshimmed = [f"n{plan.seed % 5 + 1}"]
    with local_trial(plan) as (trial, driver), trial.clients() as clients, trial.backups(clients) as backups:
        driver.clocks_jumped = lambda: setattr(backups, "clocks_are_true", False)
        driver.clients_at_rest = clients.at_rest
        driver.reading_backups = backups.reading
        try:
            for number, episode in enumerate(plan.episodes or draw_episodes(plan), 1):
                if not quiet:
                    print(f"{time.strftime('%T')} seed {plan.seed}, {number}: {episode.__name__}", flush=True)
                trial.steps.begin(f"episode {number} ({episode.__name__})")
                driver.rng.seed(f"{plan.seed} {number}")
                driver.machines.recorder.add("episode", name=episode.__name__, number=number)
                episode(driver)
                driver.recover()
                driver.cleanups.close()
                driver.compare()
            trial.steps.begin("the last backup")
            driver.disarm()
        except Stuck:
            trial.steps.save_evidence()  # Before the clients and the backups are stopped.
            raise
    return conclude(plan.folder)


def watch(flags: list[str], plan: Plan) -> Verdict:
    """On an existing shard with no ledger yet. Its faults must end by the time that the seconds do."""
    plan.port = plan.port or free_ports(200)
    plan.folder.mkdir(parents=True)
    trial = Trial(Shard(flags, Recorder(plan.folder / "record"), plan.patience), plan)
    with trial.steps, trial.audited():
        print("The load is running.", flush=True)
        trial.steps.begin("the load", plan.seconds + trial.steps.limit)
        with trial.clients() as clients, trial.backups(clients):
            time.sleep(plan.seconds)
            trial.await_whole()
    trial.observer.stopping.set()
    trial.observer.join()
    return conclude(plan.folder)


def conclude(folder: Path) -> Verdict:
    """Keeps the folder only as evidence of a violation."""
    verdict = judge(load(folder / "record"))
    if not verdict.violations:
        shutil.rmtree(folder)
    return verdict
