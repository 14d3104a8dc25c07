"""Changing a credential stops neither payments nor failover, and a refused file is used nowhere."""

import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import urllib.error

import pytest
from harness import eventually, tideline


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


def test_a_new_monitor_token_does_not_fail_a_proxys_health_checks(machines):
    (machines.home / "n1/etc/secrets/monitor_token").write_text(secrets.token_hex(16))
    for _ in range(2):
        assert takes_reload(machines, "n1")
        assert machines.get("n1", "/health/alive")
        with pytest.raises(urllib.error.HTTPError, match="401"):
            machines.get("n1", "/metrics")
