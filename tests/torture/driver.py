"""What episodes are made of: single faults, and the wait for the shard to mend itself."""

import contextlib
import errno
import itertools
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg

from . import ledger
from .clients import Reader, Watchdog, Writer, connect
from .machines import ETCD, Machines
from .record import Event
from .shard import SERVING, Observer, Stuck, is_whole


class Driver:
    def __init__(self, machines: Machines, observer: Observer, seed: int) -> None:
        self.machines, self.observer, self.shard = machines, observer, machines.shard
        self.names, self.seed, self.rng = machines.names, seed, random.Random(seed)
        self.conninfos = self.shard.conninfos()
        self.cleanups = contextlib.ExitStack()  # Run when the episode's shard is whole again.
        self.pool = ThreadPoolExecutor(8)
        self.clocks_jumped = lambda: None
        self.reading_backups = threading.Lock()  # Held from choosing a backup until it is restored.
        self.clients_at_rest: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext
        self._watchdog = Watchdog()
        self._writers = [
            Writer(each, seed, machines.recorder, self._watchdog) for each in ledger.BULK_CLIENTS
        ]

    def sleep(self, shortest: float, longest: float) -> None:
        time.sleep(self.rng.uniform(shortest, longest))

    def primary(self) -> str:
        """The last that was seen."""
        return str(next(each["primary"] for each in reversed(self.observer.samples) if each["primary"]))

    def others(self, *names: str) -> list[str]:
        return [name for name in self.names if name not in names]

    def synchronous(self) -> list[str]:
        return [name for name, node in self.observer.samples[-1]["nodes"].items() if node["sync"]]

    def victim(self) -> str:
        """Most often the primary or a synchronous standby."""
        synchronous = self.synchronous() or self.names
        return self.rng.choice([self.primary(), self.rng.choice(synchronous), self.rng.choice(self.names)])

    def await_new_primary(self, old: str, seconds: float = 5) -> str | None:
        sample = self.observer.until(lambda sample: sample["primary"] not in (None, old), seconds)
        return str(sample["primary"]) if sample else None

    def await_serving(self, name: str, seconds: float = 10) -> bool:
        def settled(sample: Event) -> bool:
            return sample["nodes"][name]["state"] in SERVING or not self.machines.lives(name)

        return bool(self.observer.until(settled, seconds)) and self.machines.lives(name)

    def prepare_write(self, node: str) -> psycopg.Connection | None:
        with contextlib.suppress(psycopg.OperationalError):
            return connect(self.conninfos[node])
        return None

    @contextlib.contextmanager
    def reading_afterwards(self, node: str) -> Iterator[None]:
        """A transaction writes on the node before the block, and reads just after it."""
        written, ended = threading.Event(), threading.Event()

        def pause() -> None:
            written.set()
            ended.wait()

        def read() -> None:
            if connection := self.prepare_write(node):
                with contextlib.closing(connection):
                    reader = Reader(node, self.seed, self.machines.recorder, self._watchdog)
                    reader.read_after_writing(connection, self.shard.patience, pause)

        reading = self.pool.submit(read)
        reading.add_done_callback(lambda _: written.set())
        self.cleanups.callback(reading.result)
        written.wait()
        try:
            yield
        finally:
            ended.set()

    def write(
        self,
        connection: psycopg.Connection | None,
        bulk: bool,
        seconds: float = 8,
        repads: bool = False,
        **extras: object,
    ) -> Future[bool]:
        """A bulk write dirties more pages than the cache holds, and drops and creates a table.

        Its edits are small enough to stay in memory. If it `repads`, unsaved pages reach the disk too.
        """
        if connection is None or not self._writers:
            return self.pool.submit(bool)
        writer = self._writers.pop(0)
        write = writer.next_transfer() | extras
        if bulk:
            write["ballast"] = [writer.rng.randint(1, 5000), ledger.BALLAST_ROWS]
            write["side"] = ledger.random_side_change(writer.rng)
            write["repads"] = repads

        def send() -> bool:
            with contextlib.closing(connection):
                sent = writer.send(connection, write, seconds, at_once=not extras)
            self._writers.append(writer)
            return bool(sent["outcome"] == "acknowledged")

        return self.pool.submit(send)

    def crash(self, *names: str) -> None:
        if self.rng.random() < 0.7:
            self.machines.lose_power(self.rng, *names)
        else:
            self.machines.note("kill", *names)
            self.machines.kill(*names)

    def pause(self, *names: str) -> None:
        self.machines.note("pause", *names)
        self.machines.send(signal.SIGSTOP, *names)

    def cut(self, senders: list[str], receivers: list[str], both_ways: bool, loudly: bool = False) -> None:
        directions = [(sender, receiver) for sender in senders for receiver in receivers]
        directions += [direction[::-1] for direction in directions] if both_ways else []
        self.machines.note("cut" if both_ways or loudly else "one-way cut", links=directions, loudly=loudly)
        self.machines.links.cut(directions, loudly)

    def isolate(self, name: str) -> None:
        others = self.rng.choice([self.others(name), [*self.others(name), ETCD], [ETCD]])
        others = self.rng.choice([others, others, self.rng.sample(self.others(name), 2)])
        sides = self.rng.sample([[name], others], 2)
        self.cut(sides[0], sides[1], both_ways=self.rng.random() < 0.5, loudly=self.rng.random() < 0.2)

    def split(self) -> None:
        everyone = self.rng.sample([*self.names, ETCD], len(self.names) + 1)
        middle = self.rng.randint(2, len(everyone) - 2)
        self.cut(everyone[:middle], everyone[middle:], both_ways=self.rng.random() < 0.7)

    def slow_links(self) -> None:
        """Stretches elections and changes of the sync set, so that other faults land inside them."""
        self.machines.note("slow links")
        for direction in itertools.permutations([*self.names, ETCD], 2):
            self.machines.links.delay(direction, self.rng.choice([0, 0.002, 0.01, 0.04, 0.1]))

    def lose_etcd(self) -> None:
        self.machines.note("etcd down")
        if self.rng.random() < 0.5:
            self.machines.kill(ETCD)
        else:
            self.machines.send(signal.SIGSTOP, ETCD)

    def fill_disk(self, name: str) -> None:
        self.machines.note("disk full", name)
        self.machines.disks[name]["disk_full"] = 1

    def fail_sync(self, name: str) -> None:
        self.machines.note("failed sync", name)
        if self.machines.lives(name):
            self.machines.process(name).may_stop = True
        disk, syncs = self.machines.disks[name], self.rng.choice([1, 2, 3, 5, 8, 50])
        disk["evicts_at_once"] = syncs % 2
        disk["failing_sync"] = syncs

    def slow_disk(self, name: str) -> None:
        self.machines.note("slow disk", name)
        self.machines.disks[name]["delay_microseconds"] = self.rng.choice([1_000, 10_000, 100_000])

    def stall_disk(self, name: str) -> None:
        knob = self.rng.choice(["log_stalls", "disk_stalls"])
        self.machines.note("stalled disk", name, knob=knob)
        self.machines.disks[name][knob] = 1

    def limp(self, name: str) -> None:
        """The node does everything, but badly."""
        rng, links = self.rng, self.machines.links
        kind = rng.choice(["slow disk", "slow link", "lossy link", "starved processor"])
        self.machines.note(f"limping by a {kind}", name)
        directions = [pair for other in [*self.others(name), ETCD] for pair in ((name, other), (other, name))]
        if kind == "slow disk":
            self.machines.disks[name]["delay_microseconds"] = rng.choice([2_000, 10_000])
        elif kind == "starved processor":
            self.machines.starve(name, rng.choice([0.1, 0.3]))
        else:
            hinder = links.delay if kind == "slow link" else links.lose_packets
            amount = rng.choice([0.005, 0.02] if kind == "slow link" else [0.02, 0.1])
            for direction in directions:
                hinder(direction, amount)

    def jump_clock(self, name: str) -> None:
        self.clocks_jumped()
        self.machines.note("clock jump", name)
        self.machines.disks[name]["clock_seconds"] = self.rng.choice([-1, 1]) * self.rng.choice(
            [3, 60, 86400]
        )

    def break_repository(self, everywhere: bool = False) -> None:
        knob, value = self.rng.choice(
            [("repository_errno", errno.EIO), ("repository_errno", errno.ENOSPC), ("repository_hangs", 1)]
        )
        names = self.names if everywhere else self.rng.choice([self.names, [self.primary()]])
        self.machines.note("repository hangs" if value == 1 else "repository fails", *names)
        for name in names:
            self.machines.disks[name][knob] = value

    def switch_over(self, to: str | None = None) -> None:
        self.machines.note("switchover")
        self.shard.run("switchover", *(["--to", to] if to else []), interrupt=(10, signal.SIGKILL))

    def disturb(self, name: str) -> None:
        """Any one fault that loses no disk."""
        aimed = [self.crash] * 4 + [self.isolate] * 4 + [self.pause] * 2
        aimed += [self.fill_disk, self.fail_sync, self.slow_disk, self.jump_clock, self.limp]
        general = [self.split, self.slow_links, self.lose_etcd, self.break_repository]
        index = self.rng.randrange(len(aimed) + len(general))
        aimed[index](name) if index < len(aimed) else general[index - len(aimed)]()

    def revive(self) -> None:
        self.machines.start(ETCD)
        for name in self.rng.sample(self.names, len(self.names)):
            if not self.machines.lives(name):
                if self.rng.random() < 0.3:
                    self.machines.lose_power(self.rng, name)  # What an earlier process left unsynced.
                self.machines.start(name)

    def recover(self) -> None:
        """Ends every fault and starts what is stopped. All else is the shard's own work."""
        self.machines.heal(deliver_late=self.rng.random() < 0.5)
        began = time.monotonic()
        while time.monotonic() < began + self.shard.patience:
            self.revive()
            sample = self.observer.until(is_whole, 1.5, at_least_one=True)
            if sample and self.write(self.prepare_write(sample["primary"]), bulk=False).result():
                self.machines.recorder.add("recovery", began=began)
                return
        raise Stuck(f"the shard is not whole and writable: {self.observer.samples[-1]}")

    def disarm(self) -> None:
        """Restarts the nodes whose fault points were never reached."""
        self.machines.kill(
            *[name for name in filter(self.machines.lives, self.names) if self.machines.process(name).armed]
        )
        self.recover()

    def compare(self) -> None:
        """A fault point that is still armed can cut a comparison short, but nothing excuses a difference."""
        for _ in range(5):
            outcome = self.shard.run("compare", "--json")
            if outcome.output:
                self.machines.recorder.add("comparison", **outcome.json())
                return
            self.recover()
        raise Stuck(f"the nodes cannot be compared: {outcome.errors}")
