"""Changing a credential stops neither payments nor failover, and a refused file is used nowhere."""

import json
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import urllib.error

import pytest
from harness import Payments, eventually, tideline

NODES = ("n1", "n2", "n3")


def takes_reload(machines, node):
    log = machines.home.with_name(f"ledger-{node}-serve.log")

    def reloads():
        return [line for line in log.read_text().splitlines() if "event=node.reload" in line]

    before = len(reloads())
    machines.processes[node, "serve"].send_signal(signal.SIGHUP)
    return "node.reloaded" in eventually("it has read the files", lambda: reloads()[before:])[0]


def issue(machines, usage):
    kit, installed = machines.kit / "secrets", machines.home / "n3/etc/secrets"
    signer = ["-CA", kit / "ca.crt", "-CAkey", kit / "ca.key", "-days", "365"]
    names = ["-subj", "/CN=n3", "-addext", "subjectAltName=IP:127.0.0.1"]
    files = ["-key", installed / "tls.key", "-out", installed / "tls.crt"]
    use = ["-addext", f"extendedKeyUsage={usage}"]
    subprocess.run(["openssl", "req", "-x509", *names, *use, *files, *signer], check=True)


def test_a_node_that_refused_a_certificate_can_still_lead(machines, folder):
    place = ["--node", machines.place("n3"), "--repo", folder / "other-repo"]
    tideline("init", "--out", folder / "other", "--shard", "other", *place)
    for node in ("n1", "n2", "n3"):  # So that every connection is made anew.
        machines.processes[node, "serve-etcd"].kill()
        machines.processes[node, "serve-etcd"].wait()
    for name in ("tls.crt", "tls.key"):
        shutil.copy(folder / "other/nodes/n3/secrets" / name, machines.home / "n3/etc/secrets")
    assert not takes_reload(machines, "n3")
    for node in ("n1", "n2"):
        machines.start(node, "serve-etcd")
    eventually("etcd is back", lambda: "header" in machines.call_etcd("n1", "kv/range", key="YQ=="))
    switchover = machines.run("switchover", "--to", "n3", check=False)
    assert switchover.returncode == 0, switchover.stderr


def test_a_member_of_etcd_shows_only_certificates_that_its_node_took(machines):
    kit, installed = machines.kit / "secrets", machines.home / "n3/etc/secrets"

    def shown():
        context = ssl.create_default_context(cafile=kit / "ca.crt")
        context.load_cert_chain(*(machines.home / "n1/etc/secrets" / name for name in ("tls.crt", "tls.key")))
        with context.wrap_socket(socket.socket(), server_hostname="127.0.0.1") as stream:
            stream.connect(("127.0.0.1", machines.port("n3") + 3))
            return ssl.DER_cert_to_PEM_cert(stream.getpeercert(binary_form=True))

    before = shown()
    issue(machines, "serverAuth")
    assert not takes_reload(machines, "n3")
    assert shown() == before
    issue(machines, "serverAuth,clientAuth")
    assert takes_reload(machines, "n3")
    assert shown() == (installed / "tls.crt").read_text()
    issue(machines, "serverAuth,anyExtendedKeyUsage")
    assert takes_reload(machines, "n3")


def test_both_lines_of_a_token_file_count(machines):
    installed, kept = machines.home / "n1/etc/secrets/admin_token", machines.kit / "secrets/admin_token"
    old, new = kept.read_text().strip(), secrets.token_hex(32)
    installed.write_text(f"{old}\n{new}\n")
    assert takes_reload(machines, "n1")
    for token, counts in ((old, True), (new, True), (secrets.token_hex(32), False)):
        kept.write_text(token)
        [n1] = [
            n
            for n in json.loads(machines.run("status", "--json", check=False).stdout)["nodes"]
            if n["name"] == "n1"
        ]
        assert (n1["state"] in ("primary", "standby")) == counts
    kept.write_text(old)


def test_a_new_monitor_token_does_not_fail_a_proxys_health_checks(machines):
    (machines.home / "n1/etc/secrets/monitor_token").write_text(secrets.token_hex(16))
    for _ in range(2):
        assert takes_reload(machines, "n1")
        assert machines.get("n1", "/health/alive")
        with pytest.raises(urllib.error.HTTPError, match="401"):
            machines.get("n1", "/metrics")


def test_every_key_is_replaced_under_load(machines, folder):
    def keys():
        return {path.read_text() for path in machines.kit.rglob("*.key")}

    def install(node):
        for name in ("ca.crt", "tls.crt", "tls.key"):
            shutil.copy(
                machines.kit / "nodes" / node / "secrets" / name, machines.home / node / "etc/secrets"
            )
        machines.processes[node, "serve"].send_signal(signal.SIGHUP)
        machines.processes[node, "serve-etcd"].kill()
        machines.processes[node, "serve-etcd"].wait()
        machines.start(node, "serve-etcd")
        eventually("its etcd serves", lambda: machines.etcd_value(node, "shards"))

    machines.run("certificates", "gateway", "app1")
    old_keys, old_kit = keys(), shutil.copytree(machines.kit, folder / "old-kit")
    renew = ("certificates", "renew", "--new-keys")
    machines.sql(Payments.TABLE)
    with Payments(machines.conninfo()) as payments:
        for number in (1, 2, 3):
            said = eventually("the next round", lambda: machines.run(*renew, check=False).stdout)
            assert f"Round {number} of 3" in said
            for node in NODES:
                assert number == 3 or machines.refusal(*renew)
                install(node)
            assert number == 3 or "--new-keys" in machines.refusal("certificates", "renew")
            payments.await_more()
        eventually(
            "all reach etcd", lambda: all(n.get("etcd_error", 1) is None for n in machines.status()["nodes"])
        )
        machines.run("switchover")
        payments.await_more()
    payments.check(machines.conninfo())
    assert len(keys()) == len(old_keys) and not keys() & old_keys
    served = ssl.get_server_certificate(("127.0.0.1", machines.port("n1") + 2))
    assert served == (machines.kit / "nodes/n1/secrets/tls.crt").read_text()
    shutil.copy(machines.kit / "secrets/ca.crt", old_kit / "secrets")
    assert json.loads(tideline("status", "--json", "--config", old_kit / "shard.toml").stdout)["etcd_error"]
    gateway = machines.kit / "gateways/app1/secrets"
    verify = ["openssl", "verify", "-CAfile", gateway / "ca.crt", "-purpose"]
    assert subprocess.run([*verify, "sslserver", gateway / "tls.crt"], check=False).returncode == 0
    assert subprocess.run([*verify, "sslclient", gateway / "tls.crt"], check=False).returncode != 0
    machines.run("certificates", "renew")
