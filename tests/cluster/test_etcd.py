"""The etcd of a shard on real machines: its own, as they come and go, and a shared one."""

import contextlib
import http.client
import http.server
import json
import re
import shutil
import subprocess
import threading
import tomllib

import harness
import pytest
from etcd_gateway import etcd_gateway
from harness import Payments, eventually, tideline
from real_shard import Machines

from bench.tools import free_ports


def test_etcd_outlives_every_machine_that_it_began_on(machines):
    machines.sql(Payments.TABLE)
    with Payments(machines.conninfo()) as payments:
        machines.destroy("n3")
        machines.add("n3", "replace", "n3")  # A new machine at the old address.
        assert "member of etcd" in machines.run("node", "remove", "n2").stdout
        machines.destroy("n2")
        machines.add("n4", "add")
        eventually("old settings are noticed", lambda: "seen by n1, n3" in machines.run("status").stdout)
        for node in ("n1", "n3"):
            machines.restart_with_new_settings(node)
    machines.destroy("n1")
    machines.primary(other_than="n1")  # With only the two newcomers' etcd.
    machines.add("n5", "replace", "n1")
    for node in ("n3", "n4"):
        machines.restart_with_new_settings(node)
    payments.check(machines.conninfo())

    for node in ("n3", "n4", "n5"):
        machines.processes[node, "serve-etcd"].kill()
        machines.processes[node, "serve-etcd"].wait()
        shutil.rmtree(f"{machines.data(node)}.etcd")
    for node in ("n3", "n4"):
        machines.start(node, "serve-etcd")
    eventually("an empty etcd", lambda: "no record" in machines.run("status").stdout)
    machines.start("n5", "serve-etcd")
    machines.run("recover-etcd")
    machines.run("status", "--wait", "90s")
    machines.processes["n3", "serve-etcd"].kill()
    eventually("etcd takes writes without n3", lambda: machines.run("pause", check=False).returncode == 0)
    payments.check(machines.conninfo())


@pytest.mark.parametrize("removed_first", [False, True])
def test_a_new_node_takes_the_dead_place_in_etcd_and_not_a_living_one(machines, removed_first):
    machines.add("n4", "add")
    machines.run("node", "remove", "n2")
    machines.processes["n2", "serve"].kill()
    machines.destroy("n3")
    if removed_first:
        machines.run("node", "remove", "n3")
    machines.run("node", *(["add"] if removed_first else ["replace", "n3"]), machines.place("n5"))
    peers = tomllib.loads((machines.kit / "shard.toml").read_text())["etcd_peers"]
    assert [peer.split("=")[0] for peer in peers] == ["n1", "n2", "n5"]


def test_a_working_node_hands_on_its_place_in_etcd_and_stays_until_its_successor_serves(spawn, machines):
    words = ["node", "replace", "n2", machines.place("n4"), "--node-set", f"data_dir={machines.data('n4')}"]
    command = spawn("replace", harness.PROGRAM, *words, *machines.flags)
    eventually("n4 has a place", lambda: "etcd_newcomer" in (machines.kit / "shard.toml").read_text())
    assert machines.node("n2")["state"] == "standby"
    machines.install("n4")
    machines.start("n4", "serve-etcd", "serve")
    assert command.wait(harness.PATIENCE_S) == 0
    machines.destroy("n2")
    machines.restart_with_new_settings("n3")
    machines.destroy("n1")
    machines.primary(other_than="n1")


