"""An older disk and a laggard outvote the member of the shard's own etcd that has the newer record."""

import base64
import os
import shutil
import signal

import pytest
from harness import Payments, eventually
from real_shard import ETCD_CLIENT_PORT

NODES = ("n1", "n2", "n3")
REMEDY = "delete `data.etcd` on all its machines"


def stop_etcd(machines, node):
    machines.processes[node, "serve-etcd"].kill()
    machines.processes[node, "serve-etcd"].wait()


def pad_log_of_etcd(machines, entries):
    key = base64.b64encode(b"padding").decode()
    for _ in range(entries):
        eventually("a write", lambda: "header" in machines.call_etcd("n1", "kv/put", key=key))


def raft_term(machines, node):
    return int(eventually("its term", lambda: machines.call_etcd(node, "maintenance/status").get("raftTerm")))


def recover_etcd(machines):
    eventually("a new record", lambda: machines.run("recover-etcd", check=False).returncode == 0)


def outvote_n3(folder, machines):
    """Leaves n3's member frozen, and alone in knowing that n3 is barred."""
    data = f"{machines.data('n1')}.etcd"
    machines.let_lead_etcd("n1")
    stop_etcd(machines, "n2")
    stop_etcd(machines, "n1")
    shutil.copytree(data, folder / "older")
    machines.start("n1", "serve-etcd")
    eventually("n3 is barred", lambda: machines.run("node", "bar", "n3", check=False).returncode == 0)
    pad_log_of_etcd(machines, 40)
    eventually(
        "n3's member knows", lambda: machines.etcd_value("n3", "shards").get("record", {}).get("barred")
    )
    stop_etcd(machines, "n1")
    term = raft_term(machines, "n3")
    machines.processes["n3", "serve-etcd"].send_signal(signal.SIGSTOP)
    os.waitpid(machines.processes["n3", "serve-etcd"].pid, os.WUNTRACED)
    shutil.rmtree(data)
    (folder / "older").rename(data)
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd")
    while raft_term(machines, "n1") <= term:  # Or n3's member could still win.
        for node in ("n2", "n1"):
            machines.let_lead_etcd(node, among=("n1", "n2"))


@pytest.mark.parametrize("member", ["answers", "hangs"])
def test_status_names_an_outvoted_member_of_etcd_and_takes_no_record_from_it(folder, machines, member):
    machines.sql(f"{Payments.TABLE}; INSERT INTO payments VALUES (1, 5)")
    outvote_n3(folder, machines)
    recover_etcd(machines)
    eventually("n3 may lead", lambda: machines.run("node", "unbar", "n3", check=False).returncode == 0)
    if member == "hangs":
        pad_log_of_etcd(machines, 100)  # A read then waits for entries that it can never take.
    machines.processes["n3", "serve-etcd"].send_signal(signal.SIGCONT)
    if member == "answers":
        assert eventually("its own record", lambda: machines.etcd_value("n3", "shards"))["record"]["barred"]

    outvoted_first = [f"https://127.0.0.1:{machines.port(node) + ETCD_CLIENT_PORT}" for node in NODES[::-1]]
    settings = machines.kit / "shard.toml"
    kept = [line for line in settings.read_text().splitlines() if not line.startswith("etcd_endpoints")]
    settings.write_text("\n".join([f"etcd_endpoints = {outvoted_first}", *kept]))
    assert not machines.node("n3")["barred"]
    eventually("status gives the remedy", lambda: REMEDY in " ".join(machines.status()["problems"]))

    for node in NODES:
        stop_etcd(machines, node)
        shutil.rmtree(f"{machines.data(node)}.etcd")
    for node in NODES:
        machines.start(node, "serve-etcd")
    recover_etcd(machines)
    eventually("etcd is sound", lambda: "etcd" not in " ".join(machines.status()["problems"]))
    assert machines.sql("SELECT * FROM payments", node=machines.primary()) == [(1, 5)]
