"""The manual's examples for HAProxy and PgBouncer, and the health checks that they rely on."""

import contextlib
import os
import re
import shutil
import signal
import socket
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

import psycopg
import pytest
from gateways import KeylessPayers
from harness import ROOT, STEADY, eventually, free_ports, require_tool, sql
from psycopg.conninfo import conninfo_to_dict

POOL_EXAMPLE = (ROOT / "docs/examples/pgbouncer.ini").read_text()


def start_haproxy(folder, spawn, machines):
    """Gives the primary's port. That of the standbys is the next."""
    port = machines.first_port
    config = (ROOT / "docs/examples/haproxy.cfg").read_text()
    config = config.replace("*:5000", f"127.0.0.1:{port}").replace("*:5001", f"127.0.0.1:{port + 1}")
    for number in (1, 2, 3):
        first = machines.port(f"n{number}")
        config = config.replace(f"db{number}:5432 port 5434", f"127.0.0.1:{first} port {first + 2}")
    (folder / "haproxy.cfg").write_text(config)
    spawn("haproxy", require_tool("haproxy"), "-db", "-n", "100", "-f", folder / "haproxy.cfg")
    return port


def always_reaches(conninfo, standby):
    try:
        return all(sql(conninfo, "SELECT pg_is_in_recovery()") == [(standby,)] for _ in range(6))
    except psycopg.OperationalError:
        return False


def test_haproxy_follows_the_primary(folder, spawn, machines):
    port = start_haproxy(folder, spawn, machines)
    login = machines.conninfo("n1")
    for primary in ("n2", "n3"):
        machines.run("switchover", "--to", primary)
        eventually("HAProxy finds the primary", lambda: always_reaches(f"{login} port={port}", standby=False))
        eventually("and the standbys", lambda: always_reaches(f"{login} port={port + 1}", standby=True))
        machines.run("status", "--wait", "90s")


@pytest.mark.parametrize("machines", [[STEADY]], indirect=True)
def test_haproxy_keeps_its_sessions_through_a_short_pause(folder, spawn, machines):
    login = f"{machines.conninfo('n1')} port={start_haproxy(folder, spawn, machines)}"
    eventually("HAProxy finds the primary", lambda: always_reaches(login, standby=False))
    primary = machines.processes[machines.status()["primary"], "serve"]
    with psycopg.connect(login, autocommit=True) as session:
        primary.send_signal(signal.SIGSTOP)
        time.sleep(0.9)  # The fault itself.
        primary.send_signal(signal.SIGCONT)
        assert session.execute("SELECT 1").fetchone() == (1,)


@contextlib.contextmanager
def running_pgbouncer(spawn, config, server_port, authority=None):
    """Gives the conninfo of the role `app` by way of it."""
    port = free_ports()
    with tempfile.TemporaryDirectory() as name:
        # PgBouncer will not run as root, and another user cannot enter the test's folder.
        shared = Path(name)
        shared.chmod(0o755)
        config = config.replace("/etc/pgbouncer", name).replace("= 6432", f"= {port}")
        (shared / "pgbouncer.ini").write_text(config.replace("port=5000", f"port={server_port}"))
        (shared / "userlist.txt").write_text('"app" "pw"\n')
        if authority:
            shutil.copy(authority, shared)
        for file in shared.iterdir():
            file.chmod(0o644)
        as_user = ("-u", "nobody") if os.geteuid() == 0 else ()
        spawn("pgbouncer", require_tool("pgbouncer"), *as_user, shared / "pgbouncer.ini")
        pooled = f"host=127.0.0.1 port={port} user=app password=pw dbname=tideline"
        eventually("the pool finds the primary", lambda: always_reaches(pooled, standby=False))
        yield pooled


def test_pgbouncer_follows_the_primary_without_its_long_wait(folder, spawn, machines):
    machines.sql("CREATE USER app PASSWORD 'pw'")
    port = start_haproxy(folder, spawn, machines)
    with running_pgbouncer(spawn, POOL_EXAMPLE, port, machines.kit / "secrets/ca.crt") as pooled:
        for primary in ("n2", "n3"):
            machines.run("switchover", "--to", primary)
            eventually("and the next", lambda: always_reaches(pooled, standby=False))
            machines.run("status", "--wait", "90s")
    assert re.search(r"(?m)^server_login_retry = 0$", POOL_EXAMPLE)


def test_pgbouncer_needs_no_such_setting_before_the_gateway(spawn, new_shard):
    shard = new_shard().up("--gateway")
    shard.sql("CREATE USER app PASSWORD 'pw' SUPERUSER")
    port = conninfo_to_dict(shard.status()["gateway_conninfo"])["port"]
    defaults = re.sub(r"(?m)^(server_login_retry|server_tls_|pool_mode).*", "", POOL_EXAMPLE)
    with running_pgbouncer(spawn, defaults, port) as pooled:
        with KeylessPayers(pooled) as payers:
            for _ in range(2):
                shard.run("switchover")
                payers.await_more()
                shard.run("status", "--wait", "90s")
            shard.kill(shard.primary())
            payers.await_more()
        payers.check()


def test_a_plain_probe_gets_the_health_checks_and_nothing_else(machines):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    primary = machines.status()["primary"]
    url = f"http://127.0.0.1:{machines.port(primary) + 2}"
    assert opener.open(f"{url}/health/primary").read() == b"primary\n"
    with pytest.raises(urllib.error.HTTPError, match="503"):
        opener.open(f"{url}/health/standby")
    token = (machines.kit / "secrets/admin_token").read_text().strip()
    opener.addheaders = [("Authorization", f"Bearer {token}")]
    closed = {"/metrics": None, "/health/../metrics": None, "/health/x": None, "/v1/pause": b"{}"}
    for path, body in closed.items():
        with pytest.raises(urllib.error.HTTPError, match="401"):
            opener.open(url + path, body)


def test_haproxy_probes_its_clients(folder, spawn):
    """A node sees only HAProxy, so only these probes free the locks of a client that has vanished."""
    port = free_ports(3)
    config = (ROOT / "docs/examples/haproxy.cfg").read_text()
    config = config.replace("*:5000", f"127.0.0.1:{port}").replace("*:5001", f"127.0.0.1:{port + 1}")
    config = re.sub(r"(?m)^ +(default-server|option httpchk|http-check) ?.*\n", "", config)
    (folder / "haproxy.cfg").write_text(re.sub(r"db\d:5432 port 5434", f"127.0.0.1:{port + 2}", config))

    def seconds_to_next_probe(client):
        ends = f":{port:04X} 0100007F:{client.getsockname()[1]:04X} "
        timers = [line.split()[5] for line in Path("/proc/net/tcp").read_text().splitlines() if ends in line]
        return next((int(timer[3:], 16) / 100 for timer in timers if timer.startswith("02:")), None)

    def connected():
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(("127.0.0.1", port))

    with socket.create_server(("127.0.0.1", port + 2)):
        spawn("haproxy", require_tool("haproxy"), "-db", "-n", "100", "-f", folder / "haproxy.cfg")
        with eventually("HAProxy listens", connected) as client:
            eventually("the client is probed", lambda: 0 < (seconds_to_next_probe(client) or 0) <= 30)
