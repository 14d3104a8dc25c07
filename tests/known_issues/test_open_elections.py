"""Open bugs in which the proof that etcd has not gone back holds up a sound shard."""

import contextlib
import queue
import re
import signal
import socket
import socketserver
import threading
import time
from datetime import datetime

import harness
from harness import eventually
from known_issues import known_issue, shows_the_bug
from real_shard import Machines
from relay import Relay


def start_machines(machines, folder, *spares, settings=(), repo=None):
    """n1 leads, n2 and n3 are its sync set, and these three run etcd."""
    words = harness.set_flags(settings)
    for node in spares:
        words += ["--node", machines.place(node), "--set", f"{node}.data_dir={machines.data(node)}"]
    harness.tideline(*machines.init, "--repo", repo or folder / "repo", *words)
    for node in ("n1", "n2", "n3", *spares):
        machines.install(node)
    for node in spares:
        machines.start(node, "serve")
    machines.start_all()
    for node in spares:
        machines.run("node", "bar", node)
    machines.await_sync_set("n2", "n3")
    for node in spares:
        machines.run("node", "unbar", node)
    machines.await_noted_etcd()
    machines.await_archive()
    machines.let_lead_etcd("n2")
    await_confirmed_record(machines)


def await_confirmed_record(machines):
    def is_confirmed():
        record = machines.etcd_value("n2", "shards").get("record")
        return record and record["confirmed"] and len(record["incarnations"]) == len(record["members"])

    eventually("the record names every process", is_confirmed)


def expect_a_primary(machines):
    eventually("a decision", lambda: machines.status()["primary"] or "gone back" in machines.reason("n3"))
    with shows_the_bug():
        eventually("a primary", lambda: machines.status()["primary"], patience_s=10)


@known_issue("the notice that `node add` leaves on the members passes for a rival's")
def test_three_of_five_elect_after_a_node_was_added(folder, spawn):
    machines = Machines(folder, spawn, "ledger", [])
    start_machines(machines, folder, "n4")
    machines.add("n5", "add")
    await_confirmed_record(machines)
    machines.power_off("n5")
    machines.power_off("n1")
    expect_a_primary(machines)


@known_issue("two candidates that stand at once take each other's notices for a rival's")
def test_three_of_five_elect_after_etcd_has_stalled(folder, spawn):
    machines = Machines(folder, spawn, "ledger", [])
    start_machines(machines, folder, "n4", "n5")
    machines.power_off("n5")
    machines.processes["n3", "serve-etcd"].send_signal(signal.SIGSTOP)
    machines.power_off("n1")
    time.sleep(2.5)  # This delay is the fault: every standby's turn comes meanwhile.
    machines.processes["n3", "serve-etcd"].send_signal(signal.SIGCONT)
    expect_a_primary(machines)


@known_issue("a restarted standby serves only once the primary has written its process into etcd")
def test_a_restarted_standby_serves_while_etcd_is_full(folder, spawn):
    machines = Machines(folder, spawn, "ledger", [harness.STEADY])
    start_machines(machines, folder)
    member = machines.call_etcd("n2", "maintenance/status")["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"}
    assert machines.call_etcd("n2", "maintenance/alarm", **alarm)["alarms"]
    machines.processes["n3", "serve"].kill()
    machines.processes["n3", "serve"].wait()
    machines.start("n3", "serve")
    eventually("a decision", lambda: "n3" in machines.standbys() or "still leads" in machines.reason("n3"))
    with shows_the_bug():
        eventually("n3 serves", lambda: "n3" in machines.standbys(), patience_s=10)


class Delay(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(self.server.target) as far:
            threading.Thread(target=self.carry, args=(far, self.request), daemon=True).start()
            self.carry(self.request, far)

    def carry(self, source, sink):
        under_way = queue.Queue()

        def read():
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    under_way.put((time.monotonic() + self.server.delay_s, data))
            under_way.put(None)

        threading.Thread(target=read, daemon=True).start()
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for due, data in iter(under_way.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def link_from_n2(machines, node):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Delay) as link:
        link.daemon_threads, link.delay_s, link.target = True, 0, ("127.0.0.1", machines.port(node) + 1)
        link.setting = f"n2.peer_routes={node}=127.0.0.1:{link.server_address[1]}"
        threading.Thread(target=link.serve_forever, daemon=True).start()
        try:
            yield link
        finally:
            link.shutdown()


def seconds_from_claim_to_lead(folder):
    def time_of(event, log):
        found = re.search(rf"time=(\S+)Z .*{event}", log.read_text().partition("standby: lost n1")[2])
        return found and datetime.fromisoformat(found[1])

    logs = list(folder.glob("*-serve.log"))
    winner, *_ = eventually("a winner", lambda: [log for log in logs if time_of("-> primary", log)])
    return (time_of("-> primary", winner) - time_of("election.claimed", winner)).total_seconds()


@known_issue("a winner whose partner is over 50 ms away waits twice for the silent member of etcd")
def test_a_far_standby_does_not_add_seconds_to_a_failover(folder, spawn):
    machines = Machines(folder, spawn, "ledger", [])
    with link_from_n2(machines, "n3") as link:
        start_machines(machines, folder, settings=[link.setting])
        link.delay_s = 0.035
        for command in ("serve", "serve-etcd"):
            machines.processes["n1", command].send_signal(signal.SIGSTOP)
        took = seconds_from_claim_to_lead(folder)
    with shows_the_bug():
        assert took < 4


@known_issue("a winner waits twice for a hung repository, and not for a member that is over 50 ms away")
def test_a_far_standby_does_not_make_a_failover_wait_for_the_repository(folder, spawn, s3):
    machines = Machines(folder, spawn, "ledger", [])
    with link_from_n2(machines, "n5") as link, Relay("127.0.0.1", s3[0].rpartition(":")[2]) as store:
        settings = [link.setting, f"s3_endpoint=http://127.0.0.1:{store.port}", *s3[1:]]
        start_machines(machines, folder, "n4", "n5", settings=settings, repo="s3://backups/ledger")
        link.delay_s = 0.035
        store.silent.set()
        machines.power_off("n1")
        took = seconds_from_claim_to_lead(folder)
    with shows_the_bug():
        assert took < 15
