"""What the files of a removed node still open."""

import contextlib
import http.client
import shutil
import ssl

from harness import NO_HTTP_ANSWER, Payments, eventually, tideline
from real_shard import ETCD_CLIENT_PORT, ETCD_PEER_PORT

ADMIN_PORT = 2
FIRST = ("n1", "n2", "n3")


def opens(machines, holder, node, offset, *, certified=True):
    secrets = machines.home / holder / "etc/secrets"
    trust = ssl.create_default_context(cafile=secrets / "ca.crt")
    if certified:
        trust.load_cert_chain(secrets / "tls.crt", secrets / "tls.key")
    token = {"Authorization": f"Bearer {(secrets / 'admin_token').read_text().strip()}"}
    port = http.client.HTTPSConnection("127.0.0.1", machines.port(node) + offset, timeout=20, context=trust)
    with contextlib.closing(port), contextlib.suppress(*NO_HTTP_ANSWER):
        port.request("GET", "/metrics" if offset == ADMIN_PORT else "/version", headers=token)
        return port.getresponse().status == 200
    return False


def doors(machines, holder, nodes=FIRST):
    offsets = (ADMIN_PORT, ETCD_CLIENT_PORT, ETCD_PEER_PORT)
    return {opens(machines, holder, node, offset) for node in nodes for offset in offsets}


def test_a_removed_node_is_shut_out_although_its_certificate_was_renewed_meanwhile(machines):
    machines.add("n4", "add")
    assert doors(machines, "n4") == {True}
    assert opens(machines, "n4", "n1", ADMIN_PORT, certified=False)
    machines.run("certificates", "renew")
    machines.run("node", "remove", "n4")

    eventually("every door is shut", lambda: doors(machines, "n4") == {False})
    assert not opens(machines, "n4", "n1", ADMIN_PORT, certified=False)
    assert doors(machines, "n2") == {True}
    machines.run("switchover")
    machines.sql(Payments.TABLE, node=machines.primary())
    eventually("it is recorded", lambda: "certificates.revoke" in machines.run("audit").stdout)

    machines.power_off(*FIRST, "n4")
    for node in FIRST:
        machines.start(node, "serve-etcd", "serve")
    machines.run("status", "--wait", "90s")
    assert doors(machines, "n4") == {False}


def test_a_node_that_was_removed_in_silence_learns_it_and_stays_off_until_it_is_added_again(machines):
    machines.add("n4", "add")
    machines.power_off("n4")
    settings = ("--config", machines.home / "n1/etc/shard.toml")
    assert "certificates revoke" in tideline("node", "remove", "n4", *settings).stderr
    assert doors(machines, "n4") == {True}
    assert "n4" in machines.run("certificates", "revoke").stdout
    eventually("every door is shut", lambda: doors(machines, "n4") == {False})

    machines.start("n4", "serve")
    eventually("it ends", lambda: machines.processes["n4", "serve"].poll() is not None)
    again = tideline("serve", "--config", machines.home / "n4/etc/node.toml", check=False)
    assert "its certificate is revoked" in again.stderr

    shutil.rmtree(machines.home / "n4/etc")
    machines.add("n4", "add")
    assert doors(machines, "n4") == {True}


def test_a_member_of_etcd_keeps_its_certificate_until_it_loses_its_place(machines):
    gone = machines.standbys()[-1]
    others = [node for node in FIRST if node != gone]
    machines.run("node", "remove", gone)
    assert gone not in machines.run("certificates", "revoke").stdout
    machines.add("n4", "add")
    eventually("every door is shut", lambda: doors(machines, gone, [*others, "n4"]) == {False})
    assert doors(machines, "n4", [*others, "n4"]) == {True}
