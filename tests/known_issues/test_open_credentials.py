"""Open bugs of changing credentials."""

import secrets
import shutil
import signal
import subprocess
import urllib.error

from harness import eventually, tideline
from known_issues import known_issue, shows_the_bug


def takes_reload(machines, node):
    log = machines.home.with_name(f"ledger-{node}-serve.log")
    machines.processes[node, "serve"].send_signal(signal.SIGHUP)
    eventually("it has read the files", lambda: "node.reload" in log.read_text())
    return "node.reload_failed" not in log.read_text()


@known_issue("a reload takes a certificate without clientAuth, which etcd refuses")
def test_a_reload_refuses_a_certificate_for_servers_only(machines):
    kit, installed = machines.kit / "secrets", machines.home / "n3/etc/secrets"
    signer = ["-CA", kit / "ca.crt", "-CAkey", kit / "ca.key", "-days", "365"]
    names = ["-subj", "/CN=n3", "-addext", "subjectAltName=IP:127.0.0.1"]
    files = ["-key", installed / "tls.key", "-out", installed / "tls.crt"]
    use = ["-addext", "extendedKeyUsage=serverAuth"]
    subprocess.run(["openssl", "req", "-x509", *names, *use, *files, *signer], check=True)
    taken = takes_reload(machines, "n3")
    with shows_the_bug():
        assert not taken


@known_issue("new connections to etcd use a certificate that the reload has refused")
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
    with shows_the_bug():
        assert switchover.returncode == 0, switchover.stderr


@known_issue("a node takes one monitor token at a time, so a proxy's health checks fail while it is changed")
def test_a_proxy_has_time_to_learn_a_new_monitor_token(machines):
    (machines.home / "n1/etc/secrets/monitor_token").write_text(secrets.token_hex(16))
    assert takes_reload(machines, "n1")
    status = 200
    try:
        machines.get("n1", "/health/primary")
    except urllib.error.HTTPError as error:
        status = error.code
    with shows_the_bug():
        assert status != 401
