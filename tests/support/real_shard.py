"""A shard from `tideline init`, with each machine played by a folder and five ports."""

import base64
import contextlib
import http.client
import json
import shutil
import ssl
import urllib.request
from pathlib import Path

import harness
from harness import NO_HTTP_ANSWER, SMALL, Shard, eventually, set_flags, tideline

from bench.tools import free_ports

ETCD_CLIENT_PORT, ETCD_PEER_PORT = 3, 4  # Past a machine's first.


class Machines(Shard):
    def __init__(self, folder, spawn, name, settings):
        self.kit, self.home, self.spawn = folder / f"{name}-kit", folder / name, spawn
        super().__init__("--config", self.kit / "shard.toml")
        self.first_port, self.processes = free_ports(), {}
        nodes = [word for node in ("n1", "n2", "n3") for word in ("--node", self.place(node))]
        settings = [*SMALL, *settings, *(f"{node}.data_dir={self.data(node)}" for node in ("n1", "n2", "n3"))]
        self.init = ["init", "--out", self.kit, "--shard", name, *nodes, *set_flags(settings)]

    def port(self, node):
        return self.first_port + 10 * int(node[1:])

    def place(self, node):
        return f"{node}=127.0.0.1:{self.port(node)}@zone-{node}"

    def data(self, node):
        return self.home / node / "data"

    def install(self, node):
        return shutil.copytree(self.kit / "nodes" / node, self.home / node / "etc") / "node.toml"

    def start(self, node, *commands):
        for command in commands:
            name, config = f"{self.home.name}-{node}-{command}", self.home / node / "etc/node.toml"
            harness.forget_bequests()
            self.processes[node, command] = self.spawn(name, harness.PROGRAM, command, "--config", config)

    def await_etcd(self, node):
        """An empty member asks the others first, so it may start well after its node serves."""
        wal = Path(f"{self.data(node)}.etcd/member/wal")
        eventually(f"the etcd of {node} has started", lambda: list(wal.glob("*.wal")))

    def start_all(self):
        for node in ("n1", "n2", "n3"):
            self.start(node, "serve-etcd", "serve")
        tideline("init", "--out", self.kit, "--register")
        for node in ("n1", "n2", "n3"):
            self.await_etcd(node)
        self.run("status", "--wait", "90s")
        for node in ("n1", "n2", "n3"):  # Two are enough for the above.
            harness.eventually("etcd is whole", lambda node=node: self.started_in_etcd(node) == 3)
        # Until a member that started late is noted, the loss of another needs the repository.
        # Only a primary notes it.
        if not self.status().get("follows"):
            self.await_noted_etcd()

    def started_in_etcd(self, node):
        """How many members of etcd have started, as far as this node's knows."""
        return sum("clientURLs" in member for member in self.ask_etcd(node, ETCD_PEER_PORT, "/members") or [])

    def await_noted_etcd(self):
        """Until etcd holds a note of all three of its processes."""
        eventually(
            "etcd's processes are noted",
            lambda: len(self.etcd_value("n1", "processes").get("running", [])) == 3,
        )

    def etcd_value(self, node, kind):
        """The shard's key of that kind, or nothing if it is absent or etcd has no majority."""
        key = base64.b64encode(f"/tideline/{kind}/{self.home.name}".encode()).decode()
        entries = self.call_etcd(node, "kv/range", key=key).get("kvs")
        return json.loads(base64.b64decode(entries[0]["value"])) if entries else {}

    def let_lead_etcd(self, node, among=("n1", "n2", "n3")):
        def leads():
            status = self.call_etcd(node, "maintenance/status")
            member = status.get("header", {}).get("member_id")
            if member and member != status.get("leader"):
                for asked in among:  # All but the leader refuse.
                    self.call_etcd(asked, "maintenance/transfer-leadership", targetID=member)
            return member and member == status.get("leader")

        eventually(f"{node} leads etcd", leads)

    def call_etcd(self, node, method, **request):
        return self.ask_etcd(node, ETCD_CLIENT_PORT, f"/v3/{method}", json.dumps(request)) or {}

    def ask_etcd(self, node, port_offset, path, body=None):
        secrets, host = self.kit / "secrets", self.place(node).split("=")[1].split(":")[0]
        trust = ssl.create_default_context(cafile=secrets / "ca.crt")
        trust.load_cert_chain(secrets / "tls.crt", secrets / "tls.key")
        etcd = http.client.HTTPSConnection(host, self.port(node) + port_offset, timeout=5, context=trust)
        with contextlib.closing(etcd), contextlib.suppress(*NO_HTTP_ANSWER):
            etcd.request("POST" if body else "GET", path, body)
            return json.load(etcd.getresponse())
        return None

    def add(self, node, *command):
        said = self.run(
            "node", *command, self.place(node), "--node-set", f"data_dir={self.data(node)}"
        ).stdout
        self.install(node)
        self.start(node, *(["serve-etcd"] if "tideline-etcd" in said else []), "serve")
        if "tideline-etcd" in said:
            self.await_etcd(node)
        self.run("status", "--wait", "90s")

    def restart_with_new_settings(self, node):
        shutil.copy(self.kit / "shard.toml", self.home / node / "etc")
        self.processes[node, "serve"].terminate()
        assert self.processes[node, "serve"].wait() == 0
        self.start(node, "serve")
        self.run("status", "--wait", "90s")

    def power_off(self, *nodes):
        for (node, _), process in self.processes.items():
            if node in nodes:
                process.kill()
                process.wait()

    def destroy(self, *nodes):
        self.power_off(*nodes)
        for node in nodes:
            shutil.rmtree(self.home / node)

    def get(self, node, path):
        trust = ssl.create_default_context(cafile=self.kit / "secrets/ca.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust)
        )
        opener.addheaders = [("Authorization", f"Bearer {self.monitor_token()}")]
        return opener.open(f"https://127.0.0.1:{self.port(node) + 2}{path}").read().decode()

    def monitor_token(self):
        return (self.kit / "secrets/monitor_token").read_text().strip()
