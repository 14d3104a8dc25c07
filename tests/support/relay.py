"""A way to a server that can fall silent, as if the server's process were paused."""

import contextlib
import select
import socket
import socketserver
import threading


class _Pump(socketserver.BaseRequestHandler):
    def handle(self):
        relay = self.server
        with contextlib.suppress(OSError), socket.create_connection(relay.target) as server:
            other = {server: self.request, self.request: server}
            while not relay.silent.is_set():
                for source in select.select(list(other), [], [], 0.05)[0]:
                    if not (data := source.recv(65536)):
                        return
                    if relay.last_words and relay.last_words in data:
                        relay.silent.set()
                    if not relay.silent.is_set():
                        other[source].sendall(data)
        relay.closed.wait()


class Relay(socketserver.ThreadingTCPServer):
    """Once `silent` is set, or `last_words` come by, clients' connections stay open and get nothing."""

    daemon_threads = True

    def __init__(self, host, port, last_words=None):
        super().__init__(("127.0.0.1", 0), _Pump)
        self.target, self.last_words = (host, int(port)), last_words
        self.port = self.server_address[1]
        self.silent, self.closed = threading.Event(), threading.Event()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.silent.set()
        self.closed.set()
        self.shutdown()
        self.server_close()
