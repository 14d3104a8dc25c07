"""A shard on this machine, with every node's process, disk and links in the fault driver's hands."""

import contextlib
import os
import random
import select
import shutil
import signal
import subprocess
import threading
import time
import tomllib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .disk import Disk
from .links import Address, relayed_links
from .record import Event
from .shard import ROOT, Shard, Stuck, private_copy

SHIM = Path(os.environ.get("TIDELINE_SHIM", ROOT / "build/bin/torture_shim.so"))
ETCD = "etcd"
STRAY = "stray"


@dataclass
class Process:
    pid: int
    handle: int | None  # A pidfd, so that no signal can reach a stranger. None if it was gone at once.
    log_offset: int
    armed: bool
    may_stop: bool  # An I/O error was arranged, after which stopping is right.

    def lives(self, wait: float = 0) -> bool:
        return self.handle is not None and not select.select([self.handle], [], [], wait)[0]

    def send(self, number: signal.Signals) -> None:
        if self.handle is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.handle, number)


def address_in(text: str) -> Address:
    host, port = text.split("/")[-1].split(":")
    return host, int(port)


class Machines:
    def __init__(self, shard: Shard, folder: Path) -> None:
        self.shard, self.folder, self.recorder = shard, folder, shard.recorder
        self._relays = contextlib.ExitStack()
        self.links = self._relays.enter_context(relayed_links())
        self.names: list[str] = []
        self.disks: dict[str, Disk] = {}
        self.unshimmed: set[str] = set()  # These use io_uring, and their disks never fail.
        self.settings: dict[str, list[str]] = {ETCD: []}  # For each start.
        self.faults: list[Event] = []
        self._processes: dict[str, Process] = {}
        self._until_healed = contextlib.ExitStack()

    def set_up(self, port: int, standbys: int, settings: dict[str, str]) -> None:
        """Makes the shard, and starts it again with its links relayed."""
        flags = set_flags(f"{key}={value}" for key, value in settings.items())
        self.shard.require("cluster", "up", "--port", port, "--standbys", standbys, *flags)
        status = self.shard.require("status", "--json").json()
        self.shard.require("cluster", "down")
        [etcd] = tomllib.loads((self.folder / "shard.toml").read_text())["etcd_endpoints"]
        peers = {node["name"]: address_in(node["peer_address"]) for node in status["nodes"]}
        self.names, self._port = list(peers), port
        for name in [*peers, STRAY]:
            routes = [f"{to}={self.links.route(name, to, peers[to])}" for to in peers if to != name]
            to_etcd = self.links.route(name, ETCD, address_in(etcd))
            self.settings[name] = [f"etcd_endpoints=https://{to_etcd}"]
            self.settings[name] += [f"peer_routes={','.join(routes)}"] if routes else []
            self.disks[name] = Disk(self.folder / name, status["repo"], private_copy(SHIM))
        for name in [ETCD, *self.names]:
            self.start(name)

    def tear_down(self) -> None:
        self._until_healed.close()
        self.kill(*self._processes)
        self._relays.close()
        self.shard.run("cluster", "down")
        for disk in self.disks.values():
            disk.close()

    def note(self, fault: str, *nodes: str, **facts: Any) -> None:
        self.faults.append(self.recorder.add("fault", fault=fault, nodes=nodes, **facts))

    def process(self, name: str) -> Process:
        return self._processes[name]

    def lives(self, name: str) -> bool:
        return name in self._processes and self._processes[name].lives()

    def start(self, name: str, fault_points: str = "") -> None:
        if self.lives(name):
            return
        self.kill(name)
        environment = {} if name == ETCD or name in self.unshimmed else self.disks[name].environment
        environment = environment | {"TIDELINE_FAULTS": fault_points}
        if "=fail" in fault_points:
            self.note("failing fault point", name)
        offset = self._log(name).stat().st_size
        # Read first, since the start itself may use the failure up.
        failing = "=fail" in fault_points or name != ETCD and self.disks[name]["failing_sync"] > 0
        started = self.shard.run("cluster", "start", name, *set_flags(self.settings[name]), env=environment)
        pid, handle = int((self.folder / f"{name}.pid").read_text().split()[0]), None
        if started:
            with contextlib.suppress(ProcessLookupError):
                handle = os.pidfd_open(pid)
        self._processes[name] = Process(pid, handle, offset, bool(fault_points), failing)
        self.recorder.add("start", node=name, pid=pid, fault_points=fault_points)

    def kill(self, *names: str, number: signal.Signals = signal.SIGKILL) -> None:
        """Ends them together, and records what each said and whether it had ended by itself."""
        processes = {name: self._processes.pop(name) for name in names if name in self._processes}
        unasked = {name for name, process in processes.items() if not process.lives()}
        for process in processes.values():
            process.send(number)
            process.send(signal.SIGCONT)
        for name, process in processes.items():
            if process.lives(wait=self.shard.patience):
                self._processes[name] = process
                raise Stuck(f"{name} did not end on {number.name}")
            if process.handle is not None:
                os.close(process.handle)
            if name != ETCD:
                text = self._log(name).read_bytes()[process.log_offset :].decode(errors="replace")
                self.recorder.add(
                    "messages", node=name, text=text, unasked=name in unasked, may_stop=process.may_stop
                )

    def lose_power(self, rng: random.Random, *names: str) -> None:
        self.kill(*names)
        for name in names:
            fates = rng.choice([("drop",), ("tear",), ("keep", "drop", "tear"), ("keep", "drop")])
            operations = self.disks[name].lose_power(random.Random(rng.random()), fates)
            self.note("power loss", name, fates=fates, operations=operations)

    def send(self, number: signal.Signals, *names: str) -> None:
        for name in set(names) & self._processes.keys():
            self._processes[name].send(number)

    def copy_disk(self, name: str) -> Path:
        """The node must be down."""
        copy = self.folder / f"{name}.earlier"
        subprocess.run(["cp", "-a", self.disks[name].data, copy], check=True)
        return copy

    def replace_disk(self, name: str, other: Path | None) -> None:
        self.kill(name)
        disk = self.disks[name]
        disk.settle()
        shutil.rmtree(disk.data)
        if other:
            other.rename(disk.data)
        disk.data.mkdir(0o700, exist_ok=True)

    def starve(self, name: str, share: float) -> None:
        """Until the faults end, the node's present process runs for only that share of the time."""
        if self.lives(name) and (handle := self.process(name).handle) is not None:
            self._until_healed.enter_context(starving(os.dup(handle), share))

    def start_stray(self, name: str, folder: Path) -> None:
        """Until the faults end, another machine runs that folder with the node's settings."""
        self._until_healed.enter_context(self._stray(name, folder))

    @contextlib.contextmanager
    def _stray(self, name: str, folder: Path) -> Iterator[None]:
        disk, log = self.disks[STRAY], self._log(STRAY)
        folder.rename(disk.data)
        settings = [f"data_dir={disk.data}", *self.settings[STRAY]]
        for slot, use in enumerate(("client", "peer", "admin")):
            settings.append(f"{use}_listen=127.0.0.1:{self._port + 30 * slot + 29}")
        command = [self.shard.program, "serve", "--config", self.folder / f"{name}.toml"]
        with log.open("w") as output:
            process = subprocess.Popen(
                [*command, *set_flags(settings)], env=os.environ | disk.environment, stderr=output
            )
        try:
            yield
        finally:
            process.kill()
            process.wait()
            self.recorder.add("messages", node=STRAY, text=log.read_text(errors="replace"))
            disk.settle()
            shutil.rmtree(disk.data)

    def changes_of_state(self, name: str) -> int:
        """Counted in the node's messages, which show one much sooner than `status`."""
        with self._log(name).open("rb") as log:
            log.seek(self.process(name).log_offset if name in self._processes else 0)
            return log.read().count(b"event=role.changed")

    def heal(self, deliver_late: bool) -> None:
        self._until_healed.close()
        self.links.heal(deliver_late)
        self.send(signal.SIGCONT, *self._processes)
        for disk in self.disks.values():
            disk.mend()

    def _log(self, name: str) -> Path:
        return self.folder / f"{name}.log"


@contextlib.contextmanager
def starving(handle: int, share: float) -> Iterator[None]:
    """Takes the pidfd over."""
    period, fed = 0.1, threading.Event()

    def alternate() -> None:
        with contextlib.suppress(ProcessLookupError):
            while not fed.wait(period * share):
                signal.pidfd_send_signal(handle, signal.SIGSTOP)
                time.sleep(period * (1 - share))
                signal.pidfd_send_signal(handle, signal.SIGCONT)

    thread = threading.Thread(target=alternate, daemon=True)
    thread.start()
    try:
        yield
    finally:
        fed.set()
        thread.join()
        os.close(handle)


def set_flags(settings: Iterable[str]) -> list[str]:
    return [word for setting in settings for word in ("--set", setting)]