def test_the_last_machine_left_goes_on_as_the_manual_says(machines):
    machines.sql(Payments.TABLE)
    machines.sql("INSERT INTO payments VALUES (1, 5)")
    machines.await_archive()
    machines.destroy("n1", "n2")
    port = machines.port("n3")
    for file in (machines.kit / "shard.toml", machines.home / "n3/etc/shard.toml"):
        text = re.sub(r"etcd_peers = .*", f'etcd_peers = ["n3=127.0.0.1:{port + 4}"]', file.read_text())
        file.write_text(
            re.sub(r"etcd_endpoints = .*", f'etcd_endpoints = ["https://127.0.0.1:{port + 3}"]', text)
        )
    for command in ("serve-etcd", "serve"):
        machines.processes["n3", command].kill()
        machines.processes["n3", command].wait()
    shutil.rmtree(f"{machines.data('n3')}.etcd")
    machines.start("n3", "serve-etcd", "serve")
    eventually("an empty etcd", lambda: "no record" in machines.run("status").stdout)
    machines.await_state("n3", "catching_up")
    machines.run("recover-etcd", "--without", "n1", "--without", "n2", "--accept-data-loss")
    assert machines.primary() == "n3"
    machines.add("n4", "add")
    assert machines.sql("SELECT * FROM payments", node="n4") == [(1, 5)]
    machines.run("backup", "create")
    machines.run("backup", "verify", "--work-dir", machines.home)


def test_a_shared_etcd_with_users_needs_a_certificate_without_a_common_name(folder, spawn, machines):
    secrets, url = machines.kit / "secrets", f"https://127.0.0.1:{machines.port('n1') + 3}"
    files = {"ca": secrets / "ca.crt", "cert": secrets / "tls.crt", "key": secrets / "tls.key"}
    etcdctl = ["etcdctl", f"--endpoints={url}", f"--cacert={files['ca']}", f"--cert={files['cert']}"]
    for words in (
        "user add root:unused",
        "user grant-role root root",
        "user add guest:dummy",
        "role add guest",
        "role grant-permission guest readwrite /tideline/shards/guest",
        "user grant-role guest guest",
        "auth enable",
    ):
        subprocess.run([*etcdctl, f"--key={files['key']}", *words.split()], check=True)
    (folder / "password").touch(0o600)
    (folder / "password").write_text("dummy")

    def join(home):
        settings = [f"etcd_{kind}_file={file}" for kind, file in files.items()]
        settings += ["etcd_user=guest", f"etcd_password_file={folder / 'password'}"]
        guest = Machines(folder / home, spawn, "guest", settings)
        tideline(*guest.init, "--repo", folder / "guest-repo", "--etcd", url)
        return guest, tideline("init", "--out", guest.kit, "--register", check=False)

    assert "common name" in join("first")[1].stderr
    files["cert"] = folder / "nameless.crt"
    signer = ["-CA", files["ca"], "-CAkey", secrets / "ca.key"]
    request = ["openssl", "req", "-x509", "-subj", "/O=guest", "-key", files["key"], "-out", files["cert"]]
    subprocess.run([*request, *signer], check=True)
    guest, registered = join("second")
    assert registered.returncode == 0, registered.stderr
    for node in ("n1", "n2", "n3"):
        guest.install(node)
        guest.start(node, "serve")
    guest.run("status", "--wait", "90s")


def test_nodes_log_in_anew_to_an_etcd_that_has_lost_its_data(folder, spawn):
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    listen = [f"--{use}-client-urls={url}" for use in ("listen", "advertise")]
    listen += [f"--listen-peer-urls=http://127.0.0.1:{port + 1}"]

    def etcdctl(words):
        command = ["etcdctl", f"--endpoints={url}", "--command-timeout=60s", *words.split()]
        return subprocess.run(command, capture_output=True).returncode == 0

    def start_etcd(name):
        etcd = spawn(name, "etcd", f"--data-dir={folder / name}", "--bcrypt-cost=4", *listen)
        eventually("etcd answers", lambda: etcdctl("endpoint health"))
        return etcd

    def demand_logins():
        for words in ("user add root:dummy", "user grant-role root root", "auth enable"):
            assert etcdctl(words)

    etcd = start_etcd("first")
    # A token names the length of etcd's log, which the second must not reach soon.
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as client:
        for _ in range(300):
            client.request("POST", "/v3/kv/put", '{"key": "eA=="}')
            client.getresponse().read()
    demand_logins()
    (folder / "password").touch(0o600)
    (folder / "password").write_text("dummy")
    shard = Machines(folder, spawn, "ledger", ["etcd_user=root", f"etcd_password_file={folder / 'password'}"])
    tideline(*shard.init, "--repo", folder / "repo", "--etcd", url)
    tideline("init", "--out", shard.kit, "--register")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
        shard.start(node, "serve")
    shard.run("status", "--wait", "90s")
    eventually(
        "each keeps a copy", lambda: all((shard.data(n) / "shard.json").exists() for n in ("n1", "n2", "n3"))
    )
    etcd.kill()
    etcd.wait()
    start_etcd("second")
    demand_logins()

    def recovered():
        done = shard.run("recover-etcd", check=False)
        return done.returncode == 0 or "nothing to recover" in done.stderr

    eventually("the record is back", recovered)
    shard.run("status", "--wait", "90s")


