"""A relay on every link between nodes, and from each node to etcd, so that links can be cut."""

import contextlib
import multiprocessing
import os
import random
import socket
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from multiprocessing.managers import BaseManager

Address = tuple[str, int]
Direction = tuple[str, str]  # Sender and receiver.
RETRANSMISSION_SECONDS = 0.2


class Links:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._silent: set[Direction] = set()
        self._refused: set[Direction] = set()
        self._delays: dict[Direction, float] = {}
        self._losses: dict[Direction, float] = {}
        self._rates: dict[Direction, float] = {}
        self._largest: dict[Direction, int] = {}
        self._busy_until: dict[Direction, float] = {}
        self._carried: Counter[Direction] = Counter()
        self._open: dict[socket.socket, Direction] = {}

    def route(self, caller: str, callee: str, address: Address) -> str:
        """Gives the address that `caller` must dial."""
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, args=(listener, (caller, callee), address), daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def cut(self, directions: Iterable[Direction], loudly: bool = False) -> None:
        """Holds back all that is sent; or, loudly, breaks the connections and refuses new ones."""
        with self._changed:
            (self._refused if loudly else self._silent).update(directions)
            self._break(self._refused)

    def delay(self, direction: Direction, seconds: float) -> None:
        self._delays[direction] = seconds

    def lose_packets(self, direction: Direction, share: float) -> None:
        """As TCP shows it to its user: all that follows a lost packet waits for its retransmission."""
        self._losses[direction] = share

    def drop_packets_over(self, direction: Direction, size: int) -> None:
        """A connection that sends more than that at once goes no further."""
        self._largest[direction] = size

    def throttle(self, direction: Direction, bytes_per_second: float) -> None:
        """All connections share that rate."""
        self._rates[direction] = bytes_per_second

    def carried(self, direction: Direction) -> int:
        """The bytes that were sent while it was throttled."""
        return self._carried[direction]

    def mend(self, links: Iterable[Direction]) -> None:
        with self._changed:
            self._silent -= {direction for link in links for direction in (link, link[::-1])}
            self._changed.notify_all()

    def heal(self, deliver_late: bool) -> None:
        with self._changed:
            if not deliver_late:
                self._break(self._silent)
            self._silent.clear()
            self._refused.clear()
            self._delays.clear()
            self._losses.clear()
            self._rates.clear()
            self._largest.clear()
            self._changed.notify_all()

    def _break(self, directions: set[Direction]) -> None:
        for link, direction in self._open.items():
            if direction in directions or direction[::-1] in directions:
                hang_up(link)

    def _accept(self, listener: socket.socket, direction: Direction, address: Address) -> None:
        with contextlib.suppress(OSError):
            while True:
                caller, _ = listener.accept()
                threading.Thread(target=self._relay, args=(caller, direction, address), daemon=True).start()

    def _await_open(self, direction: Direction) -> None:
        if delay := self._delays.get(direction):
            time.sleep(delay)
        if random.random() < self._losses.get(direction, 0):
            time.sleep(RETRANSMISSION_SECONDS)
        if direction in self._silent:
            with self._changed:
                self._changed.wait_for(lambda: direction not in self._silent)

    def _await_turn(self, direction: Direction, size: int) -> None:
        if size > self._largest.get(direction, size):
            with self._changed:
                self._changed.wait_for(lambda: direction not in self._largest)
        if rate := self._rates.get(direction):
            with self._changed:
                self._carried[direction] += size
                due = max(self._busy_until.get(direction, 0), time.monotonic()) + size / rate
                self._busy_until[direction] = due
            time.sleep(max(0, due - time.monotonic()))

    def _relay(self, caller: socket.socket, direction: Direction, address: Address) -> None:
        with caller, socket.socket() as callee:
            with self._changed:
                if {direction, direction[::-1]} & self._refused:
                    return
                self._open |= {caller: direction, callee: direction}
            self._await_open(direction)
            if callee.connect_ex(address) == 0:
                back = threading.Thread(
                    target=self._pump, args=(callee, caller, direction[::-1]), daemon=True
                )
                back.start()
                self._pump(caller, callee, direction)
                back.join()
            else:
                self._await_open(direction[::-1])  # A refusal has to cross the link too.
            with self._changed:
                del self._open[caller], self._open[callee]

    def _pump(self, source: socket.socket, sink: socket.socket, direction: Direction) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(4096 if direction in self._rates else 1 << 18):
                self._await_turn(direction, len(data))
                self._await_open(direction)
                sink.sendall(data)
        self._await_open(direction)
        hang_up(sink)


def hang_up(link: socket.socket) -> None:
    with contextlib.suppress(OSError):
        link.shutdown(socket.SHUT_RDWR)


class RelayProcess(BaseManager):
    pass


RelayProcess.register("Links", Links)


def stand_apart() -> None:
    """A session of its own gets its own share of the processors, as each node's does."""

    def end_with_parent() -> None:
        multiprocessing.parent_process().join()
        os._exit(1)

    os.setsid()
    threading.Thread(target=end_with_parent, daemon=True).start()


@contextlib.contextmanager
def relayed_links() -> Iterator[Links]:
    """In their own process, since whatever holds the driver's interpreter lock would cut every link."""
    process = RelayProcess(ctx=multiprocessing.get_context("spawn"))
    process.start(stand_apart)
    with process:
        yield process.Links()
