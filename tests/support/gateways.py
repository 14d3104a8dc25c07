"""Payers without idempotency keys, and a way to cut a gateway's links at a chosen frame."""

import contextlib
import itertools
import signal
import socket
import socketserver
import struct
import threading
import urllib.request

import harness
import psycopg
from harness import PATIENCE_S, eventually, set_flags, sql
from paying import LEDGER, STYLES

from bench.tools import free_ports


class KeylessPayers:
    """Each keeps one connection for good. Any error but 40001 ends it, and fails the test."""

    def __init__(self, conninfo, styles=STYLES * 2):
        self.conninfo, self.stopping = conninfo, threading.Event()
        self.paid, self.refused, self.failures = [{} for _ in styles], [], []
        self.threads = [
            threading.Thread(target=self.run, args=each, daemon=True) for each in enumerate(styles)
        ]

    def __enter__(self):
        sql(self.conninfo, LEDGER)
        for thread in self.threads:
            thread.start()
        self.await_more()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        for thread in self.threads:
            thread.join(PATIENCE_S)

    def run(self, payer, style):
        try:
            with psycopg.connect(self.conninfo, autocommit=True) as connection:
                for number in itertools.takewhile(lambda _: not self.stopping.is_set(), itertools.count()):
                    try:
                        self.paid[payer][number] = style(connection, (payer, number))
                    except psycopg.errors.SerializationFailure:
                        self.refused.append((payer, number))
                        connection.rollback()
        except psycopg.Error as error:
            self.failures.append(f"{style.__name__}: {error.sqlstate} {error}")

    def await_more(self):
        goals = [len(paid) + 20 for paid in self.paid]
        eventually(
            "every payer has paid more",
            lambda: (
                self.failures or all(len(paid) >= goal for paid, goal in zip(self.paid, goals, strict=True))
            ),
        )
        assert not self.failures

    def check(self):
        assert not self.failures
        told = [(payer, *each) for payer, paid in enumerate(self.paid) for each in paid.items()]
        assert sorted(sql(self.conninfo, "TABLE paid")) == sorted(told)


def crash(shard):
    old = shard.primary()
    shard.kill(old)
    shard.primary(other_than=old)
    shard.run("cluster", "start", old)
    shard.run("status", "--wait", "90s")


def freeze(shard):
    old = shard.primary()
    shard.signal(old, signal.SIGSTOP)
    shard.primary(other_than=old)
    return lambda: shard.signal(old, signal.SIGCONT)


def switch_over(shard):
    shard.run("switchover")
    shard.run("status", "--wait", "90s")


def gateway_page(port, path, token=""):
    request = urllib.request.Request(
        f"http://127.0.0.1:{port}{path}", headers={"Authorization": f"Bearer {token}"}
    )
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).read().decode()


def gateway_metrics(shard):
    port = int(psycopg.conninfo.conninfo_to_dict(shard.status()["gateway_conninfo"])["port"]) + 2
    text = gateway_page(port, "/metrics", (shard.dir / "secrets/gateway_token").read_text().strip())
    pairs = (line.removeprefix("tideline_gateway_").split() for line in text.splitlines() if line[0] != "#")
    return {name: float(value) for name, value in pairs}


def await_port(port):
    def listens():
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)):
            return True

    eventually("the gateway listens", listens)


def own_gateway(spawn, folder, conninfo, node_port, settings=()):
    """Starts a gateway without TLS. Gives its process, and `conninfo` by way of it."""
    port = free_ports(1)
    file = folder / f"gateway-{port}.toml"
    file.write_text(f'listen = "127.0.0.1:{port}"\nnodes = ["127.0.0.1:{node_port}"]\n')
    process = spawn(file.stem, harness.PROGRAM, "gateway", "--config", file, *set_flags(settings))
    await_port(port)
    return process, psycopg.conninfo.make_conninfo(conninfo, host="127.0.0.1", port=port)


FRAME_HEAD = struct.Struct("<HHIQ32x")  # See src/pgwire/frames.h.
REPLIES, WELCOME, WORD = 0, 5, 6


class _Cutting(socketserver.BaseRequestHandler):
    def handle(self):
        self.server.links.append(self.request)
        if not self.server.takes_links:
            return
        with socket.create_connection(self.server.target) as node, contextlib.suppress(OSError, struct.error):
            for each in (node, self.request):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.copy_requests, args=[node], daemon=True).start()
            frames = node.makefile("rb")
            self.request.sendall(frames.read(1))
            while True:
                head = frames.read(FRAME_HEAD.size)
                kind, _, changes, body = FRAME_HEAD.unpack(head)
                frame = head + frames.read(changes + body)
                if kind == WORD:
                    self.server.watch = self.request
                if kind in (REPLIES, WELCOME) and self.server.cuts_now():
                    # The node is not told, so it must end this session when another link resumes it.
                    self.request.shutdown(socket.SHUT_RDWR)
                    while frames.read1():
                        pass
                    return
                self.request.sendall(frame)

    def copy_requests(self, node):
        with contextlib.suppress(OSError):
            while data := self.request.recv(65536):
                node.sendall(data)


class Cutter(socketserver.ThreadingTCPServer):
    """Stands between a gateway and a node, and breaks a link instead of passing certain frames on."""

    daemon_threads = True

    def __init__(self, node_port):
        super().__init__(("127.0.0.1", 0), _Cutting)
        self.target, self.port = ("127.0.0.1", int(node_port)), self.server_address[1]
        self.links, self.watch, self.takes_links = [], None, True
        self.cut_at(())
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def cut_at(self, frames):
        """They count from 1, from now on."""
        self.frames, self.passed = set(frames), 0

    def cut_all(self):
        """But not the watch, without which the gateway would go round, to the node's own address."""
        for link in [each for each in self.links if each is not self.watch]:
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)

    def cuts_now(self):
        self.passed += 1
        return self.passed in self.frames

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
