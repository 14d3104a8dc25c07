"""Makes a server on loopback look like a distant one."""

import socket
import socketserver
import threading
import time
from contextlib import suppress

BURST_S = 0.005


class Relay(socketserver.ThreadingTCPServer):
    """Each connection and each request waits a round trip, and all answers share one link."""

    allow_reuse_address = daemon_threads = True
    request_queue_size = 1024

    def __init__(self, port: int, server_port: int, round_trip_s: float, bytes_a_second: float) -> None:
        super().__init__(("127.0.0.1", port), Connection)
        self.server_port, self.round_trip_s, self.bytes_a_second = server_port, round_trip_s, bytes_a_second
        self.answered_bytes = 0
        self.open = threading.Event()  # Without it, requests hang.
        self.open.set()
        self.link, self.free_at = threading.Lock(), 0.0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def carry(self, size: int) -> None:
        with self.link:
            self.answered_bytes += size
            self.free_at = max(self.free_at, time.monotonic()) + size / self.bytes_a_second
            wait = self.free_at - time.monotonic() - BURST_S
        if wait > 0:
            time.sleep(wait)


class Connection(socketserver.BaseRequestHandler):
    server: Relay
    answered = True

    def handle(self) -> None:
        time.sleep(self.server.round_trip_s)
        with socket.create_connection(("127.0.0.1", self.server.server_port)) as far, suppress(OSError):
            for end in (far, self.request):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.pass_requests, args=(far,), daemon=True).start()
            buffer = memoryview(bytearray(1 << 20))
            while size := far.recv_into(buffer):
                self.answered = True
                self.server.carry(size)
                self.request.sendall(buffer[:size])

    def pass_requests(self, far: socket.socket) -> None:
        with suppress(OSError):
            while data := self.request.recv(1 << 20):
                self.server.open.wait()
                if self.answered:
                    self.answered = False
                    time.sleep(self.server.round_trip_s)
                far.sendall(data)
        with suppress(OSError):
            far.shutdown(socket.SHUT_RDWR)