def test_init_spreads_etcd_over_zones_or_says_that_it_cannot(folder):
    def init(name, *zones):
        nodes = [f"--node=n{n}=127.0.0.1:{7000 + 10 * n}@{zone}" for n, zone in enumerate(zones, 1)]
        done = tideline("init", "--out", folder / name, "--shard", name, "--repo", folder / "repo", *nodes)
        return re.findall(r"^(n\d) .*tideline-etcd", done.stdout, re.MULTILINE), done.stderr

    assert init("three", "east", "east", "west", "west", "north") == (["n1", "n3", "n5"], "")
    assert "Most of etcd is in east" in init("two", "east", "east", "west")[1]


def test_members_may_call_from_addresses_that_their_certificates_lack(folder, spawn):
    class Aliased(Machines):
        def place(self, node):
            return f"{node}=127.0.0.1{node[1:]}:{self.port(node)}"

    shard = Aliased(folder, spawn, "ledger", [])
    tideline(*shard.init, "--repo", folder / "repo")
    for node in ("n1", "n2", "n3"):
        shard.install(node)
    shard.start_all()


class Learner(http.server.BaseHTTPRequestHandler):
    """As etcd 3.6 answers."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        refusal = {"code": 9, "message": "etcdserver: rpc not supported for learner"}
        status = self.path.endswith("maintenance/status")
        self.send_response(200 if status else 400)
        self.end_headers()
        self.wfile.write(json.dumps({"header": {}, "isLearner": True} if status else refusal).encode())

    def log_message(self, *_):
        pass


def test_a_learner_among_the_endpoints_blocks_no_failover(shard):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Learner) as learner:
        threading.Thread(target=learner.serve_forever, daemon=True).start()
        sound = re.search(r'etcd_endpoints = \["(.*)"', (shard.dir / "shard.toml").read_text())[1]
        endpoints = f"etcd_endpoints=http://127.0.0.1:{learner.server_port},{sound}"
        for node in ("n2", "n3"):
            shard.run("cluster", "stop", node)
            shard.run("cluster", "start", node, "--set", endpoints)
            shard.await_state(node, "standby")
        shard.kill("n1")
        shard.primary(other_than="n1")
        learner.shutdown()


def test_status_says_that_etcd_serves_no_metrics(lone_node):
    with etcd_gateway(lone_node) as gateway:
        lone_node.run("cluster", "stop", "n1")
        lone_node.run("cluster", "start", "n1", "--set", f"etcd_endpoints={gateway}", "--set", "etcd_peers=")
        eventually("a problem", lambda: "does not serve /metrics" in str(lone_node.status()["problems"]))


def test_status_shows_a_shard_with_another_etcd(new_shard, lone_node):
    other = new_shard("other").up(standbys=0, settings=["shard=second"])
    other.down()
    lines = lone_node.json("status", "--all", "--also", other.dir / "shard.toml")
    assert [(line["shard"], line["serving"]) for line in lines] == [("main", 1), ("second", 0)]
    assert "no primary" in lines[1]["problems"][0]
