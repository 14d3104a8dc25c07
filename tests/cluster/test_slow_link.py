"""A link that is merely slow costs the time that its log needs, and little more."""

import contextlib
import socket
import threading
import time

from harness import position, set_flags


class SlowLink:
    """All connections share the rate at which the far end's bytes come back."""

    def __init__(self, address, bytes_per_second):
        host, port = address.split(":")
        self.far_end, self.rate, self.carried = (host, int(port)), bytes_per_second, 0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.lock, self.busy_until = threading.Lock(), 0
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(self.far_end)
                for ends in ((near, far, False), (far, near, True)):
                    threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, sink, slow):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(4096):
                if slow:
                    with self.lock:
                        self.carried += len(data)
                        due = self.busy_until = max(self.busy_until, time.monotonic()) + len(data) / self.rate
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def test_a_burst_of_log_is_not_sent_again_and_again(new_shard):
    shard = new_shard().up(standbys=2)
    shard.run("pause")
    shard.sql("CREATE TABLE bulk (id serial PRIMARY KEY, padding text)")
    standbys = shard.standbys()
    with contextlib.closing(SlowLink(shard.node("n1")["peer_address"], 600_000)) as link:
        for name in standbys:
            shard.run("cluster", "stop", name)
            shard.run("cluster", "start", name, *set_flags([f"peer_routes=n1={link.address}"]))
            shard.await_state(name, "standby")
        before, link.carried = position(shard.status()["saved_lsn"]), 0
        shard.sql("INSERT INTO bulk (padding) SELECT repeat('x', 1000) FROM generate_series(1, 2500)")
        copies = link.carried / (position(shard.status()["saved_lsn"]) - before)
    assert 1 <= copies < 2 * len(standbys)
