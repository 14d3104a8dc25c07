"""Changing credentials on a running shard."""

import json
import secrets
import signal
import socket
import ssl
import subprocess

import pytest
from harness import eventually
from postgres import postgres_program


@pytest.fixture
def shard(steady_shard):
    return steady_shard


def test_a_token_is_changed_without_a_restart_or_a_false_alarm(shard):
    def of_nodes(field):
        return [node[field] for node in json.loads(shard.heard("status", "--json").stdout)["nodes"]]

    pids = of_nodes("pid")
    token = shard.dir / "secrets/admin_token"
    token.write_text(secrets.token_hex(16))
    shard.signal("n3", signal.SIGHUP)
    shard.await_state("n3", "standby")
    assert of_nodes("state") == ["unknown", "unknown", "standby"]
    said = shard.heard("status").stdout
    assert "n1 runs, but cannot be asked: the token was refused" in said
    assert "no primary" not in said
    refused = shard.heard("switchover")
    assert refused.returncode == 1 and "token was refused" in refused.stderr

    for node in ("n1", "n2"):
        shard.signal(node, signal.SIGHUP)
    assert shard.primary() == "n1"
    shard.await_state("n2", "standby")

    good = token.read_text()
    token.write_text("")
    shard.signal("n1", signal.SIGHUP)
    eventually("a refusal", lambda: "node.reload_failed" in (shard.dir / "n1.log").read_text())
    token.write_text(good)
    assert shard.primary() == "n1"
    assert of_nodes("pid") == pids


def test_libpq_binds_the_channel_and_opens_with_tls(machines):
    for option in ("channel_binding=require", "sslnegotiation=direct channel_binding=require"):
        words = [postgres_program("psql"), "-XAtc", "SELECT 7", f"{machines.conninfo()} {option}"]
        assert subprocess.check_output(words) == b"7\n"

    # A client of another protocol gets no answer.
    trust = ssl.create_default_context(cafile=machines.kit / "secrets/ca.crt")
    plain = socket.create_connection(("127.0.0.1", machines.port("n1")))
    with trust.wrap_socket(plain, server_hostname="127.0.0.1") as stream:
        assert stream.recv(1) == b""
