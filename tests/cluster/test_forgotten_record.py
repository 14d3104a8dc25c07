"""etcd forgets a change of roles, and those who saved writes under it are silent."""

import contextlib
import signal
import socket
import threading
import time

import harness
from harness import Payments, eventually
from real_shard import Machines

PAID = "SELECT * FROM payments"


def start(shard, *names):
    for name in names:
        shard.run("cluster", "start", name)


def signal_all(shard, number, *names):
    for name in names:
        shard.signal(name, number)


def doubts_etcd(shard):
    return "gone back in time" in shard.run("status").stdout


def test_a_removal_does_not_end_the_doubt_about_two_silent_members(new_shard):
    shard = new_shard().up(standbys=3, settings=[harness.STEADY])
    shard.sql(Payments.TABLE)
    shard.await_archive()
    shard.run("node", "bar", "n4")
    shard.await_sync_set("n2", "n3")
    shard.run("node", "unbar", "n4")
    shard.run("cluster", "stop", "etcd")
    shard.kill("n2", "n3")
    (shard.dir / "repo").rename(shard.dir / "unmounted")
    shard.kill("n1", "n4")  # For all that n2 and n3 can tell, these two saved a write first.
    for name in ("n1", "n2", "n3", "n4"):
        shard.run("cluster", "stop", name)
    start(shard, "etcd", "n2", "n3")
    for name in ("n2", "n3"):
        eventually("it waits", lambda name=name: "waiting for" in shard.reason(name))
    assert "n1" in shard.refusal("node", "remove", "n4")
    start(shard, "n1")
    shard.await_state("n4", "down")
    eventually("n4 can go", lambda: shard.run("node", "remove", "n4", check=False).returncode == 0)
    assert shard.sql(PAID, node=shard.primary()) == []


def test_standbys_do_not_elect_although_etcd_went_back_within_a_moment(new_shard):
    shard = new_shard().up(standbys=4, settings=[harness.STEADY])
    shard.sql(Payments.TABLE)
    shard.await_archive()
    for name in ("n4", "n5"):
        shard.run("cluster", "stop", name)
    shard.await_sync_set("n2", "n3")
    start(shard, "n4", "n5")
    for name in ("n4", "n5"):
        shard.await_state(name, "standby")
    signal_all(shard, signal.SIGSTOP, "n2", "n3")
    try:
        # For all that n2 and n3 can tell, these three saved writes, and etcd has forgotten that.
        shard.kill("n1", "n4", "n5", "etcd")
        shard.run("cluster", "stop", "etcd")
        start(shard, "etcd")
    finally:
        signal_all(shard, signal.SIGCONT, "n2", "n3")
    eventually("a decision", lambda: shard.status()["primary"] or doubts_etcd(shard))
    assert not shard.status()["primary"]
    start(shard, "n1", "n4", "n5")
    assert shard.sql(PAID, node=shard.primary()) == []


class HoldingRelay(contextlib.ExitStack):
    """While `held` is a list, it gets what is sent to the target, and no connection is closed."""

    def __init__(self, port, target):
        super().__init__()
        self.target, self.held = target, None
        listener = self.keep(socket.create_server(("127.0.0.1", port)))
        threading.Thread(target=self.accept, args=[listener], daemon=True).start()

    def keep(self, end):
        self.callback(hang_up, self.enter_context(end))
        return end

    def accept(self, listener):
        with contextlib.suppress(OSError):
            while True:
                near = self.keep(listener.accept()[0])
                try:
                    far = self.keep(socket.create_connection(("127.0.0.1", self.target)))
                except ConnectionRefusedError:
                    hang_up(near)
                    continue
                for ends in ((near, far, True), (far, near, False)):
                    threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, inward):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if inward and self.held is not None:
                    self.held.append((sink, data))
                else:
                    sink.sendall(data)
        if self.held is None:
            hang_up(sink)

    def deliver(self):
        for sink, data in self.held:
            with contextlib.suppress(OSError):
                sink.sendall(data)


def hang_up(end):
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


def test_a_late_acknowledgement_does_not_show_that_a_primary_still_leads(folder, spawn):
    """For all that n1 hears, n2 has led meanwhile, and n3 is on an older disk."""
    machines = Machines(folder, spawn, "ledger", [harness.STEADY])
    port = machines.port("n4")
    with HoldingRelay(port, machines.port("n1") + 1) as relay:
        route = f"n2.peer_routes=n1=127.0.0.1:{port}"
        harness.tideline(*machines.init, "--repo", folder / "repo", "--set", route)
        for node in ("n1", "n2", "n3"):
            machines.install(node)
        machines.start_all()
        machines.await_sync_set("n2", "n3")
        relay.held = []
        eventually("acknowledgements are held", lambda: len(relay.held) > 8)
        machines.processes["n1", "serve"].send_signal(signal.SIGSTOP)
        machines.processes["n2", "serve"].kill()
        machines.power_off("n3")
        machines.start("n3", "serve-etcd")
        time.sleep(5.5)  # These two delays are the fault.
        machines.processes["n1", "serve"].send_signal(signal.SIGCONT)
        time.sleep(3)
        relay.deliver()
        machines.start("n3", "serve")
        eventually(
            "a decision", lambda: "n3" in machines.standbys() or "still leads" in machines.reason("n3")
        )
    eventually("a decision", lambda: "n3" in machines.standbys() or doubts_etcd(machines))
    assert "n3" not in machines.standbys()


def test_a_primary_that_cannot_rule_out_a_rival_goes_on_once_the_loss_is_accepted(steady_shard):
    shard = steady_shard
    shard.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 5)")
    shard.await_sync_set("n2", "n3")
    for name in ("etcd", "n2", "n3"):
        shard.run("cluster", "stop", name)
    start(shard, "etcd")
    removal = ("node", "remove", "--accept-one-copy")
    eventually("etcd is back", lambda: "--accept-data-loss" in shard.refusal(*removal, "n2"))
    shard.run("failover", "--accept-data-loss")
    for name in ("n2", "n3"):
        shard.run(*removal, name)
    assert shard.sql(PAID, node=shard.primary()) == [(1, 5)]
